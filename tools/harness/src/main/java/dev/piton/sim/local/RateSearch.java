package dev.piton.sim.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * Finds the largest fraction of a trace's reads that the machine sustains. It raises the fraction
 * until a trial fails, then bisects, so no trial overloads the cluster by much.
 */
final class RateSearch {
  private static final double FIRST_READS_PER_SECOND_PER_CORE = 15;
  private static final double STEP_FACTOR = 1.5;
  private static final double PRECISION_FACTOR = 1.11;
  private static final int MAX_TRIAL_COUNT = 12;

  /** One replay of a fraction of the reads, and of every merge. */
  record Trial(
      double readFraction,
      long startMicros,
      long durationMicros,
      long jobCount,
      boolean isSustained,
      String result) {
    String describe() {
      return String.format(
          Locale.ROOT,
          "%d jobs/s (%.1f%% of the reads): %s",
          jobCount / (durationMicros / 1_000_000 + 1),
          100 * readFraction,
          result);
    }
  }

  interface TrialRunner {
    Trial runTrial(double readFraction) throws IOException, InterruptedException;
  }

  private RateSearch() {}

  /** Returns the trials in the order in which they ran. */
  static List<Trial> runTrials(double traceJobsPerSecond, int coreCount, TrialRunner runner)
      throws IOException, InterruptedException {
    List<Trial> trials = new ArrayList<>();
    double sustained = 0;
    double missed = Double.POSITIVE_INFINITY;
    double fraction = Math.min(1, FIRST_READS_PER_SECOND_PER_CORE * coreCount / traceJobsPerSecond);
    while (trials.size() < MAX_TRIAL_COUNT
        && sustained < 1
        && missed > PRECISION_FACTOR * sustained) {
      trials.add(runner.runTrial(fraction));
      if (trials.getLast().isSustained()) {
        sustained = fraction;
      } else {
        missed = fraction;
      }
      fraction =
          sustained == 0
              ? missed / STEP_FACTOR
              : Double.isInfinite(missed)
                  ? Math.min(1, sustained * STEP_FACTOR)
                  : Math.sqrt(sustained * missed);
    }
    return trials;
  }

  /** Returns the highest trial that was sustained, or else the lowest one. */
  static Trial selectTrial(List<Trial> trials) {
    return trials.stream()
        .filter(Trial::isSustained)
        .max(Comparator.comparingDouble(Trial::readFraction))
        .orElse(trials.getLast());
  }
}
