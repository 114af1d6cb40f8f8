package dev.piton.client.transport;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.eclipse.jetty.io.ManagedSelector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BulkConnectionsTest {
  @Test
  void concurrentPreloadsHaveTheirOwnConnectionsAndSerialOnesShareTheFirst() throws Exception {
    try (var listener = openListener();
        var clients = new HttpClients(null, 1 << 20, 1 << 20)) {
      Endpoint endpoint = createEndpoint(listener, clients);
      List<ConnectionPool> pools =
          Stream.generate(() -> endpoint.acquirePool(Call.Kind.PRELOAD)).limit(8).toList();
      assertThat(pools).doesNotHaveDuplicates();
      pools.forEach(pool -> endpoint.releasePool(Call.Kind.PRELOAD, pool));

      BlockingQueue<Attempt> completions = new LinkedBlockingQueue<>();
      Attempt attempt = startAttempt(endpoint, Call.Kind.PRELOAD, completions);
      attempt.close();
      completions.take();

      waitUntil(() -> {
        ConnectionPool pool = endpoint.acquirePool(Call.Kind.PRELOAD);
        endpoint.releasePool(Call.Kind.PRELOAD, pool);
        return pool.equals(pools.getFirst());
      });
    }
  }

  @Test
  void bulkConnectionsShareNoSelectorWithOthers() throws Exception {
    try (var listener = openListener();
        var clients = new HttpClients(null, 1 << 20, 1 << 20)) {
      Endpoint endpoint = createEndpoint(listener, clients);
      List<ManagedSelector> selectors =
          List.copyOf(clients.getClient(true).getContainedBeans(ManagedSelector.class));
      for (int count = 0; count < 6; count++) {
        startAttempt(endpoint, Call.Kind.PRELOAD, new LinkedBlockingQueue<>());
      }
      waitUntil(() -> selectors.stream().mapToInt(ManagedSelector::getTotalKeys).sum() >= 6);

      assertThat(selectors.stream().filter(selector -> selector.getTotalKeys() > 0))
          .hasSize(selectors.size() / 2);
    }
  }

  /** The kernel accepts connections, whose handshakes then get no response. */
  private static ServerSocket openListener() throws IOException {
    return new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"));
  }

  private static Endpoint createEndpoint(ServerSocket listener, HttpClients clients) {
    return new Endpoint(
        "https://127.0.0.1:" + listener.getLocalPort(),
        new Endpoint.Options(null, null, false),
        clients);
  }

  private static Attempt startAttempt(
      Endpoint endpoint, Call.Kind kind, BlockingQueue<Attempt> completions)
      throws InterruptedException {
    return Attempt.start(endpoint, Call.ofGet("/", kind), Duration.ofMinutes(1), completions);
  }
}
