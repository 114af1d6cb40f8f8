package dev.piton.sim.bench;

import static java.util.Objects.requireNonNull;

import dev.piton.client.PitonClient;
import dev.piton.config.Role;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.local.MachineResources;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Measures Piton, Git and the floors on one machine, one after another. */
public final class Benchmark {
  private static final Duration MAX_FLOOR_DURATION = Duration.ofSeconds(2);

  private final BenchmarkOptions options;
  private final Consumer<String> progress;
  private final GitOrigin origin;
  private final BenchmarkCluster cluster;
  private final Map<String, String> setup = new LinkedHashMap<>();
  private final List<Comparison> comparisons = new ArrayList<>();

  private Benchmark(
      BenchmarkOptions options,
      Consumer<String> progress,
      GitOrigin origin,
      BenchmarkCluster cluster) {
    this.options = options;
    this.progress = progress;
    this.origin = origin;
    this.cluster = cluster;
  }

  /** Throws at the first wrong answer. No node is running when this returns or throws. */
  public static BenchmarkReport runBenchmark(BenchmarkOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    GitOrigin origin = GitOrigin.create(options.repository(), options.workDirectory());
    try (BenchmarkCluster cluster =
        new BenchmarkCluster(options.executable(), options.workDirectory())) {
      return new Benchmark(options, progress, origin, cluster).runSections();
    }
  }

  private BenchmarkReport runSections() throws IOException, InterruptedException {
    setup.put("machine", MachineResources.describeMachine());
    setup.put("executable", options.executable().toString());
    setup.put("git", origin.runGit("version"));
    setup.put("cluster", BenchmarkCluster.DESCRIPTION);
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
    cluster.startNodes();
    progress.accept("Importing " + options.repository());
    comparisons.add(cluster.importRepository(origin));
    // Reads come first: their expected files are those of the imported tip.
    if (sections.contains(Section.CHECKOUT)) {
      compareCheckouts(jobs.subList(0, CheckoutBenchmark.JOB_COUNT));
    }
    if (sections.contains(Section.CONTAINER)) {
      startSection("containers");
      List<CheckoutJob> warmJobs = jobs.subList(0, CheckoutBenchmark.JOB_COUNT);
      setup.put("container_jobs", describeJobs(warmJobs));
      comparisons.addAll(
          new ContainerBenchmark(options, origin, cluster.createHostCommands(), warmJobs)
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
      compareFloors();
    }
    if (!Collections.disjoint(sections, LandSections.SCENARIOS)) {
      startSection("land_scenarios");
      try (StoreClients stores = cluster.openStoreClients()) {
        comparisons.addAll(createLandSections(stores).compareScenarios(sections));
      }
    }
    if (sections.contains(Section.LANDS)) {
      compareLands();
    }
    return new BenchmarkReport(setup, comparisons);
  }

  private void startSection(String name) throws IOException, InterruptedException {
    if (!cluster.waitUntilIdle()) {
      setup.put(name + "_warning", "the cluster was still busy when the section started");
    }
    progress.accept("Measuring " + name);
  }

  private void compareCheckouts(List<CheckoutJob> jobs) throws IOException, InterruptedException {
    startSection("checkout_process");
    setup.put("checkout_jobs", describeJobs(jobs));
    List<CheckoutBenchmark.Method> piton =
        CheckoutBenchmark.createPitonMethods(options.executable(), cluster.createHostCommands());
    comparisons.add(
        new CheckoutBenchmark(options.jobDirectory())
            .compareMethods(piton, origin, jobs, options.sampleCount()));
  }

  private void compareColdHosts(List<CheckoutJob> jobs) throws IOException, InterruptedException {
    startSection("cold_checkouts");
    setup.put("cold_jobs", describeJobs(jobs));
    List<Figure> piton =
        ColdHostBenchmark.measurePiton(cluster.openCluster(), jobs, options.duration());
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
        PitonClient.connect(cluster.getHostUrl(), cluster.openCluster().getToken())) {
      comparisons.addAll(
          new QueryBenchmark(options, origin, cluster.createHostCommands(), host)
              .compareQueries(setup));
    }
  }

  private void compareFloors() throws IOException, InterruptedException {
    startSection("land_latency");
    Duration duration = Collections.min(List.of(options.duration(), MAX_FLOOR_DURATION));
    Figure piton;
    String directory = "benchmark-latency";
    try (StoreClients stores = cluster.openStoreClients();
        LandTarget target = new PitonLandTarget(stores, directory, 1)) {
      LandLoad load = new LandLoad(target, directory, 1);
      load.runLoop(duration);
      piton = load.runLoop(duration).latencies().toFigure("piton");
      load.checkMain();
    }
    comparisons.add(
        Comparison.of(
            "land_latency",
            "p50 ms",
            piton,
            List.of(Floors.measureFsync(options.workDirectory()), Floors.measureRoundTrip())));
  }

  private void compareLands() throws IOException, InterruptedException {
    startSection("lands");
    String directory = "benchmark-lands";
    int writerCount = options.writerCount();
    Figure piton;
    long startBytes = cluster.measureDatabaseBytes();
    try (StoreClients stores = cluster.openStoreClients()) {
      String cacheUrl = cluster.openCluster().getNodes(Role.REGION).getFirst().url().toString();
      piton =
          createLandSections(stores)
              .measureRate(
                  writerCount, options.landDuration(), List.of(stores.openClient(cacheUrl)));
    }
    double landCount = requireNonNull(piton.details().get(LandSections.CHECKED_LANDS));
    piton
        .details()
        .put("disk_bytes_per_land", (cluster.measureDatabaseBytes() - startBytes) / landCount);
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
