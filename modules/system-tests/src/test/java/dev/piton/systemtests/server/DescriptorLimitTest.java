package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DescriptorLimitTest {
  private static final Path PRLIMIT = Path.of("/usr/bin/prlimit");
  private static final byte[] NO_BODY = {};

  @Test
  void hostKeepsItsDiskCacheThroughAMomentWithoutAFreeDescriptor() {
    assumeTrue(Files.isExecutable(PRLIMIT), "prlimit is not installed");
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      TestNode host = cluster.getFirstHost();
      HttpApi api = cluster.getApi();
      String target = "/v1/archive?rev=" + api.landFiles("add", Map.of("a/file", "content"));
      assertThat(api.sendRequest("GET", target, NO_BODY).statusCode()).isEqualTo(200);
      cluster.stopNode(host, Signal.TERM);
      cluster.startNode(host);
      cluster.waitUntilReady(host);
      cluster.stopNode(cluster.getNodes("region").getFirst(), Signal.KILL);
      api.getJson("/v1/status"); // Opens the connection.
      String processId = "--pid=" + cluster.getProcess(host).pid();
      String limit =
          TestCommand.of(PRLIMIT, processId, "--nofile", "--noheadings", "--output=SOFT")
              .runSuccessfully()
              .getStdout()
              .strip();

      TestCommand.of(PRLIMIT, processId, "--nofile=3:").runSuccessfully();
      int limitedStatus = api.sendRequest("GET", target, NO_BODY).statusCode();
      TestCommand.of(PRLIMIT, processId, "--nofile=" + limit + ":").runSuccessfully();

      assertThat(limitedStatus).isEqualTo(503);
      assertThat(api.sendRequest("GET", target, NO_BODY).statusCode()).isEqualTo(200);
    }
  }
}
