package dev.piton.sim.scale;

import dev.piton.sim.local.MachineResources;
import dev.piton.sim.scale.JobSampler.CacheState;
import dev.piton.sim.scale.JobSampler.JobKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Compares latencies on a small and a large repository. Both clusters run at once and their jobs
 * alternate, so other load on the machine slows both alike.
 */
public final class ScaleComparison {
  private static final int MIN_STORE_COUNT_FOR_REPLACEMENT = 3;

  /** The nanoseconds of one kind of job, for each round. */
  private record Series(
      JobKind kind, CacheState state, List<Histogram> small, List<Histogram> large) {
    ScaleReport.Row toRow() {
      // The first round only gets the code compiled.
      List<Histogram> smallRounds = small.subList(1, small.size());
      List<Histogram> largeRounds = large.subList(1, large.size());
      return new ScaleReport.Row(
          kind.name().toLowerCase(Locale.ROOT),
          state.name().toLowerCase(Locale.ROOT),
          computeMillis(smallRounds, 50),
          computeMillis(largeRounds, 50),
          computeMillis(smallRounds, 99),
          computeMillis(largeRounds, 99),
          IntStream.range(0, smallRounds.size())
              .mapToObj(index ->
                  (double) largeRounds.get(index).getValueAtPercentile(50)
                      / smallRounds.get(index).getValueAtPercentile(50))
              .toList());
    }

    private static double computeMillis(List<Histogram> rounds, int percentile) {
      Histogram total = new Histogram(3);
      rounds.forEach(total::add);
      return total.getValueAtPercentile(percentile) / 1e6;
    }
  }

  private ScaleComparison() {}

  /** Throws at an error or a wrong answer. No node is running when this returns or throws. */
  public static ScaleReport runComparison(ScaleOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    progress.accept("Generating the repositories that " + options.directory() + " lacks");
    List<ImportedCluster> clusters;
    List<ScaleReport.Row> rows;
    try (ImportedCluster small = new ImportedCluster(options, options.smallShape());
        ImportedCluster large = new ImportedCluster(options, options.largeShape())) {
      clusters = List.of(small, large);
      for (ImportedCluster cluster : clusters) {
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
    for (ImportedCluster cluster : clusters) {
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
        allSeries.add(new Series(kind, state, new ArrayList<>(), new ArrayList<>()));
      }
    }
    for (int round = 0; round <= options.roundCount(); round++) {
      progress.accept(round == 0 ? "Warming up" : "Measuring round " + round);
      for (Series series : allSeries) {
        series.small().add(new Histogram(3));
        series.large().add(new Histogram(3));
      }
      // The merges among the series keep both tips moving.
      for (int sample = 0; sample < options.sampleCount(); sample++) {
        for (Series series : allSeries) {
          // The job that runs second finds the client's code in the processor's caches.
          for (boolean isSmall : List.of(sample % 2 == 0, sample % 2 != 0)) {
            (isSmall ? series.small() : series.large())
                .getLast()
                .recordValue((isSmall ? small : large).timeJob(series.kind(), series.state()));
          }
        }
      }
    }
    return allSeries.stream().map(Series::toRow).toList();
  }
}
