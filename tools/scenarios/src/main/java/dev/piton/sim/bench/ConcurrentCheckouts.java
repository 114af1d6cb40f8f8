package dev.piton.sim.bench;

import dev.piton.io.FileOperations;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.report.LatencyRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Starts many large checkouts on one host at once, and times small ones beside them. */
record ConcurrentCheckouts(BenchmarkOptions options, GitOrigin origin, Commands host) {
  private static final int LARGE_JOB_COUNT = 32;
  private static final int SMALL_JOB_COUNT = 10;

  Comparison compareSmallJobs() throws IOException, InterruptedException {
    FileCatalog catalog = FileCatalog.read(origin);
    List<String> command =
        Commands.buildCommand(
            catalog.selectDirectories(Math.ceilDiv(catalog.files().size(), 10)),
            options.executable().toString(),
            "checkout",
            "--",
            "job");
    List<CheckoutJob> smallJobs = CheckoutJob.drawJobs(origin.directory(), SMALL_JOB_COUNT);
    Path directory = Files.createTempDirectory(options.jobDirectory(), "concurrent");
    CheckoutBenchmark small = new CheckoutBenchmark(directory);
    CheckoutBenchmark.Method method =
        CheckoutBenchmark.createPitonMethods(options.executable(), host).getFirst();
    LatencyRecorder alone = new LatencyRecorder();
    for (int index = 0; index < options.sampleCount(); index++) {
      alone.addNanos(small.timeCheckout(method, smallJobs.get(index % smallJobs.size())));
    }
    LatencyRecorder beside = new LatencyRecorder();
    List<Future<Commands.Result>> largeJobs = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < LARGE_JOB_COUNT; index++) {
        Path parent = Files.createTempDirectory(directory, "large");
        largeJobs.add(executor.submit(() -> host.tryCommand(parent, command)));
      }
      do {
        int index = (int) (beside.getCount() % smallJobs.size());
        beside.addNanos(small.timeCheckout(method, smallJobs.get(index)));
      } while (!largeJobs.stream().allMatch(Future::isDone));
    }
    FileOperations.deleteRecursively(directory);
    List<Commands.Result> results = largeJobs.stream().map(Future::resultNow).toList();
    Figure figure = Figure.ofMedian(beside, "piton");
    figure
        .details()
        .put(
            "failed_large_jobs",
            (double) results.stream().filter(job -> job.exitCode() != 0).count());
    figure
        .details()
        .put(
            "last_large_job_s",
            results.stream().mapToLong(Commands.Result::durationNanos).max().orElse(0) / 1e9);
    return Comparison.of(
        "small_beside_large", "p50 ms", figure, List.of(Figure.ofMedian(alone, "piton_alone")));
  }
}
