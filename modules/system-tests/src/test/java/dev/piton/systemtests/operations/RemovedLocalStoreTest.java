package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RemovedLocalStoreTest {
  @Test
  void clusterStartsAgainAndNamesTheStore() {
    try (TestCluster cluster = TestCluster.start("--stores", 3, "--regions", 1, "--hosts", 1)) {
      String tip = cluster.getApi().landFiles("add", Map.of("a", "1"));
      List<TestNode> stores = cluster.getNodes("store");
      String name = stores.getLast().name();
      Polling.waitUntil(
          "the removal of " + name,
          () -> {
            var _ = cluster.createCommand("store", "handover", stores.getFirst().name()).run();
            return cluster.createCommand("store", "remove", name).run().exitCode() == 0;
          });
      cluster.runClusterCommand("down");

      cluster.runClusterCommand("up");

      assertThat(cluster.getApi().readTip()).isEqualTo(tip);
      assertThat(cluster.runClusterCommand("status").getStdout())
          .contains(name + ": is not a voter");
    }
  }
}
