package dev.piton.sim.report;

import dev.piton.sim.report.Report.Latency;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Accumulates the latencies of one kind of operation in constant memory. Thread-safe. */
public final class LatencyRecorder {
  private final Histogram results;
  private final TimeUnit resolution;
  private long errorCount;

  public LatencyRecorder() {
    this(3, TimeUnit.NANOSECONDS);
  }

  private LatencyRecorder(int significantDigits, TimeUnit resolution) {
    results = new Histogram(significantDigits);
    this.resolution = resolution;
  }

  /** Has the resolution of a history, and takes less memory, since a report holds thousands. */
  static LatencyRecorder ofMicros(int significantDigits) {
    return new LatencyRecorder(significantDigits, TimeUnit.MICROSECONDS);
  }

  public synchronized void addNanos(long latencyNanos) {
    results.recordValue(resolution.convert(Math.max(0, latencyNanos), TimeUnit.NANOSECONDS));
  }

  void addMicros(long latencyMicros) {
    addNanos(TimeUnit.MICROSECONDS.toNanos(latencyMicros));
  }

  synchronized void addError() {
    errorCount++;
  }

  public synchronized long getCount() {
    return results.getTotalCount() + errorCount;
  }

  /** Uses the nearest rank among all operations, where errors rank last. */
  public synchronized double getPercentileMillis(int percentile) {
    long resultCount = results.getTotalCount();
    long rank = Math.ceilDiv(getCount() * percentile, 100);
    if (rank > resultCount) {
      return Latency.INFINITE_MS;
    }
    // Half a rank down, so that rounding in the histogram cannot select the next operation.
    return rank == 0 ? 0 : toMillis(results.getValueAtPercentile(100 * (rank - 0.5) / resultCount));
  }

  synchronized Latency toLatency() {
    return new Latency(
        getCount(),
        errorCount,
        getPercentileMillis(50),
        getPercentileMillis(90),
        getPercentileMillis(99),
        getPercentileMillis(100),
        toMillis(results.getValueAtPercentile(99)),
        toMillis(results.getMaxValue()));
  }

  private double toMillis(long value) {
    return resolution.toNanos(value) / 1e6;
  }
}
