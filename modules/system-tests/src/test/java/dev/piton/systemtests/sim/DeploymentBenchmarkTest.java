package dev.piton.systemtests.sim;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DeploymentBenchmarkTest {
  @Test
  void findsEveryLandOnMainOnceAfterLeaderIsKilledAtFullLoad() {
    try (TestCluster cluster = TestCluster.startSmall()) {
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

  private static long readSequence(TestCluster cluster) {
    return cluster.getApi().getJson("/v1/main").required("sequence").longValue();
  }
}
