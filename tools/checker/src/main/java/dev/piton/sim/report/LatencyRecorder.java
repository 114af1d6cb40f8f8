package dev.piton.sim.report;

import dev.piton.sim.report.Report.Latency;
import org.HdrHistogram.Histogram;

/** Accumulates one {@link Latency} in constant memory. Not thread-safe. */
final class LatencyRecorder {
  private final Histogram answeredMicros;
  private long errorCount;

  LatencyRecorder(int significantDigits) {
    answeredMicros = new Histogram(significantDigits);
  }

  void addAnswer(long latencyMicros) {
    answeredMicros.recordValue(Math.max(0, latencyMicros));
  }

  void addError() {
    errorCount++;
  }

  Latency toLatency() {
    return new Latency(
        answeredMicros.getTotalCount() + errorCount,
        errorCount,
        getPercentileMillis(50),
        getPercentileMillis(90),
        getPercentileMillis(99),
        getPercentileMillis(100),
        answeredMicros.getValueAtPercentile(99) / 1000.0,
        answeredMicros.getMaxValue() / 1000.0);
  }

  /** Uses the nearest rank among all jobs, where errors rank last. */
  private double getPercentileMillis(int percentile) {
    long answerCount = answeredMicros.getTotalCount();
    long rank = Math.ceilDiv((answerCount + errorCount) * percentile, 100);
    if (rank > answerCount) {
      return Latency.INFINITE_MS;
    }
    // Half a rank down, so that rounding in the histogram cannot select the next job.
    return rank == 0
        ? 0
        : answeredMicros.getValueAtPercentile(100 * (rank - 0.5) / answerCount) / 1000.0;
  }
}
