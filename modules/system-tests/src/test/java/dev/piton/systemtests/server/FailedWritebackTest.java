package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.local.FaultyDisk;
import dev.piton.sim.local.FaultyDisk.Mode;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A failed sync, a restart that finds the bytes in the page cache, and then a power loss. */
class FailedWritebackTest {
  @Test
  void landsSurviveFailedWritebacksOfTheLogAndTheDatabase() throws IOException {
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      TestNode store = cluster.getNodes("store").getFirst();
      HttpApi api = cluster.getApi(store);
      FaultyNode faultyStore = FaultyNode.start(cluster, store);
      FaultyDisk disk = faultyStore.disk();
      List<String> pathParts = List.of("/raft/log/", "/current/MANIFEST", ".sst");
      for (int index = 0; index < pathParts.size(); index++) {
        long failureCount = disk.countEvents("fail");
        Map<String, Object> change =
            Changes.createChange(
                api.readTip(), List.of(Map.of("path", "f" + index, "content", "x")));
        disk.setMode(Mode.FAILING_SYNCS, pathParts.get(index));
        if (index == 0) {
          var _ =
              api.startRequest("POST", "/v1/land", JsonMapper.shared().writeValueAsBytes(change));
        } else {
          CheckedLoad.landUntilSettled(api, change);
          cluster.stopNode(store, Signal.TERM); // Flushes the database.
        }
        Polling.waitUntil(
            "an exit after a failed sync",
            () -> disk.countEvents("fail") > failureCount && !cluster.isRunning(store));
        faultyStore.restart(Signal.KILL);
        CheckedLoad.landUntilSettled(api, change);
      }
      String tip = api.readTip();

      faultyStore.cutPower();
      faultyStore.restart(Signal.KILL);

      assertThat(api.readTip()).isEqualTo(tip);
      for (int index = 0; index < pathParts.size(); index++) {
        assertThat(api.sendRequest("GET", "/v1/file?path=f" + index, new byte[0]).body())
            .asString(UTF_8)
            .isEqualTo("x");
      }
    }
  }
}
