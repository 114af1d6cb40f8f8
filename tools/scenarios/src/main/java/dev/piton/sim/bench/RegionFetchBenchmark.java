package dev.piton.sim.bench;

import dev.piton.api.Deadline;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.config.Role;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import javax.net.ssl.SSLContext;

/** Measures the region cache's CPU time for a fetch of about 300 files. */
final class RegionFetchBenchmark implements AutoCloseable {
  private static final int CLIENT_COUNT = 8;

  /** With 1,000 jobs, twice the calls after which C2 compiles a method. */
  private static final int WARM_UP_ROUND_COUNT = 30;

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
    Figure start =
        measureUncached("piton_first_seconds", jobs, (client, job) -> checkOut(client, job, tip));
    for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
      cluster.dropPageCache(Role.REGION);
      Tasks.runAll(jobs, CLIENT_COUNT, job -> discardFetch(job, tip));
    }
    cluster.waitUntilIdle(Role.REGION);
    return start;
  }

  private void discardFetch(CheckoutJob job, ChangesetId tip) {
    pickClient().fetch(createWants(job, tip), _ -> {});
  }

  /** Times small jobs whose clients also make large fetches, which are read without a pause. */
  Comparison compareLatencies(List<CheckoutJob> jobs, CheckoutJob largeJob, ChangesetId tip)
      throws IOException, InterruptedException {
    Duration time = duration.dividedBy(2);
    JobRunner runner = createComparer(jobs, tip);
    cluster.fillPageCache(Role.REGION);
    Meter alone = new Meter();
    alone.runJobs(jobs, runner, time, Integer.MAX_VALUE);
    Figure aloneFigure = Figure.ofMedian(alone.latencies, "piton_alone");
    Meter beside = new Meter();
    Deadline end = Deadline.after(time);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Runnable load =
          () -> {
            while (!end.isExpired()) {
              pickClient().fetchLarge(createWants(largeJob, tip), _ -> {});
            }
          };
      List<CompletableFuture<Void>> loads =
          Stream.generate(() -> CompletableFuture.runAsync(load, executor))
              .limit(CLIENT_COUNT)
              .toList();
      beside.runJobs(jobs, runner, time, Integer.MAX_VALUE);
      loads.forEach(CompletableFuture::join);
    }
    double sizeBytes =
        cluster.readCounter(Role.REGION, Counters.RESPONSE_BYTES) - beside.startBytes;
    double cpuSeconds = beside.cpu.readSeconds();
    Figure figure = Figure.ofMedian(beside.latencies, "piton");
    figure.details().put("mb_per_s", sizeBytes / 1e3 / time.toMillis());
    figure.details().put("mb_per_cpu_s", sizeBytes / 1e6 / cpuSeconds);
    return Comparison.of("region_small_beside_large", "p50 ms", figure, List.of(aloneFigure));
  }

  /** Returns the latency of a closed loop of fetches, and their rate. */
  Figure measureLatency(String method, List<CheckoutJob> jobs, ChangesetId tip)
      throws IOException, InterruptedException {
    Meter meter = new Meter();
    meter.runJobs(jobs, createComparer(jobs, tip), duration.dividedBy(2), Integer.MAX_VALUE);
    Figure figure = Figure.ofMedian(meter.latencies, method);
    figure.details().put("per_s", 2000.0 * meter.latencies.getCount() / duration.toMillis());
    return figure;
  }

  Comparison compareFetches(String name, List<CheckoutJob> jobs, ChangesetId tip)
      throws IOException, InterruptedException {
    JobRunner verifier = (client, job) -> checkOut(client, job, tip);
    Figure disk = measureUncached("piton", jobs, verifier);
    JobRunner comparer = createComparer(jobs, tip);
    cluster.fillPageCache(Role.REGION);
    Figure pageCache = measureCached("piton_page_cache", jobs, verifier);
    Figure busyPageCache = measureCached("piton_busy_page_cache", jobs, comparer);
    Figure busy = measureUncached("piton_busy", jobs, comparer);
    // After lands, the first pass also pays once for compaction and recompilation.
    Figure later = measureUncached("piton_later", jobs, verifier);
    double responseBytes = 1000 * Objects.requireNonNull(pageCache.details().get("response_kb"));
    Figure tls = LowerBounds.measureTls(tlsContext, (int) responseBytes);
    return Comparison.of(
        name, "per region CPU second", disk, List.of(later, pageCache, busy, busyPageCache, tls));
  }

  private static void checkOut(PitonClient client, CheckoutJob job, ChangesetId tip)
      throws IOException, InterruptedException {
    job.checkDigest("piton", ColdHostBenchmark.digestCheckout(client, job.paths(), tip));
  }

  /**
   * Clients that hash every file leave the node idle between fetches. This one compares each
   * response with a verified one, by a checksum.
   */
  private JobRunner createComparer(List<CheckoutJob> jobs, ChangesetId tip)
      throws InterruptedException {
    Map<CheckoutJob, Long> expected = new ConcurrentHashMap<>();
    Tasks.runAll(
        jobs,
        CLIENT_COUNT,
        job -> {
          List<Want> wants = createWants(job, tip);
          CRC32C checksum = new CRC32C();
          Walker.fetchInOrder(
              pickClient(),
              wants,
              object -> {
                object.decode();
                addObject(object, checksum);
              });
          expected.put(job, checksum.getValue());
        });
    return (client, job) -> {
      CRC32C checksum = new CRC32C();
      client.fetch(createWants(job, tip), object -> addObject(object, checksum));
      if (!Objects.equals(expected.get(job), checksum.getValue())) {
        throw new IOException("two fetches of paths=" + job.paths() + " differ");
      }
    };
  }

  private static void addObject(StoredObject object, CRC32C checksum) {
    checksum.update(object.id().digest().toBytes());
    checksum.update(object.encoded());
  }

  private static List<Want> createWants(CheckoutJob job, ChangesetId tip) {
    PathSelection paths = PathSelection.of(job.paths().stream().map(RepositoryPath::of).toList());
    return List.of(new Want.Walk(tip, paths, Want.Depth.CONTENT));
  }

  private PitonClient pickClient() {
    return clients.get(ThreadLocalRandom.current().nextInt(CLIENT_COUNT));
  }

  private Figure measureCached(String method, List<CheckoutJob> jobs, JobRunner runner)
      throws IOException, InterruptedException {
    Meter meter = new Meter();
    meter.runJobs(jobs, runner, duration, Integer.MAX_VALUE);
    return meter.finishFigure(method);
  }

  private Figure measureUncached(String method, List<CheckoutJob> jobs, JobRunner runner)
      throws IOException, InterruptedException {
    Meter meter = new Meter();
    for (long endNanos = System.nanoTime() + duration.toNanos(); System.nanoTime() < endNanos; ) {
      cluster.dropPageCache(Role.REGION);
      meter.runJobs(jobs, runner, duration, UNCACHED_JOB_COUNT);
    }
    return meter.finishFigure(method);
  }

  /** Throws if the response is wrong. */
  private interface JobRunner {
    void runJob(PitonClient client, CheckoutJob job) throws IOException, InterruptedException;
  }

  /** The region cache's costs since the creation of this instance. */
  private final class Meter {
    private final LatencyRecorder latencies = new LatencyRecorder();
    private final double startBytes = cluster.readCounter(Role.REGION, Counters.RESPONSE_BYTES);
    private final long startDeviceBytes = cluster.readDeviceBytes(Role.REGION);
    private final CpuMeter cpu = new CpuMeter(List.of(cluster.getNode(Role.REGION)));

    Meter() throws IOException {}

    void runJobs(List<CheckoutJob> jobs, JobRunner runner, Duration maxDuration, int maxJobCount)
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
              runner.runJob(clients.get(clientIndex), job);
              latencies.addNanos(System.nanoTime() - startNanos);
            }
            return true;
          });
    }

    Figure finishFigure(String method) throws IOException {
      Figure figure =
          cpu.computeRate(method, latencies.getCount(), Figure.describeLatencies(latencies));
      double divisor = 1000.0 * latencies.getCount();
      Map<String, Double> details = figure.details();
      details.put(
          "response_kb",
          (cluster.readCounter(Role.REGION, Counters.RESPONSE_BYTES) - startBytes) / divisor);
      details.put("device_kb", (cluster.readDeviceBytes(Role.REGION) - startDeviceBytes) / divisor);
      return figure;
    }
  }

  @Override
  public void close() {
    clients.forEach(PitonClient::close);
    transport.close();
  }
}
