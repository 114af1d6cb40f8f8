package dev.piton.sim.local;

import dev.piton.api.Deadline;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.cluster.NodeLauncher;
import dev.piton.cluster.ProcessState;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.sim.history.HistoryRecord.NodeExit;
import dev.piton.sim.run.FileTrees;
import dev.piton.sim.run.NativeTools;
import dev.piton.sim.run.NodeMonitor;
import dev.piton.sim.run.RunClock;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A node of the local cluster. The cluster tracks its process by id and start time.
 *
 * @param disk null unless the trace has a disk fault
 * @param clock null unless the trace has a clock fault
 * @param memoryGroup null unless its memory is limited
 * @param lastProcess holds null before the first start
 */
record NodeProcess(
    LocalCluster cluster,
    NodeLauncher launcher,
    LocalNode node,
    @Nullable FaultyDisk disk,
    @Nullable FaultyClock clock,
    @Nullable MemoryGroup memoryGroup,
    AtomicReference<@Nullable Process> lastProcess)
    implements FaultSubject {
  private static final int CORRUPTED_FILE_COUNT = 3;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Preloads into the node the libraries that {@code faults} need. */
  static NodeProcess create(
      LocalCluster cluster,
      NodeLauncher launcher,
      LocalNode node,
      List<TraceEvent.Fault> faults,
      @Nullable MemoryGroup memoryGroup)
      throws IOException {
    List<Map<String, String>> variableSets = new ArrayList<>();
    FaultyDisk disk = null;
    if (faults.stream().anyMatch(fault -> fault.action().affectsDisk())) {
      disk =
          FaultyDisk.create(
              NativeTools.findTool(launcher.executable(), "piton-disk-faults.so"),
              node.dataDirectory());
      variableSets.add(disk.getVariables());
    }
    FaultyClock clock = null;
    if (faults.stream().anyMatch(fault -> fault.action().affectsClock())) {
      clock =
          FaultyClock.create(
              NativeTools.findTool(launcher.executable(), "piton-clock-faults.so"),
              Path.of(node.dataDirectory() + ".clock"));
      variableSets.add(clock.getVariables());
    }
    Map<String, String> environment = new HashMap<>(launcher.environment());
    if (memoryGroup != null) {
      environment.put("PITON_JAVA_OPTIONS", "-Xmx" + ((memoryGroup.limitBytes() / 2) >> 20) + "m");
    }
    for (Map<String, String> variables : variableSets) {
      variables.forEach((name, value) ->
          environment.merge(
              name,
              value,
              (previous, _) -> name.equals("LD_PRELOAD") ? previous + ":" + value : value));
    }
    return new NodeProcess(
        cluster,
        new NodeLauncher(launcher.executable(), environment),
        node,
        disk,
        clock,
        memoryGroup,
        new AtomicReference<>());
  }

  FaultyClock getClock() {
    return Objects.requireNonNull(clock);
  }

  /** Returns once the kernel has stopped the node after {@link #pause}, or the node has exited. */
  void waitUntilPaused() throws InterruptedException {
    while (cluster.getNode(node.name()).readProcessState() == ProcessState.RUNNING) {
      Thread.sleep(1);
    }
  }

  FaultyDisk getDisk() {
    return Objects.requireNonNull(disk);
  }

  void startIfStopped() throws IOException {
    if (!isRunning()) {
      startProcess();
    }
  }

  private void startProcess() throws IOException {
    lastProcess.set(cluster.startNode(node.name(), launcher));
    if (memoryGroup != null) {
      memoryGroup.addProcess(findProcess().pid());
    }
  }

  /** The mount helper exits with its directory, and the kernel drops what it cached for mounts. */
  @Override
  public void replace() throws IOException, InterruptedException {
    cluster.stopNode(node.name());
    FileOperations.deleteRecursively(Path.of(node.dataDirectory() + ".mounts"));
    FileOperations.deleteRecursively(node.dataDirectory());
    lastProcess.set(
        cluster.startNode(node.name(), JoinScript.createLauncher(cluster, node.name(), launcher)));
    waitUntilReady();
  }

  void waitUntilReady() throws IOException, InterruptedException {
    cluster.waitUntilReady(node.name(), START_TIMEOUT);
  }

  /** Returns once the node responds or has exited, or after a timeout. */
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
    startProcess();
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

  /** The node must have been started, and must have exited. */
  NodeExit describeExit() {
    return new NodeExit(
        RunClock.readMicros(),
        node.name(),
        Objects.requireNonNull(lastProcess.get()).onExit().join().exitValue(),
        node.logFile().toString(),
        cluster.readLogTail(node.name()));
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
