package dev.piton.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ErrorResponsesTest {
  /**
   * Jetty closes most such connections before the response, so the status is read in the server.
   */
  @Test
  void truncatedRetryIsNoInvalidRequest() throws Exception {
    CompletableFuture<Integer> sentStatus = new CompletableFuture<>();
    Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    server.setErrorHandler((request, response, callback) ->
        ErrorResponses.handleProtocolError(
            request,
            new Response.Wrapper(request, response) {
              @Override
              public void setStatus(int status) {
                sentStatus.complete(status);
                super.setStatus(status);
              }
            },
            callback));
    server.start();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getURI().getPort())) {
      socket
          .getOutputStream()
          .write("POST /v1/land HTTP/1.1\r\nHost: test\r\nCont".getBytes(UTF_8));
      socket.shutdownOutput();

      assertThat(sentStatus.get()).isEqualTo(503);
    } finally {
      server.stop();
    }
  }
}
