package dev.piton.sim.local;

import dev.piton.api.Deadline;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.cluster.NodeLauncher;
import dev.piton.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Starts, watches and kills the node processes of a simulation's cluster. */
public final class ClusterProcesses {
  private static final double IDLE_CORES_PER_NODE = 0.1;

  private ClusterProcesses() {}

  public static NodeLauncher createLauncher(Path executable) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    // The simulator's own JVM options are not the nodes'.
    environment.remove("PITON_JAVA_OPTIONS");
    return new NodeLauncher(executable, environment);
  }

  /** Returns the stores' URLs in the form of PITON_URL. */
  public static String listStoreUrls(LocalCluster cluster) {
    return cluster.getNodes(Role.STORE).stream()
        .map(node -> node.url().toString())
        .collect(Collectors.joining(","));
  }

  /** Kills every node, even if this thread has been interrupted. */
  public static void killCluster(LocalCluster cluster) throws IOException, InterruptedException {
    boolean interrupted = Thread.interrupted();
    cluster.kill();
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Waits for work that a long-running cluster has behind it: loading the tip and deriving blame
   * after an import, and compilation after a warm-up. Returns false on timeout.
   */
  public static boolean waitUntilIdle(LocalCluster cluster, Duration timeout)
      throws IOException, InterruptedException {
    // A spare store has never been started.
    List<LocalNode> nodes = cluster.getNodes().stream().filter(node -> node.pid() != null).toList();
    Deadline deadline = Deadline.after(timeout);
    while (!deadline.isExpired()) {
      double startSeconds = readCpuSeconds(nodes);
      Thread.sleep(Duration.ofSeconds(1));
      if (readCpuSeconds(nodes) - startSeconds < IDLE_CORES_PER_NODE * nodes.size()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the user and system time of all threads of {@code nodes}, from the kernel. */
  public static double readCpuSeconds(List<LocalNode> nodes) throws IOException {
    double seconds = 0;
    for (LocalNode node : nodes) {
      Duration cpuTime =
          node.findProcess()
              .flatMap(process -> process.info().totalCpuDuration())
              .orElseThrow(() ->
                  new IOException(
                      "node=%s has exited; --keep keeps log_file=%s"
                          .formatted(node.name(), node.logFile())));
      seconds += cpuTime.toNanos() / 1e9;
    }
    return seconds;
  }
}
