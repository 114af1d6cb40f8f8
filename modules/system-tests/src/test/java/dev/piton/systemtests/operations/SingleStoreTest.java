package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.ScratchDirectory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SingleStoreTest {
  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();

  @Test
  void logsNoErrorWhenItStarts() throws Exception {
    LocalCluster cluster =
        LocalCluster.create(scratch.getPath().resolve("cluster"), ClusterShape.of(1, 0, 0, 1, 0));
    try {
      cluster.start(Distribution.createLauncher());

      assertThat(cluster.getNode("store-0").logFile())
          .content()
          .contains("leads term=")
          .doesNotContainIgnoringCase("\"error\"");
    } finally {
      cluster.kill();
    }
  }
}
