package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The repository is empty and the host's upstream is down. */
class HostWarmUpTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--region-caches", 1, "--hosts", 1);

  private final TestNode host = CLUSTER.getFirstHost();
  private final HttpApi api = CLUSTER.getApi(host);
  private final Path directory = host.dataDirectory().resolve("warm-up");
  private final Path logFile = CLUSTER.getDirectory().resolve("logs/" + host.name() + ".log");

  @BeforeAll
  static void stopUpstream() throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    CLUSTER.getNodes("region").forEach(node -> CLUSTER.stopNode(node, Signal.KILL));
  }

  @BeforeEach
  void stopHost() throws IOException {
    if (CLUSTER.isRunning(host)) {
      CLUSTER.stopNode(host, Signal.KILL);
    }
    Files.deleteIfExists(logFile);
  }

  private void startHost(int warmUpSeconds) {
    CLUSTER.startNode(host, Map.of("PITON_JAVA_OPTIONS", "-Dpiton.warmUpSeconds=" + warmUpSeconds));
  }

  private void assertNoFilesRemain() {
    assertThat(directory).doesNotExist();
    assertThat(CLUSTER.getDirectory().resolve(host.name() + ".sock.warm")).doesNotExist();
  }

  @Test
  void idleHostRunsEveryRoundAndKeepsNothingOfThem() throws IOException {
    Files.createDirectories(directory.resolve("job-1/left-by-a-killed-node"));
    startHost(80);
    CLUSTER.waitUntilReady(host);
    CLUSTER.waitForLogMessage(host, "warmed up: round_count=50");
    assertNoFilesRemain();
    assertThat(api.getJson("/v1/status").get("sequence").asLong()).isZero();
    assertThat(api.getJson("/v1/status").get("upstream_requests").asLong()).isZero();
    assertThat(api.readMetric("cache_memory_bytes")).isZero();
    assertThat(api.sendRequest("GET", "/metrics", new byte[0]).body())
        .asString()
        .contains("piton_cache_memory_bytes")
        .doesNotContain("command-");
  }

  @Test
  void timeoutEndsTheWarmUp() throws IOException {
    startHost(1);
    CLUSTER.waitUntilReady(host);
    CLUSTER.waitForLogMessage(host, "warmed up");
    assertThat(logFile).content().doesNotContain("round_count=50");
    assertNoFilesRemain();
  }

  @Test
  void hostThatIsStoppedDuringTheWarmUpLeavesNoFiles() {
    startHost(80);
    Polling.waitUntil(
        "the first checkout or the end of the warm-up",
        () ->
            Files.exists(directory.resolve("job-1"))
                || Files.readString(logFile).contains("warmed up"));
    CLUSTER.stopNode(host, Signal.TERM);
    assertNoFilesRemain();
  }
}
