package dev.piton.systemtests.sim;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DeploymentBenchmarkTest {
  @Test
  void findsEveryLandOnMainOnceAfterLeaderIsKilledAtFullLoad() {
    try (TestCluster cluster = TestCluster.startWithDefaultJvms("--regions", 1, "--hosts", 1)) {
      String urls = cluster.getNodes("store").stream().map(TestNode::url).collect(joining(","));
      try (RunningCommand benchmark =
          cluster
              .createCommand(
                  "sim", "bench", "--deployment", "--duration=4", "--writers=32", "--json")
              .withVariable("PITON_URL", urls)
              .start()) {
        Polling.waitUntil("the first lands", () -> readSequence(cluster) > 100);
        cluster.stopNode(cluster.findLeader(), Signal.KILL);

        JsonNode report = benchmark.waitForExit().assertExitCode(0).parseJson();

        assertThat(report.at("/comparisons/0/figures/0/details/checked_lands").longValue())
            .isEqualTo(readSequence(cluster));
      }
    }
  }

  @Test
  void twoShardsEachFindTheirOwnDraftsAndLands() {
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);
        RunningCommand first = startShard(cluster, "0/2");
        RunningCommand second = startShard(cluster, "1/2")) {
      long landCount = 0;
      for (RunningCommand shard : List.of(first, second)) {
        JsonNode report = shard.waitForExit().assertExitCode(0).parseJson();
        assertThat(report.at("/comparisons/0/figures/0/details/checked_drafts").longValue())
            .isEqualTo(20);
        landCount += report.at("/comparisons/1/figures/0/details/checked_lands").longValue();
      }
      // Each of the 4 writers first lands the 16 files that its drafts rewrite.
      assertThat(readSequence(cluster)).isEqualTo(landCount + 4 * 16);
    }
  }

  private static RunningCommand startShard(TestCluster cluster, String shard) {
    return cluster
        .createCommand(
            "sim",
            "bench",
            "--deployment",
            "--sections=lands,drafts",
            "--shard=" + shard,
            "--duration=1",
            "--land-rate=10",
            "--writers=2",
            "--json")
        .start();
  }

  private static long readSequence(TestCluster cluster) {
    return cluster.getApi().getJson("/v1/main").required("sequence").longValue();
  }
}
