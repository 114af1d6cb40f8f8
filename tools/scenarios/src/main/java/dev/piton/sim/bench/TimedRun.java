package dev.piton.sim.bench;

import static java.util.Objects.requireNonNull;

import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.report.LatencyRecorder;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One checked run of a method. */
@FunctionalInterface
interface TimedRun {
  int WARM_UP_RUNS_PER_SAMPLE = 2;

  /** Returns the duration in nanoseconds. */
  long timeRun() throws IOException, InterruptedException;

  /**
   * Alternates {@code runs}, of which the first is Piton's. Git and tar have no code to compile, so
   * one untimed run warms them.
   */
  static Comparison compareRuns(
      String name, Map<String, TimedRun> runs, int sampleCount, long itemCount)
      throws IOException, InterruptedException {
    Map<String, LatencyRecorder> latencies = new LinkedHashMap<>();
    for (Map.Entry<String, TimedRun> run : runs.entrySet()) {
      latencies.put(run.getKey(), new LatencyRecorder());
      int warmUpCount =
          Set.of("git", "tar").contains(run.getKey()) ? 1 : WARM_UP_RUNS_PER_SAMPLE * sampleCount;
      for (int index = 0; index < warmUpCount; index++) {
        run.getValue().timeRun();
      }
    }
    for (int sample = 0; sample < sampleCount; sample++) {
      for (Map.Entry<String, TimedRun> run : runs.entrySet()) {
        requireNonNull(latencies.get(run.getKey())).addNanos(run.getValue().timeRun());
      }
    }
    List<Figure> figures =
        latencies.entrySet().stream()
            .map(entry -> Figure.ofMedian(entry.getValue(), entry.getKey()))
            .toList();
    figures.getFirst().details().put("items", (double) itemCount);
    return Comparison.of(name, "p50 ms", figures.getFirst(), figures.subList(1, figures.size()));
  }
}
