package dev.piton.sim.scale;

import dev.piton.api.Repository;
import dev.piton.client.PitonClient;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.HistoryInitializer;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.git.GitImporter;
import dev.piton.git.ImportProgress;
import dev.piton.io.FileOperations;
import dev.piton.sim.check.HistoryChecker;
import dev.piton.sim.check.Violations;
import dev.piton.sim.generate.RepositoryGenerator;
import dev.piton.sim.generate.RepositoryShape;
import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.run.FileTrees;
import dev.piton.sim.run.JobRunner;
import dev.piton.sim.run.MainAudit;
import dev.piton.sim.run.RunClock;
import dev.piton.sim.run.SdkReadExecutor;
import dev.piton.sim.run.SimulatedHost;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One side of the comparison: a generated repository, its cluster, histories and figures, in a
 * directory that later runs reuse. Closing kills the nodes and keeps the data. Not thread-safe.
 */
final class MeasuredRepository implements AutoCloseable {
  private static final long HEAP_BYTES = 4L << 30;
  static final Duration READY_TIMEOUT = Duration.ofHours(2);

  private final Path gitDirectory;
  private final Path historyDirectory;
  private final ClusterFixture fixture;
  private final PitonClient stores;
  private final PitonClient region;
  private final HistoryWriter history;
  private final JobRunner runner;
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private final long startMicros = RunClock.readMicros();
  private final long importedCount;

  /**
   * Generates the repository and creates the cluster, unless an earlier run did. Starts no node.
   */
  MeasuredRepository(ScaleOptions options, RepositoryShape shape) throws IOException {
    Path directory =
        options
            .directory()
            .resolve(
                "%d-files-%d-commits-%d-per-change"
                    .formatted(shape.fileCount(), shape.commitCount(), shape.maxChangeFileCount()));
    gitDirectory = directory.resolve("repo.git");
    if (!Files.exists(gitDirectory.resolve("refs/heads/main"))) {
      FileOperations.deleteRecursively(gitDirectory);
      RepositoryGenerator.generate(gitDirectory, shape);
    }
    Path clusterDirectory = directory.resolve(options.storeCount() + "-stores");
    fixture = new ClusterFixture(options.executable(), clusterDirectory);
    fixture.createIfAbsent(
        new ClusterShape(
            options.storeCount(), 1, 1, 1, 0, ClusterShape.DEFAULT_HOST_HEAP_BYTES, HEAP_BYTES));
    stores = fixture.openClient(fixture.listStoreUrls());
    region = fixture.openClient(fixture.getUrl(Role.REGION));
    historyDirectory = Files.createDirectories(clusterDirectory.resolve("histories"));
    history = new HistoryWriter(historyDirectory.resolve(startMicros + ".jsonl.gz"), "local");
    runner = new JobRunner(history, new SdkReadExecutor(), fixture.getCluster().getToken());
    importedCount = shape.commitCount();
    figures.put("commits", (double) shape.commitCount());
  }

  /** Starts the stores, completes the import, and then starts the caches, which load the tip. */
  void startNodes() throws IOException, InterruptedException {
    LocalCluster cluster = fixture.getCluster();
    long startNanos = System.nanoTime();
    for (LocalNode store : cluster.getNodes(Role.STORE)) {
      cluster.startNode(store.name(), fixture.getLauncher());
    }
    HistoryInitializer.initializeCluster(cluster.getDirectory());
    for (LocalNode store : cluster.getNodes(Role.STORE)) {
      cluster.waitUntilReady(store.name(), READY_TIMEOUT);
    }
    figures.put("store_start_seconds", measureSeconds(startNanos));
    startNanos = System.nanoTime();
    ImportProgress result =
        GitImporter.importBranch(gitDirectory, "main", stores, stores.getCaller(), _ -> {});
    if (result.importedCount() > 0) {
      figures.put("import_seconds", measureSeconds(startNanos));
      figures.put("import_commits_per_second", result.importedCount() / measureSeconds(startNanos));
    }
    fixture.startNodes();
  }

  /** Waits for blame derivation, compaction and the loading of the tip. */
  void waitUntilIdle(Duration timeout) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    boolean isIdle = fixture.waitUntilIdle(timeout);
    figures.put(
        isIdle ? "idle_after_seconds" : "still_busy_after_seconds", measureSeconds(startNanos));
  }

  /** Runs and records {@code job}. Throws unless it succeeds. */
  void runJob(SimulatedHost host, TraceEvent.Job job) throws IOException {
    Outcome outcome = runner.runJob(host, job, Phase.REPLAY, RunClock.readMicros());
    if (outcome != Outcome.OK) {
      throw new IOException(
          "job=%s ended with outcome=%s; see the history in directory=%s"
              .formatted(job, outcome.getWireName(), historyDirectory));
    }
  }

  /** Returns a host that knows the tip, and whose jobs go to the stores until it gets a cache. */
  SimulatedHost createHost() throws InterruptedException {
    SimulatedHost host = new SimulatedHost(0, stores, null);
    runner.prepareHosts(List.of(host), 0);
    return host;
  }

  /** Records the disk and memory use, and reads main back for the checker. */
  void finishRun() throws IOException, InterruptedException {
    for (Role role : List.of(Role.STORE, Role.REGION)) {
      LocalNode node = fixture.getCluster().getNodes(role).getFirst();
      figures.put(
          role.getWireName() + "_disk_mb", FileTrees.measureTree(node.dataDirectory()) / 1e6);
      figures.put(role.getWireName() + "_peak_memory_mb", readPeakMemoryBytes(node) / 1e6);
    }
    MainAudit.auditMain(stores, history, importedCount);
  }

  /** Checks the histories of all runs against every promise. Requires {@link #close}. */
  void checkHistories() throws IOException {
    List<Path> histories;
    try (Stream<Path> files = Files.list(historyDirectory)) {
      histories = files.sorted().toList();
    }
    Violations violations =
        HistoryChecker.checkHistories(
                gitDirectory, histories, ClockAssumptions.SINGLE_CLOCK, _ -> {}, _ -> {})
            .violations();
    if (violations.getTotalCount() > 0) {
      throw new IOException(
          "violation_count=%d; `piton sim check %s --repository %s` lists them"
              .formatted(violations.getTotalCount(), historyDirectory, gitDirectory));
    }
  }

  static double measureSeconds(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static long readPeakMemoryBytes(LocalNode node) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + node.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  Path getGitDirectory() {
    return gitDirectory;
  }

  ClusterFixture getFixture() {
    return fixture;
  }

  Repository getStores() {
    return stores;
  }

  Repository getRegion() {
    return region;
  }

  /** Returns the figures so far, to which the caller may add. */
  Map<String, Double> getFigures() {
    return figures;
  }

  @Override
  public void close() throws IOException {
    try (history;
        fixture) {
      // Even a failed run ends its history, since the next run's check needs its merges.
      history.writeRecord(new End(startMicros, RunClock.readMicros() - startMicros, 0, Map.of()));
    }
  }
}
