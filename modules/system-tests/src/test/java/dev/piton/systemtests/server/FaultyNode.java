package dev.piton.systemtests.server;

import dev.piton.sim.local.FaultyDisk;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;

/** A node whose data directory is on the simulator's {@link FaultyDisk}. */
record FaultyNode(TestCluster cluster, TestNode node, FaultyDisk disk) {
  /** Restarts {@code node} on a disk that records its events. */
  static FaultyNode start(TestCluster cluster, TestNode node) throws IOException {
    FaultyDisk disk =
        FaultyDisk.create(
            Distribution.getHome().resolve("libexec/piton-disk-faults.so"),
            node.dataDirectory().toRealPath());
    Files.deleteIfExists(disk.journalFile()); // An earlier test's.
    FaultyNode faultyNode = new FaultyNode(cluster, node, disk);
    faultyNode.restart(Signal.TERM);
    return faultyNode;
  }

  /**
   * Stops the node if it runs, ends any fault, starts it with 4 cores, and waits until it is ready.
   */
  void restart(Signal signal) throws IOException {
    if (cluster.isRunning(node)) {
      cluster.stopNode(node, signal);
    }
    disk.setMode(FaultyDisk.Mode.RECORDING);
    Map<String, String> variables = new HashMap<>(disk.getVariables());
    variables.put("PITON_JAVA_OPTIONS", "-XX:ActiveProcessorCount=4");
    cluster.startNode(node, variables);
    cluster.waitUntilReady(node);
  }

  /**
   * Kills the node, and zeroes the bytes whose writeback failed and that were not written again.
   */
  void cutPower() throws IOException {
    cluster.stopNode(node, Signal.KILL);
    disk.dropPageCache(FaultyDisk.LossModel.WRITTEN_BYTES);
  }
}
