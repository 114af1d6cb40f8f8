package dev.piton.sim.bench;

import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.sim.SimJson;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.local.ClusterProcesses;
import dev.piton.sim.run.NodeMonitor;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A local cluster that the executable under test creates itself, so that its configuration files
 * are those of its own version. Closing kills the nodes.
 */
final class BenchmarkCluster implements AutoCloseable {
  static final String DESCRIPTION =
      "3 stores, 1 central cache, 1 region cache and 1 host; no added delay; TLS between nodes and fsync on";

  private static final List<String> SHAPE =
      List.of(
          "--stores=3",
          "--centrals=1",
          "--regions=1",
          "--region-caches=1",
          "--hosts=1",
          "--heap=2GiB");
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);
  private static final double IDLE_CORES = 0.6;

  private final Path executable;
  private final Path workDirectory;
  private final Path clusterDirectory;

  BenchmarkCluster(Path executable, Path workDirectory) {
    this.executable = executable;
    this.workDirectory = workDirectory;
    clusterDirectory = workDirectory.resolve("cluster");
  }

  void startNodes() throws IOException, InterruptedException {
    new Commands(workDirectory, Map.of())
        .runCommand(
            workDirectory,
            Commands.buildCommand(
                SHAPE, executable.toString(), "cluster", "up", clusterDirectory.toString()));
  }

  LocalCluster openCluster() throws IOException {
    return LocalCluster.open(clusterDirectory);
  }

  /** Restarts the cache {@code name} with {@code upstream} as its only upstream. */
  void replaceUpstream(String name, URI upstream) throws IOException, InterruptedException {
    LocalCluster cluster = openCluster();
    cluster.stopNode(name);
    cluster.updateConfig(name, config -> config.withUpstreams(List.of(upstream)));
    new Commands(workDirectory, Map.of())
        .runCommand(
            workDirectory,
            List.of(executable.toString(), "cluster", "start", clusterDirectory.toString(), name));
    openCluster().waitUntilReady(name, IDLE_TIMEOUT);
  }

  String getHostUrl() throws IOException {
    return "unix://" + openCluster().getNodes(Role.HOST).getFirst().socket();
  }

  /** Returns commands whose {@code piton} talks to the host's Unix socket. */
  Commands createHostCommands() throws IOException {
    return createCommands(getHostUrl());
  }

  /** Returns the stores' URLs in the form of PITON_URL, with the leader's first. */
  String listStoreUrls() throws IOException {
    LocalCluster cluster = openCluster();
    List<String> urls = new ArrayList<>();
    for (LocalNode store : cluster.getNodes(Role.STORE)) {
      boolean isLeader = new NodeMonitor(store.url(), cluster.getToken()).isLeader();
      urls.add(isLeader ? 0 : urls.size(), store.url().toString());
    }
    return String.join(",", urls);
  }

  StoreClients openStoreClients() throws IOException {
    return new StoreClients(listStoreUrls(), openCluster().getToken(), null);
  }

  /** Returns the size of one store's database, without its write buffers and its Raft log. */
  long measureDatabaseBytes() throws IOException {
    Path directory = openCluster().getNodes(Role.STORE).getFirst().dataDirectory();
    // File.length is 0 for a file that a compaction has just deleted.
    try (Stream<Path> files = Files.list(directory.resolve("store/database/current"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  /** Times {@code piton import} as a process, and checks main's length against Git. */
  Comparison importRepository(GitOrigin origin) throws IOException, InterruptedException {
    Commands.Result result =
        createCommands(listStoreUrls())
            .runCommand(
                workDirectory,
                List.of(executable.toString(), "import", "--json", origin.directory().toString()));
    JsonNode summary = SimJson.MAPPER.readTree(result.output());
    long commitCount =
        Long.parseLong(origin.runGit("rev-list", "--count", "--first-parent", GitOrigin.MAIN));
    long sequence = summary.required("sequence").longValue();
    if (sequence != commitCount) {
      throw new IOException(
          "the import ended at sequence=" + sequence + " for commit_count=" + commitCount);
    }
    double seconds = result.durationNanos() / 1e9;
    double megabytes = summary.required("content_bytes").longValue() / 1e6;
    Map<String, Double> details =
        Map.of(
            "count",
            (double) commitCount,
            "seconds",
            seconds,
            "content_mb",
            megabytes,
            "mb_per_second",
            megabytes / seconds);
    return Comparison.of(
        "import", "commits/s", Figure.of("piton", commitCount / seconds, details), List.of());
  }

  /** Waits for background work, such as deriving blame, to end. Returns false on timeout. */
  boolean waitUntilIdle() throws IOException, InterruptedException {
    List<LocalNode> nodes = openCluster().getNodes();
    long deadlineNanos = System.nanoTime() + IDLE_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      double startSeconds = ClusterProcesses.readCpuSeconds(nodes);
      Thread.sleep(IDLE_INTERVAL);
      if (ClusterProcesses.readCpuSeconds(nodes) - startSeconds
          < IDLE_CORES * IDLE_INTERVAL.toMillis() / 1000) {
        return true;
      }
    }
    return false;
  }

  private Commands createCommands(String urls) throws IOException {
    return new Commands(
        workDirectory, Map.of("PITON_URL", urls, "PITON_TOKEN", openCluster().getToken()));
  }

  /** Also works on an interrupted thread, and can be repeated. */
  void killNodes() throws IOException {
    boolean isInterrupted = Thread.interrupted();
    try {
      if (LocalCluster.exists(clusterDirectory)) {
        openCluster().kill();
      }
    } catch (InterruptedException _) {
      isInterrupted = true;
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void close() throws IOException {
    killNodes();
  }
}
