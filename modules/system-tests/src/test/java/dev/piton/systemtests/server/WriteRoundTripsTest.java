package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Counts the requests that a one-file write sends out of its region. A lagging feed or a hedged
 * request adds to a count and nothing subtracts from it, so the minimum of several runs is exact.
 */
class WriteRoundTripsTest {
  private static final int RUN_COUNT = 5;
  private static final String FILE = "a/b/c/d/e/f/g/h/file";

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--centrals", 1, "--regions", 1, "--hosts", 1);

  @Test
  void landOfOneFileLeavesTheRegionOnce() throws IOException {
    Path workspace = checkOutDirectory("land");
    List<Long> requestCounts = new ArrayList<>();
    for (int index = 0; index < RUN_COUNT; index++) {
      Files.writeString(workspace.resolve("land/" + FILE), "version " + index);
      requestCounts.add(countRequests("region", workspace, "land", "-m", "edit " + index));
    }
    assertThat(Collections.min(requestCounts)).isEqualTo(1);
  }

  /** A commit reads its draft, whose file list here has a page of its own. */
  @Test
  void commitWaitsForOneRequestAndSoDoesTheLandOfItsDraft() throws IOException {
    Path workspace = checkOutDirectory("commit");
    List<Long> commitCounts = new ArrayList<>();
    List<Long> landCounts = new ArrayList<>();
    for (int index = 0; index < RUN_COUNT; index++) {
      Files.writeString(workspace.resolve("commit/" + FILE), "version " + index);
      for (int fileIndex = 0; fileIndex < 30; fileIndex++) {
        Files.writeString(workspace.resolve("commit/" + FILE + fileIndex), "version " + index);
      }
      long startCount = readRequestCount("region");
      commitCounts.add(countRequests("host", workspace, "commit", "-m", "edit " + index));
      Polling.waitUntil(
          "the region cache to prefetch the draft",
          () -> readRequestCount("region") >= startCount + 2);
      landCounts.add(countRequests("region", workspace, "land"));
    }
    assertThat(Collections.min(commitCounts)).isEqualTo(1);
    assertThat(Collections.min(landCounts)).isEqualTo(1);
    assertThat(CLUSTER.createCommand("cat", "commit/" + FILE).runSuccessfully().getStdout())
        .isEqualTo("version " + (RUN_COUNT - 1));
  }

  private static Path checkOutDirectory(String directory) {
    CLUSTER
        .getApi()
        .landFiles(directory, Map.of(directory + "/" + FILE, "first", directory + "/other", "x"));
    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace, directory).runSuccessfully();
    return workspace;
  }

  private static long countRequests(String role, Path workspace, Object... arguments) {
    long startCount = readRequestCount(role);
    CLUSTER.createCommand(arguments).inDirectory(workspace).runSuccessfully();
    return readRequestCount(role) - startCount;
  }

  private static long readRequestCount(String role) {
    return (long)
        CLUSTER.getApi(CLUSTER.getNodes(role).getFirst()).readMetric("upstream_requests_total");
  }
}
