package dev.piton.sim.bench;

import dev.piton.sim.bench.BenchmarkReport.Figure;
import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The durations of one method's operations. Thread-safe. */
final class Latencies {
  private final Histogram nanos = new ConcurrentHistogram(3);

  void addNanos(long durationNanos) {
    nanos.recordValue(durationNanos);
  }

  long getCount() {
    return nanos.getTotalCount();
  }

  Map<String, Double> getDetails() {
    return new HashMap<>(
        Map.of(
            "count", (double) getCount(),
            "p50_ms", getPercentileMillis(50),
            "p99_ms", getPercentileMillis(99),
            "max_ms", getPercentileMillis(100)));
  }

  /** Returns a figure whose value is the median in milliseconds. */
  Figure toFigure(String method) {
    return Figure.of(method, getPercentileMillis(50), getDetails());
  }

  double getPercentileMillis(int percentile) {
    return nanos.getValueAtPercentile(percentile) / 1e6;
  }
}
