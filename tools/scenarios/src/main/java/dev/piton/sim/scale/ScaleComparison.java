package dev.piton.sim.scale;

import dev.piton.sim.local.MachineResources;
import dev.piton.sim.report.LatencyRecorder;
import dev.piton.sim.scale.JobSampler.CacheState;
import dev.piton.sim.scale.JobSampler.JobKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares latencies on a small and a large repository. Both clusters run at once and their jobs
 * alternate, so other load on the machine slows both alike.
 */
public final class ScaleComparison {
  private static final int MIN_STORE_COUNT_FOR_REPLACEMENT = 3;

  /** The latencies of one kind of job on one repository: of each round, and of all rounds. */
  private record Samples(List<LatencyRecorder> rounds, LatencyRecorder total) {
    static Samples create(int roundCount) {
      return new Samples(
          Stream.generate(LatencyRecorder::new).limit(roundCount).toList(), new LatencyRecorder());
    }

    void addNanos(int roundIndex, long latencyNanos) {
      rounds.get(roundIndex).addNanos(latencyNanos);
      total.addNanos(latencyNanos);
    }
  }

  private record Series(JobKind kind, CacheState state, Samples small, Samples large) {
    ScaleReport.Row toRow() {
      return new ScaleReport.Row(
          kind.name().toLowerCase(Locale.ROOT),
          state.name().toLowerCase(Locale.ROOT),
          small.total().getPercentileMillis(50),
          large.total().getPercentileMillis(50),
          small.total().getPercentileMillis(99),
          large.total().getPercentileMillis(99),
          IntStream.range(0, small.rounds().size())
              .mapToObj(index ->
                  large.rounds().get(index).getPercentileMillis(50)
                      / small.rounds().get(index).getPercentileMillis(50))
              .toList());
    }
  }

  private ScaleComparison() {}

  /** Throws at an error or a wrong response. No node is running when this returns or throws. */
  public static ScaleReport runComparison(ScaleOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    progress.accept("Generating the repositories that " + options.directory() + " lacks");
    List<MeasuredRepository> clusters;
    List<ScaleReport.Row> rows;
    try (MeasuredRepository small = new MeasuredRepository(options, options.smallShape());
        MeasuredRepository large = new MeasuredRepository(options, options.largeShape())) {
      clusters = List.of(small, large);
      for (MeasuredRepository cluster : clusters) {
        progress.accept("Importing " + cluster.getGitDirectory());
        cluster.startNodes();
        progress.accept("Waiting for the cluster to become idle");
        cluster.waitUntilIdle(options.idleTimeout());
      }
      try (JobSampler smallSampler = new JobSampler(small);
          JobSampler largeSampler = new JobSampler(large)) {
        rows = compareLatencies(options, smallSampler, largeSampler, progress);
        if (options.storeCount() >= MIN_STORE_COUNT_FOR_REPLACEMENT) {
          progress.accept("Replacing a store of each cluster");
          StoreReplacement.replaceFollower(small, smallSampler);
          StoreReplacement.replaceFollower(large, largeSampler);
        }
      }
      small.finishRun();
      large.finishRun();
    }
    progress.accept("Checking the histories");
    for (MeasuredRepository cluster : clusters) {
      cluster.checkHistories();
    }
    return new ScaleReport(
        MachineResources.describeMachine(),
        clusters.getFirst().getFigures(),
        clusters.getLast().getFigures(),
        rows);
  }

  private static List<ScaleReport.Row> compareLatencies(
      ScaleOptions options, JobSampler small, JobSampler large, Consumer<String> progress)
      throws IOException {
    List<Series> allSeries = new ArrayList<>();
    for (JobKind kind : JobKind.values()) {
      for (CacheState state : CacheState.values()) {
        allSeries.add(
            new Series(
                kind,
                state,
                Samples.create(options.roundCount()),
                Samples.create(options.roundCount())));
      }
    }
    for (int round = 0; round <= options.roundCount(); round++) {
      progress.accept(round == 0 ? "Warming up" : "Measuring round " + round);

      // The merges among the series keep both tips moving.
      for (int sample = 0; sample < options.sampleCount(); sample++) {
        for (Series series : allSeries) {
          // The job that runs second finds the client's code in the processor's caches.
          for (boolean isSmall : List.of(sample % 2 == 0, sample % 2 != 0)) {
            long latencyNanos = (isSmall ? small : large).timeJob(series.kind(), series.state());
            // Round 0 only gets the code compiled.
            if (round > 0) {
              (isSmall ? series.small() : series.large()).addNanos(round - 1, latencyNanos);
            }
          }
        }
      }
    }
    return allSeries.stream().map(Series::toRow).toList();
  }
}
