package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A leader whose syncs block, injected with a preloaded library. */
class SlowDiskTest {
  private static final String LIBRARY_SOURCE =
      """
      #include <stdlib.h>
      #include <sys/syscall.h>
      #include <unistd.h>

      int fsync(int descriptor) {
        while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(10000);
        return syscall(SYS_fsync, descriptor);
      }

      int fdatasync(int descriptor) { return fsync(descriptor); }
      """;

  @Test
  void leaderWithStalledSyncsHandsOverAndCatchesUpAfterwards() throws IOException {
    try (TestCluster cluster = TestCluster.startSmall()) {
      Path library = cluster.allocatePath();
      TestCommand.of("cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-")
          .withInput(LIBRARY_SOURCE)
          .runSuccessfully();
      Path stallFile = cluster.allocatePath();
      TestNode store = cluster.getNodes("store").getFirst();
      cluster.stopNode(store, Signal.TERM);
      cluster.startNode(
          store, Map.of("LD_PRELOAD", library.toString(), "STALL_FILE", stallFile.toString()));
      cluster.waitUntilReady(store);
      cluster.createCommand("store", "handover", store.name()).runSuccessfully();

      try (var load = new CheckedLoad(cluster)) {
        assertThat(cluster.findLeader()).isEqualTo(store);
        Files.createFile(stallFile);
        cluster.waitForLogMessage(store, "stalled; handing leadership");
        Polling.waitUntil(
            "another leader",
            () ->
                cluster.getNodes("store").stream()
                    .filter(other -> !other.equals(store))
                    .anyMatch(other ->
                        cluster.getApi(other).getJson("/v1/status").get("leader").asBoolean()));
        load.waitForLands();

        Files.delete(stallFile);
        Polling.waitUntil(
            "the end of the lag",
            () -> cluster.getApi(store).getJson("/v1/status").at("/raft/lag_millis").asLong() == 0);
      }
    }
  }
}
