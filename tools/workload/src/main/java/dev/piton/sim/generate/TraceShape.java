package dev.piton.sim.generate;

import static dev.piton.sim.OptionRanges.checkRange;

import org.jspecify.annotations.Nullable;

/**
 * The size of a generated trace.
 *
 * @param jobRateFactor multiplies the jobs per host, stampedes included
 * @param mergesPerSecond null keeps the workload's rate, which does not depend on the host count
 * @param largeJobRateFactor also multiplies the large jobs
 * @param replacedFraction of the hosts each minute; null keeps that of the workload
 * @param gitFraction of the small checkouts of main, which stock Git makes
 */
public record TraceShape(
    long seed,
    int hostCount,
    int durationSeconds,
    double jobRateFactor,
    @Nullable Double mergesPerSecond,
    double largeJobRateFactor,
    @Nullable Double replacedFraction,
    double gitFraction) {
  public TraceShape(
      long seed,
      int hostCount,
      int durationSeconds,
      double jobRateFactor,
      @Nullable Double mergesPerSecond) {
    this(seed, hostCount, durationSeconds, jobRateFactor, mergesPerSecond, 1, null, 0);
  }

  public TraceShape {
    checkRange("hosts", hostCount, 1, 100_000);
    checkRange("duration", durationSeconds, 1, 86_400);
    checkRange("job-rate", jobRateFactor, 0, 1000);
    checkRange("large-job-rate", largeJobRateFactor, 0, 1000);
    checkRange("git-jobs", gitFraction, 0, 1);
    if (replacedFraction != null) {
      checkRange("replaced-hosts", replacedFraction, 0, 1);
    }
    if (mergesPerSecond != null) {
      checkRange("merge-rate", mergesPerSecond, 0, 100_000);
    }
  }
}
