package dev.piton.sim.bench;

import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.sim.GitRepositories;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.Counters;
import dev.piton.sim.report.LatencyRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.Repository;

/** Times {@code piton checkout} of a tenth of the files, through a cold and a warm host. */
final class LargeCheckoutBenchmark {
  private static final int MAX_SAMPLE_COUNT = 3;

  /** The samples of one method. */
  private static final class Series {
    final LatencyRecorder latencies = new LatencyRecorder();
    double maxRequestCount;
    double hostCpuSeconds;
  }

  private final CacheCluster cluster;
  private final BenchmarkOptions options;
  private final CheckoutJob job;
  private final CheckoutBenchmark.Method tar;
  private final Map<String, Series> seriesByMethod = new LinkedHashMap<>();

  LargeCheckoutBenchmark(CacheCluster cluster, BenchmarkOptions options, GitOrigin origin)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.options = options;
    FileCatalog catalog = FileCatalog.read(origin);
    CheckoutJob selection = new CheckoutJob(List.of(), 0, 0, 0);
    try (Repository repository = GitRepositories.open(origin.directory())) {
      for (String path : catalog.selectDirectories(Math.ceilDiv(catalog.files().size(), 10))) {
        selection = selection.addJob(CheckoutJob.readDirectory(repository, path));
      }
    }
    job = selection;
    tar = CheckoutBenchmark.createTarMethod(origin, List.of(job));
  }

  CheckoutJob getJob() {
    return job;
  }

  String describeJob() {
    return "%d files and %d MB".formatted(job.fileCount(), job.sizeBytes() / 1_000_000);
  }

  List<Comparison> compareCheckouts(Duration roundTrip) throws IOException, InterruptedException {
    for (int sample = 0; sample < Math.min(options.sampleCount(), MAX_SAMPLE_COUNT); sample++) {
      restartHost(roundTrip);
      timePiton("far");
      restartHost(Duration.ZERO);
      timePiton("near");
      cluster.waitUntilIdle(Role.HOST);
      timePiton("page_cache");
      timeMethod("tar", tar);
      cluster.dropPageCache(Role.HOST);
      timePiton("disk");
    }
    Figure tarFigure = createFigure("tar", "tar");
    return List.of(
        Comparison.of(
            "warm_large_checkout",
            "p50 ms",
            createFigure("piton", "disk"),
            List.of(createFigure("piton_page_cache", "page_cache"), tarFigure)),
        Comparison.of(
            "cold_large_checkout",
            "p50 ms",
            createFigure("piton", "far"),
            List.of(createFigure("piton_no_delay", "near"), tarFigure)));
  }

  private void restartHost(Duration roundTrip) throws IOException, InterruptedException {
    cluster.restartEmpty(Role.HOST, roundTrip);
    cluster.waitUntilReady(Role.HOST);
    cluster.waitUntilIdle(Role.HOST);
  }

  private void timePiton(String name) throws IOException, InterruptedException {
    timeMethod(
        name,
        CheckoutBenchmark.createPitonMethods(
                options.executable(), cluster.createCommands(Role.HOST))
            .getFirst());
  }

  private void timeMethod(String name, CheckoutBenchmark.Method method)
      throws IOException, InterruptedException {
    Series series = seriesByMethod.computeIfAbsent(name, _ -> new Series());
    Path directory = Files.createTempDirectory(options.jobDirectory(), name);
    double startCount = cluster.readCounter(Role.HOST, Counters.UPSTREAM_REQUESTS);
    series.hostCpuSeconds -= cluster.readCpuSeconds(Role.HOST);
    series.latencies.addNanos(new CheckoutBenchmark(directory).timeCheckout(method, job));
    series.hostCpuSeconds += cluster.readCpuSeconds(Role.HOST);
    series.maxRequestCount =
        Math.max(
            series.maxRequestCount,
            cluster.readCounter(Role.HOST, Counters.UPSTREAM_REQUESTS) - startCount);
    FileOperations.deleteRecursively(directory);
  }

  private Figure createFigure(String method, String name) {
    Series series = seriesByMethod.computeIfAbsent(name, _ -> new Series());
    Figure figure = Figure.ofMedian(series.latencies, method);
    if (!name.equals(tar.name())) {
      figure.details().put("upstream_requests", series.maxRequestCount);
      figure.details().put("host_cpu_s", series.hostCpuSeconds / series.latencies.getCount());
    }
    return figure;
  }
}
