package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Changeset;
import dev.piton.testing.InMemoryRepository;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LandReplayTest {
  @Test
  void marksOnlyRepeatedResultAsReplayed(@TempDir Path directory) throws Exception {
    try (TestServer server = new TestServer(directory, new InMemoryRepository())) {
      Map<String, Object> change =
          TestServer.createChange(
              Changeset.GENESIS_ID, "key", List.of(Map.of("path", "a", "content", "1")));

      HttpResponse<byte[]> first = server.sendPost("/v1/land", change);
      HttpResponse<byte[]> second = server.sendPost("/v1/land", change);

      assertThat(first.statusCode()).isEqualTo(200);
      assertThat(first.headers().firstValue("Piton-Replayed")).isEmpty();
      assertThat(second.headers().firstValue("Piton-Replayed")).hasValue("true");
      assertThat(second.body()).isEqualTo(first.body());
    }
  }

  /** Jetty closes most such connections without a response, so the test repeats the request. */
  @Test
  void truncatedRetryIsNoInvalidRequest(@TempDir Path directory) throws Exception {
    try (TestServer server = new TestServer(directory, new InMemoryRepository())) {
      for (int index = 0; index < 1000; index++) {
        try (Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), server.config.listeners().http().port())) {
          socket.setSoTimeout(20_000);
          socket
              .getOutputStream()
              .write("POST /v1/land HTTP/1.1\r\nHost: test\r\nCont".getBytes(UTF_8));
          socket.shutdownOutput();
          assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
              .isIn("", "HTTP/1.1 503");
        } catch (SocketException _) {
          // A reset is no response either.
        }
      }
    }
  }
}
