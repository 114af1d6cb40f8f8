package dev.piton.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.client.HttpClient;
import org.junit.jupiter.api.Test;

class ReconnectTest {
  @Test
  void newConnectionIsUsedBeforeItsProbeCompletes() throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        var clients = new HttpClients(null, 1 << 20, 1 << 20)) {
      HttpClient client = clients.getClient(false);
      String url = "http://127.0.0.1:" + listener.getLocalPort();
      var pool =
          new ConnectionPool(
              client, Call.TrafficClass.CONTROL, target -> client.newRequest(url + target));
      Object oldTag = pool.createRequest("/").getTag();
      var replaced = new CompletableFuture<Boolean>();

      pool.reconnect(0, () -> replaced.complete(true));

      assertThat(replaced).succeedsWithin(ConnectionPool.PROBE_TIMEOUT.multipliedBy(2));
      assertThat(pool.createRequest("/").getTag()).isNotEqualTo(oldTag);
    }
  }
}
