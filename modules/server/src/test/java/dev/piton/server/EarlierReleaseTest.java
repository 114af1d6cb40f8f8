package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Scope;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Rpc;
import dev.piton.model.Changeset;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The binary protocol between this release and the nodes and clients of 0.1.0. */
class EarlierReleaseTest {
  private TestServer server;
  private HttpTransport transport;
  private PitonClient client;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = new TestServer(directory, new InMemoryRepository());
    transport = new HttpTransport(SSLContext.getDefault());
    client = new PitonClient(ClientOptions.of(server.getUrl(), server.token), transport);
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    transport.close();
    server.close();
  }

  @Test
  void marksAReplayOnlyForASenderThatDecodesIt() throws Exception {
    Caller caller = new Caller("admin", Scope.ADMIN, server.token);
    LandRequest request =
        new LandRequest.OfChange(
            "key",
            Change.of(Changeset.GENESIS_ID, "a", "m", List.of(FileEdit.writeText("f", "1"))));
    HttpRequest.Builder earlierRequest =
        server
            .createRequest(Rpc.LAND.path())
            .header("Content-Type", Headers.BINARY_TYPE)
            .POST(HttpRequest.BodyPublishers.ofByteArray(Rpc.LAND.requestCodec().encode(request)));

    byte[] response = server.sendRequest(earlierRequest).body();

    assertThat(server.sendRequest(earlierRequest).body()).isEqualTo(response);
    assertThat(client.land(caller, request))
        .isEqualTo(((LandResult.Landed) Rpc.LAND.responseCodec().decode(response)).toReplay());
  }

  @Test
  void reportsAnUnknownCallAsUnavailableInsteadOfAbsent() {
    var known = Rpc.RESOLVE_SEQUENCE;
    var unknown =
        new Rpc<>(
            known.path() + "-2",
            known.kind(),
            known.requestCodec(),
            known.responseCodec(),
            known.handler());

    assertThatThrownBy(() -> client.callRpc(unknown, null, 0L))
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThatThrownBy(() -> client.callRpc(known, null, 1L))
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
  }
}
