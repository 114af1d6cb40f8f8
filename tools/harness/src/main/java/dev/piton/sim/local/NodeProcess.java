package dev.piton.sim.local;

import dev.piton.api.Deadline;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.cluster.NodeLauncher;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.sim.run.FileTrees;
import dev.piton.sim.run.NodeMonitor;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A node of the local cluster. The cluster tracks its process by id and start time.
 *
 * @param disk null unless the trace has a disk fault
 */
record NodeProcess(
    LocalCluster cluster, NodeLauncher launcher, LocalNode node, @Nullable FaultyDisk disk)
    implements FaultSubject {
  private static final int CORRUPTED_FILE_COUNT = 3;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Preloads {@code diskFaultLibrary} into the node, unless it is null. */
  static NodeProcess create(
      LocalCluster cluster, NodeLauncher launcher, LocalNode node, @Nullable Path diskFaultLibrary)
      throws IOException {
    if (diskFaultLibrary == null) {
      return new NodeProcess(cluster, launcher, node, null);
    }
    FaultyDisk disk = FaultyDisk.create(diskFaultLibrary, node.dataDirectory());
    Map<String, String> environment = new HashMap<>(launcher.environment());
    environment.putAll(disk.getVariables());
    return new NodeProcess(
        cluster, new NodeLauncher(launcher.executable(), environment), node, disk);
  }

  FaultyDisk getDisk() {
    return Objects.requireNonNull(disk);
  }

  void startIfStopped() throws IOException {
    if (!isRunning()) {
      cluster.startNode(node.name(), launcher);
    }
  }

  void waitUntilReady() throws IOException, InterruptedException {
    cluster.waitUntilReady(node.name(), START_TIMEOUT);
  }

  /** Returns once the node answers or has exited, or after a timeout. */
  void waitUntilListening() throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(START_TIMEOUT);
    while (isRunning() && !getMonitor().isListening() && !deadline.isExpired()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public String getName() {
    return node.name();
  }

  @Override
  public void kill() throws IOException, InterruptedException {
    cluster.killNode(node.name());
  }

  @Override
  public void restart(TraceEvent.FaultAction action, long seed) throws IOException {
    if (action == TraceEvent.FaultAction.CORRUPT) {
      Path state = node.dataDirectory().resolve(node.role() == Role.STORE ? "store" : "cache");
      FileTrees.flipBytes(state, CORRUPTED_FILE_COUNT, new Random(seed));
    } else if (action != TraceEvent.FaultAction.KILL) {
      FileOperations.deleteRecursively(node.dataDirectory());
    }
    if (action == TraceEvent.FaultAction.ROLLBACK) {
      FileTrees.copyTree(getDiskCopy(), node.dataDirectory());
    }
    cluster.startNode(node.name(), launcher);
  }

  @Override
  public void pause() throws IOException, InterruptedException {
    sendSignal("STOP");
  }

  @Override
  public void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
  }

  /** Saves the disk that a rollback restores. The pause makes the copy that of one instant. */
  void copyDisk() throws IOException, InterruptedException {
    pause();
    try {
      FileTrees.copyTree(node.dataDirectory(), getDiskCopy());
    } finally {
      resume();
    }
  }

  boolean isRunning() throws IOException {
    return cluster.getNode(node.name()).findProcess().isPresent();
  }

  NodeMonitor getMonitor() {
    return new NodeMonitor(node.url(), cluster.getToken());
  }

  private Path getDiskCopy() {
    return cluster.getDirectory().resolve(node.name() + ".copy");
  }

  private ProcessHandle findProcess() throws IOException {
    return cluster
        .getNode(node.name())
        .findProcess()
        .orElseThrow(() -> new IOException(node.name() + " is not running"));
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    // The shell's kill exists where the procps one does not.
    String pid = Long.toString(findProcess().pid());
    if (new ProcessBuilder("sh", "-c", "kill -s \"$1\" \"$2\"", "sh", signal, pid).start().waitFor()
        != 0) {
      throw new IOException("cannot send SIG" + signal + " to " + node.name());
    }
  }
}
