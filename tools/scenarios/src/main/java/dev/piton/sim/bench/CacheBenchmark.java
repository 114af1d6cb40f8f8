package dev.piton.sim.bench;

import dev.piton.api.Change;
import dev.piton.client.PitonClient;
import dev.piton.config.Role;
import dev.piton.model.ChangesetId;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.Counters;
import dev.piton.sim.local.MachineResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures each tier of caches on a repository that exceeds their memory. */
public final class CacheBenchmark {
  private static final Duration ROUND_TRIP = Duration.ofMillis(80);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A load has ended once no byte has arrived for this long. */
  private static final Duration QUIET_TIME = Duration.ofSeconds(6);

  private static final int JOB_COUNT = 1000;
  private static final int WIDE_LAND_FILE_COUNT = 1000;

  /** A day has 40,000 lands for 3 million files. */
  private static final int FILES_PER_DAILY_LAND = 75;

  private static final int AGING_LAND_FILE_COUNT = 5;
  private static final int AGING_LAND_SPAN = 100;

  private final BenchmarkOptions options;
  private final Consumer<String> progress;
  private final GitOrigin origin;
  private final CacheCluster cluster;
  private final Map<String, String> setup = new LinkedHashMap<>();
  private final List<Comparison> comparisons = new ArrayList<>();

  private CacheBenchmark(
      BenchmarkOptions options, Consumer<String> progress, GitOrigin origin, CacheCluster cluster) {
    this.options = options;
    this.progress = progress;
    this.origin = origin;
    this.cluster = cluster;
  }

  /**
   * Throws at the first wrong response. No node is running when this returns or throws.
   *
   * @param backup of a cluster that has imported the repository, which replaces the import
   */
  public static BenchmarkReport runBenchmark(
      BenchmarkOptions options, @Nullable Path backup, Consumer<String> progress)
      throws IOException, InterruptedException {
    return CacheCluster.runOnStore(
        options,
        backup,
        progress,
        (origin, cluster) ->
            new CacheBenchmark(options, progress, origin, cluster).runMeasurements());
  }

  private BenchmarkReport runMeasurements() throws IOException, InterruptedException {
    setup.put("machine", MachineResources.describeMachine());
    setup.put("executable", options.executable().toString());
    setup.put("cluster", CacheCluster.DESCRIPTION);
    setup.put("job_file_system", Files.getFileStore(options.jobDirectory()).type());
    compareTipLoads();

    List<CheckoutJob> jobs = CheckoutJob.drawJobs(origin.directory(), JOB_COUNT);
    PitonClient store = cluster.fixture.openClient(cluster.fixture.listStoreUrls());
    try (RegionFetchBenchmark fetches = new RegionFetchBenchmark(cluster, options.duration())) {
      startStep("region_fetches");
      ChangesetId tip = store.readMain().changeset();
      addComparison(
          Comparison.of(
              "region_start", "per region CPU second", fetches.warmUp(jobs, tip), List.of()));
      addComparison(fetches.compareFetches("region_fetches", jobs, tip));

      startStep("large_checkouts");
      LargeCheckoutBenchmark checkouts = new LargeCheckoutBenchmark(cluster, options, origin);
      setup.put("large_job", checkouts.describeJob());
      addComparison(fetches.compareLatencies(jobs, checkouts.getJob(), tip));
      checkouts.compareCheckouts(ROUND_TRIP).forEach(this::addComparison);

      startStep("wide_land");
      ScatteredEdits edits = new ScatteredEdits(origin.directory(), store);
      measureWideLand(edits);

      int landCount = edits.getFileCount() / FILES_PER_DAILY_LAND;
      edits.landChanges(edits.drawChanges(landCount, AGING_LAND_FILE_COUNT, AGING_LAND_SPAN));
      startStep("aged_region_fetches");
      addComparison(
          fetches.compareFetches(
              "aged_region_fetches",
              jobs.stream().map(edits::applyEdits).toList(),
              store.readMain().changeset()));
    }
    return new BenchmarkReport(setup, comparisons);
  }

  private void startStep(String name) throws IOException, InterruptedException {
    if (!cluster.waitUntilIdle(Role.CENTRAL, Role.REGION)) {
      setup.put(name + "_warning", "the caches were still busy when the measurement started");
    }
    progress.accept("Measuring " + name);
  }

  /** A run takes minutes, so each result is also reported at once. */
  private void addComparison(Comparison comparison) {
    comparisons.add(comparison);
    new BenchmarkReport(Map.of(), List.of(comparison))
        .formatLines().stream().filter(line -> !line.isEmpty()).forEach(progress);
  }

  private void compareTipLoads() throws IOException, InterruptedException {
    progress.accept("Measuring tip_load");
    Figure central = measureTipLoad("central_from_store", Role.CENTRAL, null);
    Figure region = measureTipLoad("piton", Role.REGION, ROUND_TRIP);
    addComparison(Comparison.of("tip_load", "MB/s", region, List.of(central)));

    cluster.restartCache(Role.REGION, null);
    long startNanos = System.nanoTime();
    cluster.waitUntilReady(Role.REGION);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Map<String, Double> details =
        Map.of(
            "cpu_s",
            cluster.readCpuSeconds(Role.REGION),
            "upstream_objects",
            cluster.readCounter(Role.REGION, Counters.UPSTREAM_OBJECTS));
    addComparison(
        Comparison.of(
            "region_restart", "s until ready", Figure.of("piton", seconds, details), List.of()));
  }

  /** Times a new cache from when it listens until the last object of the tip arrives. */
  private Figure measureTipLoad(String method, Role role, @Nullable Duration roundTrip)
      throws IOException, InterruptedException {
    cluster.restartEmpty(role, roundTrip);
    long startNanos = System.nanoTime();
    long endNanos = startNanos;
    double loadedBytes = 0;
    double unreadyBytes = 0;
    double cpuSeconds = 0;
    double requestCount = 0;
    boolean isReady = false;
    while (!isReady || System.nanoTime() - endNanos < QUIET_TIME.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      boolean wasReady = isReady;
      isReady = wasReady || cluster.fixture.getMonitor(cluster.getNode(role)).isReady();
      double sizeBytes = cluster.readCounter(role, Counters.UPSTREAM_BYTES);
      unreadyBytes = wasReady ? unreadyBytes : sizeBytes;
      if (sizeBytes > loadedBytes) {
        loadedBytes = sizeBytes;
        endNanos = System.nanoTime();
        cpuSeconds = cluster.readCpuSeconds(role);
        requestCount = cluster.readCounter(role, Counters.UPSTREAM_REQUESTS);
      }
    }
    double seconds = (endNanos - startNanos) / 1e9;
    return Figure.of(
        method,
        loadedBytes / 1e6 / seconds,
        Map.of(
            "mb",
            loadedBytes / 1e6,
            "seconds",
            seconds,
            "cpu_s",
            cpuSeconds,
            "upstream_requests",
            requestCount,
            "percent_when_ready",
            100 * unreadyBytes / loadedBytes));
  }

  private void measureWideLand(ScatteredEdits edits) throws IOException, InterruptedException {
    List<Change> changes = edits.drawChanges(1, WIDE_LAND_FILE_COUNT, edits.getFileCount());
    double regionSeconds = -cluster.readCpuSeconds(Role.REGION);
    double centralSeconds = -cluster.readCpuSeconds(Role.CENTRAL);
    edits.landChanges(changes);
    Thread.sleep(QUIET_TIME);
    cluster.waitUntilIdle(Role.CENTRAL, Role.REGION);
    regionSeconds += cluster.readCpuSeconds(Role.REGION);
    centralSeconds += cluster.readCpuSeconds(Role.CENTRAL);
    addComparison(
        Comparison.of(
            "wide_land",
            "region CPU s",
            Figure.of("piton", regionSeconds, Map.of("central_cpu_s", centralSeconds)),
            List.of()));
  }
}
