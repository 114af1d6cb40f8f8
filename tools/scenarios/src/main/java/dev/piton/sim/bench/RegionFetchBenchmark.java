package dev.piton.sim.bench;

import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.config.Role;
import dev.piton.model.ChangesetId;
import dev.piton.security.TlsContexts;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.Counters;
import dev.piton.sim.report.LatencyRecorder;
import dev.piton.sim.run.LoadDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Measures the region cache's CPU time for a fetch of about 300 files. */
final class RegionFetchBenchmark implements AutoCloseable {
  private static final int CLIENT_COUNT = 8;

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

  /** Compiles the node's code for {@code jobs}. */
  void warmUp(List<CheckoutJob> jobs, ChangesetId tip) throws IOException, InterruptedException {
    measureUncached("piton", jobs, tip);
    measureCached("piton", jobs, tip);
    measureCached("piton", jobs.subList(0, HOT_JOB_COUNT), tip);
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
