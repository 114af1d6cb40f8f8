package dev.piton.client.transport;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.eclipse.jetty.client.HttpClient;
import org.junit.jupiter.api.Test;

class SlowHandshakeTest {
  @Test
  void nodeThatAcceptedAConnectionGetsNoOtherBeforeTheProbeTimeout() throws Exception {
    try (var listener = new ServerSocket(0, 1024, InetAddress.ofLiteral("127.0.0.1"));
        var clients = new HttpClients(null, 1 << 20, 1 << 20)) {
      HttpClient client = clients.getClient(true);
      String url = "https://127.0.0.1:" + listener.getLocalPort();
      var pool =
          new ConnectionPool(
              client, Call.TrafficClass.CONTROL, target -> client.newRequest(url + target));
      long startNanos = System.nanoTime();
      pool.reconnect(0, () -> {});
      try (Socket first = listener.accept()) {
        assertThat(first.getInputStream().read())
            .as("the type of a handshake record")
            .isEqualTo(22);
        var second = new FutureTask<>(listener::accept);
        Thread.startVirtualThread(second);

        waitUntil(() -> {
          pool.reconnect(0, () -> {});
          return second.isDone();
        });

        second.get().close();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThanOrEqualTo(ConnectionPool.PROBE_TIMEOUT);
      }
    }
  }
}
