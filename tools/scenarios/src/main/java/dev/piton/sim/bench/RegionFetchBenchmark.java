package dev.piton.sim.bench;

import dev.piton.api.Deadline;
import dev.piton.api.Want;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.config.Role;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.security.TlsContexts;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.Counters;
import dev.piton.sim.report.LatencyRecorder;
import dev.piton.sim.run.LoadDriver;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Measures the region cache's CPU time for a fetch of about 300 files. */
final class RegionFetchBenchmark implements AutoCloseable {
  private static final int CLIENT_COUNT = 8;

  /** With 1,000 jobs, twice the calls after which C2 compiles a method. */
  private static final int WARM_UP_ROUND_COUNT = 30;

  /** So few jobs fit in the heap of any version. */
  private static final int HOT_JOB_COUNT = 50;

  /** The jobs between two drops of the page cache. So few share almost no file. */
  private static final int UNCACHED_JOB_COUNT = 100;

  private final CacheCluster cluster;
  private final Duration duration;
  private final SSLContext tlsContext;
  private final HttpTransport transport;
  private final List<PitonClient> clients;
  private final AtomicInteger jobCounter = new AtomicInteger();

  RegionFetchBenchmark(CacheCluster cluster, Duration duration) throws IOException {
    this.cluster = cluster;
    this.duration = duration;
    tlsContext =
        TlsContexts.createNodeContext(cluster.fixture.getCluster().issueHostKeys("cold-hosts"));
    transport = new HttpTransport(tlsContext);
    clients =
        Stream.generate(() -> cluster.openRegionClient(transport)).limit(CLIENT_COUNT).toList();
  }

  /**
   * Compiles the node's code, of which some runs once for each fetch. Returns the rate of the first
   * seconds, which includes the compilers.
   */
  Figure warmUp(List<CheckoutJob> jobs, ChangesetId tip) throws IOException, InterruptedException {
    Figure start = measureUncached("piton_first_seconds", jobs, tip);
    for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
      cluster.dropPageCache(Role.REGION);
      Tasks.runAll(jobs, CLIENT_COUNT, job -> discardFetch(job.paths(), tip));
    }
    cluster.waitUntilIdle(Role.REGION);
    return start;
  }

  private void discardFetch(List<String> paths, ChangesetId tip) {
    PathSelection selection = PathSelection.of(paths.stream().map(RepositoryPath::of).toList());
    clients
        .get(ThreadLocalRandom.current().nextInt(CLIENT_COUNT))
        .fetch(List.of(new Want.Walk(tip, selection, Want.Depth.CONTENT)), _ -> {});
  }

  /**
   * Times small jobs whose connections also carry large fetches, which are read without a pause.
   */
  Comparison compareLatencies(List<CheckoutJob> jobs, CheckoutJob largeJob, ChangesetId tip)
      throws IOException, InterruptedException {
    Duration time = duration.dividedBy(2);
    Meter alone = new Meter();
    alone.runJobs(jobs, tip, time, Integer.MAX_VALUE);
    Figure aloneFigure = Figure.ofMedian(alone.latencies, "piton_alone");
    Meter beside = new Meter();
    Deadline end = Deadline.after(time);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Runnable load =
          () -> {
            while (!end.isExpired()) {
              discardFetch(largeJob.paths(), tip);
            }
          };
      List<CompletableFuture<Void>> loads =
          Stream.generate(() -> CompletableFuture.runAsync(load, executor))
              .limit(CLIENT_COUNT)
              .toList();
      beside.runJobs(jobs, tip, time, Integer.MAX_VALUE);
      loads.forEach(CompletableFuture::join);
    }
    double sizeBytes =
        cluster.readCounter(Role.REGION, Counters.RESPONSE_BYTES) - beside.startBytes;
    double cpuSeconds = cluster.readCpuSeconds(Role.REGION) - beside.startCpuSeconds;
    Figure figure = Figure.ofMedian(beside.latencies, "piton");
    figure.details().put("mb_per_s", sizeBytes / 1e3 / time.toMillis());
    figure.details().put("mb_per_cpu_s", sizeBytes / 1e6 / cpuSeconds);
    return Comparison.of("region_small_beside_large", "p50 ms", figure, List.of(aloneFigure));
  }

  Comparison compareFetches(String name, List<CheckoutJob> jobs, ChangesetId tip)
      throws IOException, InterruptedException {
    Figure disk = measureUncached("piton", jobs, tip);
    Figure pageCache = measureCached("piton_page_cache", jobs, tip);
    Figure hot = measureCached("piton_hot_set", jobs.subList(0, HOT_JOB_COUNT), tip);
    double responseBytes = 1000 * Objects.requireNonNull(pageCache.details().get("response_kb"));
    Figure tls = LowerBounds.measureTls(tlsContext, (int) responseBytes);
    return Comparison.of(name, "per region CPU second", disk, List.of(pageCache, hot, tls));
  }

  private Figure measureCached(String method, List<CheckoutJob> jobs, ChangesetId tip)
      throws IOException, InterruptedException {
    Meter meter = new Meter();
    meter.runJobs(jobs, tip, duration, Integer.MAX_VALUE);
    return meter.finishFigure(method);
  }

  private Figure measureUncached(String method, List<CheckoutJob> jobs, ChangesetId tip)
      throws IOException, InterruptedException {
    Meter meter = new Meter();
    for (long endNanos = System.nanoTime() + duration.toNanos(); System.nanoTime() < endNanos; ) {
      cluster.dropPageCache(Role.REGION);
      meter.runJobs(jobs, tip, duration, UNCACHED_JOB_COUNT);
    }
    return meter.finishFigure(method);
  }

  /** The region cache's costs since the creation of this instance. */
  private final class Meter {
    private final LatencyRecorder latencies = new LatencyRecorder();
    private final double startBytes = cluster.readCounter(Role.REGION, Counters.RESPONSE_BYTES);
    private final long startDeviceBytes = cluster.readDeviceBytes(Role.REGION);
    private final double startCpuSeconds = cluster.readCpuSeconds(Role.REGION);

    Meter() throws IOException {}

    void runJobs(List<CheckoutJob> jobs, ChangesetId tip, Duration maxDuration, int maxJobCount)
        throws IOException, InterruptedException {
      AtomicInteger remainingCount = new AtomicInteger(maxJobCount);
      LoadDriver.runClosedLoop(
          CLIENT_COUNT,
          Duration.ofNanos(1),
          (clientIndex, _) -> {
            long endNanos = System.nanoTime() + maxDuration.toNanos();
            while (remainingCount.getAndDecrement() > 0 && System.nanoTime() < endNanos) {
              CheckoutJob job = jobs.get(jobCounter.getAndIncrement() % jobs.size());
              long startNanos = System.nanoTime();
              job.checkDigest(
                  "piton",
                  ColdHostBenchmark.digestCheckout(clients.get(clientIndex), job.paths(), tip));
              latencies.addNanos(System.nanoTime() - startNanos);
            }
            return true;
          });
    }

    Figure finishFigure(String method) throws IOException {
      double cpuSeconds = cluster.readCpuSeconds(Role.REGION) - startCpuSeconds;
      double divisor = 1000.0 * latencies.getCount();
      Map<String, Double> details = Figure.describeLatencies(latencies);
      details.put(
          "response_kb",
          (cluster.readCounter(Role.REGION, Counters.RESPONSE_BYTES) - startBytes) / divisor);
      details.put("device_kb", (cluster.readDeviceBytes(Role.REGION) - startDeviceBytes) / divisor);
      return Figure.of(method, latencies.getCount() / cpuSeconds, details);
    }
  }

  @Override
  public void close() {
    clients.forEach(PitonClient::close);
    transport.close();
  }
}
