package dev.piton.sim.bench;

import static java.util.Objects.requireNonNull;

import dev.piton.client.PitonClient;
import dev.piton.config.Role;
import dev.piton.sim.SimJson;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.local.MachineResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Measures Piton, Git and the lower bounds on one machine, one after another. */
public final class Benchmark {
  private static final String CLUSTER_DESCRIPTION =
      "3 stores, 1 central cache, 1 region cache and 1 host; no added delay; TLS between nodes and fsync on";

  private static final List<String> CLUSTER_SHAPE =
      List.of(
          "--stores=3",
          "--centrals=1",
          "--regions=1",
          "--region-caches=1",
          "--hosts=1",
          "--heap=2GiB");
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration MAX_LOWER_BOUND_DURATION = Duration.ofSeconds(2);

  private final BenchmarkOptions options;
  private final Consumer<String> progress;
  private final GitOrigin origin;
  private final ClusterFixture cluster;
  private final Map<String, String> setup = new LinkedHashMap<>();
  private final List<Comparison> comparisons = new ArrayList<>();

  private Benchmark(
      BenchmarkOptions options,
      Consumer<String> progress,
      GitOrigin origin,
      ClusterFixture cluster) {
    this.options = options;
    this.progress = progress;
    this.origin = origin;
    this.cluster = cluster;
  }

  /** Throws at the first wrong response. No node is running when this returns or throws. */
  public static BenchmarkReport runBenchmark(BenchmarkOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    GitOrigin origin = GitOrigin.create(options.repository(), options.workDirectory());
    try (ClusterFixture cluster =
        new ClusterFixture(options.executable(), options.workDirectory().resolve("cluster"))) {
      return new Benchmark(options, progress, origin, cluster).runSections();
    }
  }

  private BenchmarkReport runSections() throws IOException, InterruptedException {
    setup.put("machine", MachineResources.describeMachine());
    setup.put("executable", options.executable().toString());
    setup.put("git", origin.runGit("version"));
    setup.put("cluster", CLUSTER_DESCRIPTION);
    setup.put(
        "file_systems",
        "%s for data, %s for checkouts"
            .formatted(
                Files.getFileStore(options.workDirectory()).type(),
                Files.getFileStore(options.jobDirectory()).type()));
    Set<Section> sections = options.sections();
    List<CheckoutJob> jobs =
        !Collections.disjoint(sections, Set.of(Section.CHECKOUT, Section.CONTAINER, Section.COLD))
            ? CheckoutJob.drawJobs(origin.directory(), ColdHostBenchmark.JOB_COUNT)
            : List.of();
    progress.accept("Starting the cluster");
    // The executable under test creates the cluster, so its files are those of its own version.
    new Commands(options.workDirectory(), Map.of())
        .runCommand(
            options.workDirectory(),
            Commands.buildCommand(
                CLUSTER_SHAPE,
                options.executable().toString(),
                "cluster",
                "up",
                cluster.getDirectory().toString()));
    progress.accept("Importing " + options.repository());
    comparisons.add(importRepository());
    // Reads come first: their expected files are those of the imported tip.
    if (sections.contains(Section.CHECKOUT)) {
      compareCheckouts(jobs.subList(0, CheckoutBenchmark.JOB_COUNT));
    }
    if (sections.contains(Section.CONTAINER)) {
      startSection("containers");
      List<CheckoutJob> warmJobs = jobs.subList(0, CheckoutBenchmark.JOB_COUNT);
      setup.put("container_jobs", describeJobs(warmJobs));
      comparisons.addAll(
          new ContainerBenchmark(
                  options, origin, createCommands(cluster.getUrl(Role.HOST)), warmJobs)
              .compareJobs());
    }
    if (sections.contains(Section.COLD)) {
      compareColdHosts(jobs);
    }
    if (sections.contains(Section.QUERIES)) {
      compareQueries();
    }
    if (sections.contains(Section.WATCH)) {
      startSection("watch");
      comparisons.addAll(WatchBenchmark.compareWatches(cluster, options));
    }
    if (sections.contains(Section.FLOORS)) {
      compareLowerBounds();
    }
    if (!Collections.disjoint(sections, LandSections.SCENARIOS)) {
      startSection("land_scenarios");
      try (StoreClients stores = openStoreClients()) {
        comparisons.addAll(createLandSections(stores).compareScenarios(sections));
      }
    }
    if (sections.contains(Section.DRAFTS)) {
      startSection("drafts");
      try (StoreClients stores = openStoreClients()) {
        comparisons.add(
            createLandSections(stores)
                .measureDrafts(options.writerCount(), options.landDuration(), null));
      }
    }
    if (sections.contains(Section.LANDS)) {
      compareLands();
    }
    return new BenchmarkReport(setup, comparisons);
  }

  private void startSection(String name) throws IOException, InterruptedException {
    if (!cluster.waitUntilIdle(IDLE_TIMEOUT)) {
      setup.put(name + "_warning", "the cluster was still busy when the section started");
    }
    progress.accept("Measuring " + name);
  }

  private void compareCheckouts(List<CheckoutJob> jobs) throws IOException, InterruptedException {
    startSection("checkout_process");
    setup.put("checkout_jobs", describeJobs(jobs));
    List<CheckoutBenchmark.Method> piton =
        CheckoutBenchmark.createPitonMethods(
            options.executable(), createCommands(cluster.getUrl(Role.HOST)));
    comparisons.add(
        new CheckoutBenchmark(options.jobDirectory())
            .compareMethods(piton, origin, jobs, options.sampleCount()));
  }

  private void compareColdHosts(List<CheckoutJob> jobs) throws IOException, InterruptedException {
    startSection("cold_checkouts");
    setup.put("cold_jobs", describeJobs(jobs));
    List<Figure> piton =
        ColdHostBenchmark.measurePiton(cluster.getCluster(), jobs, options.duration());
    Figure git =
        ColdHostBenchmark.measureSparseClones(
            origin,
            new CheckoutBenchmark(options.jobDirectory()),
            jobs.subList(0, Math.min(options.sampleCount(), CheckoutBenchmark.JOB_COUNT)));
    comparisons.add(
        Comparison.of(
            "cold_checkouts",
            "per server CPU second",
            piton.getFirst(),
            List.of(piton.getLast(), git)));
  }

  private void compareQueries() throws IOException, InterruptedException {
    startSection("queries");
    try (PitonClient host =
        PitonClient.connect(cluster.getUrl(Role.HOST), cluster.getCluster().getToken())) {
      comparisons.addAll(
          new QueryBenchmark(options, origin, createCommands(cluster.getUrl(Role.HOST)), host)
              .compareQueries(setup));
    }
  }

  private void compareLowerBounds() throws IOException, InterruptedException {
    startSection("land_latency");
    Duration duration = Collections.min(List.of(options.duration(), MAX_LOWER_BOUND_DURATION));
    Figure piton;
    String directory = "benchmark-latency";
    try (StoreClients stores = openStoreClients();
        LandTarget target = new PitonLandTarget(stores, directory, 1)) {
      LandLoad load = new LandLoad(target, directory, 1);
      load.runLoop(duration);
      piton = Figure.ofMedian(load.runLoop(duration).latencies(), "piton");
      load.checkMain();
    }
    comparisons.add(
        Comparison.of(
            "land_latency",
            "p50 ms",
            piton,
            List.of(
                LowerBounds.measureFsync(options.workDirectory()),
                LowerBounds.measureRoundTrip())));
  }

  private void compareLands() throws IOException, InterruptedException {
    startSection("lands");
    String directory = "benchmark-lands";
    int writerCount = options.writerCount();
    Figure piton;
    long startBytes = measureDatabaseBytes();
    try (StoreClients stores = openStoreClients()) {
      String cacheUrl = cluster.getUrl(Role.REGION);
      piton =
          createLandSections(stores)
              .measureRate(
                  writerCount, options.landDuration(), null, List.of(stores.openClient(cacheUrl)));
    }
    double landCount = requireNonNull(piton.details().get(LandSections.CHECKED_LANDS));
    piton.details().put("disk_bytes_per_land", (measureDatabaseBytes() - startBytes) / landCount);
    // The stores' compaction and blame derivation must not slow the peers.
    cluster.killNodes();
    progress.accept("Measuring Git's lands");
    List<Figure> peers = new ArrayList<>();
    // Git has no code to compile, and slows as packs accumulate, so it gets a short run and no
    // warm-up.
    try (LandTarget target = new FastImportQueue(origin)) {
      peers.add(
          new LandLoad(target, directory, writerCount)
              .measureCheckedRate("git_queue", options.duration()));
    }
    int pusherCount = Math.min(writerCount, PushRetryLoop.MAX_WRITER_COUNT);
    try (LandTarget target = new PushRetryLoop(origin, pusherCount)) {
      peers.add(
          new LandLoad(target, directory, pusherCount)
              .measureCheckedRate("git_push_retry", options.duration()));
    }
    comparisons.add(Comparison.of("lands", "lands/s", piton, peers));
  }

  private StoreClients openStoreClients() {
    return new StoreClients(
        cluster.listStoreUrlsFromLeader(), cluster.getCluster().getToken(), null);
  }

  /** Returns the size of one store's database, without its write buffers and its Raft log. */
  private long measureDatabaseBytes() throws IOException {
    Path directory = cluster.getCluster().getNodes(Role.STORE).getFirst().dataDirectory();
    // File.length is 0 for a file that a compaction has just deleted.
    try (Stream<Path> files = Files.list(directory.resolve("store/database/current"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  /** Times {@code piton import} as a process, and checks main's length against Git. */
  private Comparison importRepository() throws IOException, InterruptedException {
    Commands.Result result =
        createCommands(cluster.listStoreUrlsFromLeader())
            .runCommand(
                options.workDirectory(),
                List.of(
                    options.executable().toString(),
                    "import",
                    "--json",
                    origin.directory().toString()));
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

  private Commands createCommands(String urls) {
    return new Commands(
        options.workDirectory(),
        Map.of("PITON_URL", urls, "PITON_TOKEN", cluster.getCluster().getToken()));
  }

  private LandSections createLandSections(StoreClients stores) {
    return new LandSections(stores, "benchmark", options.duration(), progress);
  }

  private static String describeJobs(List<CheckoutJob> jobs) {
    return "%d jobs, with a mean of %d files and %d KB"
        .formatted(
            jobs.size(),
            jobs.stream().mapToLong(CheckoutJob::fileCount).sum() / jobs.size(),
            jobs.stream().mapToLong(CheckoutJob::sizeBytes).sum() / jobs.size() / 1000);
  }
}
