package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

/** What a cache tells its clients' probes while it is cut off from its upstream. */
class IsolationTest {
  @Test
  void regionCacheReportsIsolationWhileItsCentralCacheReachesNoStore() {
    try (TestCluster cluster = TestCluster.startSmall()) {
      HttpApi region = cluster.getApi(cluster.getNodes("region").getFirst());
      Polling.waitUntil("the region cache to reach its upstream", () -> !isIsolated(region));

      signalStores(cluster, Signal.STOP);
      try {
        Polling.waitUntil("the region cache to report isolation", () -> isIsolated(region));
      } finally {
        signalStores(cluster, Signal.CONT);
      }

      Polling.waitUntil("the isolation to end", () -> !isIsolated(region));
    }
  }

  private static void signalStores(TestCluster cluster, Signal signal) {
    cluster.getNodes("store").forEach(store -> signal.sendTo(cluster.getProcess(store)));
  }

  private static boolean isIsolated(HttpApi node) {
    HttpResponse<byte[]> response = node.sendRequest("GET", "/healthz", new byte[0]);
    assertThat(response.statusCode()).isEqualTo(200);
    return response.headers().firstValue("Piton-Isolated").isPresent();
  }
}
