package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.piton.api.Caller;
import dev.piton.api.Scope;
import dev.piton.api.ServiceCall.Kind;
import dev.piton.api.ServiceMethod;
import dev.piton.client.PitonClient;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls over HTTP methods that neither the client nor the server has any code for. */
class ServiceCallTest {
  private static final Codec<String> TEXT =
      new Codec<>((text, encoder) -> encoder.writeString(text), Decoder::readString);

  private final InMemoryRepository repository = new InMemoryRepository();
  private TestServer server;
  private PitonClient client;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = new TestServer(directory, repository);
    client = PitonClient.connect(server.getUrl(), server.issueToken("reader", Scope.READ));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @ParameterizedTest
  @EnumSource(Kind.class)
  void passesTheRequestAndTheCaller(Kind kind) {
    var method = new ServiceMethod<>("test.greet", kind, TEXT, TEXT);
    repository.getServices().addHandler(method, (caller, text) -> text + caller.subject());
    Caller writer = Caller.ofToken(server.issueToken("writer", Scope.ADMIN));
    assertThat(method.call(client, writer, "hello ")).isEqualTo("hello writer");
    if (kind == Kind.WRITE) {
      assertFails(() -> method.call(client, ""), ErrorCode.FORBIDDEN);
    } else {
      assertThat(method.call(client, "hello ")).isEqualTo("hello reader");
    }
  }

  @Test
  void distinguishesAnAbsentValueFromAnAbsentMethod() {
    var method = new ServiceMethod<>("test.find", Kind.LOOKUP, TEXT, TEXT);
    assertFails(() -> method.call(client, "a"), ErrorCode.UNAVAILABLE);
    repository
        .getServices()
        .addHandler(
            method,
            (_, name) -> {
              throw PitonException.notFound("name=" + name + " does not exist");
            });
    assertFails(() -> method.call(client, "a"), ErrorCode.NOT_FOUND);
  }

  @Test
  void messagesGainFieldsOnEitherSide() {
    Codec<List<String>> pair =
        new Codec<>(
            (texts, encoder) -> encoder.writeString(texts.get(0)).writeString(texts.get(1)),
            decoder ->
                List.of(
                    decoder.readString(),
                    decoder.hasRemaining() ? decoder.readString() : "absent"));
    var earlier =
        new ServiceMethod<>("test.echo", Kind.QUERY, TEXT, TEXT.toMessageCodec().toListCodec());
    var later =
        new ServiceMethod<>("test.echo", Kind.QUERY, pair, pair.toMessageCodec().toListCodec());
    repository.getServices().addHandler(later, (_, texts) -> List.of(texts, texts.reversed()));
    assertThat(earlier.call(client, "a")).containsExactly("a", "absent");
  }

  @Test
  void reportsANodeWithoutServicesAsUnavailable() throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          byte[] body = ErrorBody.of(PitonException.notFound("no such path"), null).toBytes();
          exchange.sendResponseHeaders(404, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    try (PitonClient nodeClient =
        PitonClient.connect("http://127.0.0.1:" + node.getAddress().getPort(), server.token)) {
      var method = new ServiceMethod<>("test.find", Kind.LOOKUP, TEXT, TEXT);
      assertThatThrownBy(() -> method.call(nodeClient, "a"))
          .hasMessageEndingWith("must be upgraded: they lack method=test.find");
    } finally {
      node.stop(0);
    }
  }

  private static void assertFails(Runnable call, ErrorCode expected) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            PitonException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }
}
