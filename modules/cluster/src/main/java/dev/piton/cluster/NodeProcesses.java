package dev.piton.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Waits for node processes to become ready or to exit. */
final class NodeProcesses {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final int LOG_TAIL_BYTES = 2048;

  private NodeProcesses() {}

  /** Is repeated until it returns true. */
  @FunctionalInterface
  interface Preparation {
    boolean runStep() throws IOException;
  }

  /** Fails as soon as a node exits, quoting the end of its log. */
  static void waitUntilReady(
      List<LocalNode> nodes,
      Preparation preparation,
      Predicate<LocalNode> isReady,
      Duration timeout,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<LocalNode> pendingNodes = new ArrayList<>(nodes);
    boolean isPrepared = false;
    while (true) {
      isPrepared = isPrepared || preparation.runStep();
      // A node is ready only after the upstream, so polling stops at the first that is not.
      while (isPrepared && !pendingNodes.isEmpty() && isReady.test(pendingNodes.getFirst())) {
        pendingNodes.removeFirst();
      }
      for (LocalNode node : nodes) {
        if (node.readProcessState() == ProcessState.STOPPED) {
          throw new IOException(node.name() + " exited; " + describeLog(node));
        }
      }
      if (pendingNodes.isEmpty()) {
        return;
      }
      LocalNode first = pendingNodes.getFirst();
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException(
            "%s is not ready after %d s; %s"
                .formatted(first.name(), timeout.toSeconds(), describeLog(first)));
      }
      progress.accept(
          "%d of %d nodes ready; waiting for %s"
              .formatted(nodes.size() - pendingNodes.size(), nodes.size(), first.name()));
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Sends SIGTERM, then SIGKILL to any node that is paused or does not drain in time. */
  static void stopNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    List<LocalNode> runningNodes =
        nodes.stream().filter(node -> node.readProcessState() == ProcessState.RUNNING).toList();
    runningNodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    waitUntilStopped(runningNodes, DRAIN_TIMEOUT);
    killNodes(nodes);
  }

  static void killNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    if (!waitUntilStopped(nodes, KILL_TIMEOUT)) {
      throw new IOException(
          "nodes=%s still run %d s after SIGKILL"
              .formatted(listLiveNames(nodes), KILL_TIMEOUT.toSeconds()));
    }
  }

  static String readLogTail(LocalNode node) {
    try (InputStream log = Files.newInputStream(node.logFile())) {
      long offset = Math.max(0, Files.size(node.logFile()) - LOG_TAIL_BYTES);
      log.skipNBytes(offset);
      String tail = new String(log.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8).strip();
      return offset == 0 ? tail : tail.substring(tail.indexOf('\n') + 1);
    } catch (IOException noLog) {
      return "";
    }
  }

  private static String describeLog(LocalNode node) {
    return node.logFile() + " ends with:\n" + readLogTail(node);
  }

  private static boolean waitUntilStopped(List<LocalNode> nodes, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!listLiveNames(nodes).isEmpty()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private static List<String> listLiveNames(List<LocalNode> nodes) {
    return nodes.stream()
        .filter(node -> node.readProcessState() != ProcessState.STOPPED)
        .map(LocalNode::name)
        .toList();
  }
}
