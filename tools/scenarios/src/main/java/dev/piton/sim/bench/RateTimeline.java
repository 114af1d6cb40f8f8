package dev.piton.sim.bench;

import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The acknowledgements in each second of a period that starts at construction. Thread-safe. */
final class RateTimeline {
  private static final int WINDOW_SECONDS = 10;
  private static final int MINUTE_SECONDS = 60;

  private final long startNanos = System.nanoTime();
  private final AtomicLong lastNanos = new AtomicLong(startNanos);
  private final AtomicLong maxGapNanos = new AtomicLong();
  private final AtomicLongArray counts;
  private volatile long maxGapEndNanos = startNanos;

  RateTimeline(Duration duration) {
    counts = new AtomicLongArray(Math.max(1, (int) duration.toSeconds()));
  }

  void addAcknowledgement() {
    long now = System.nanoTime();
    long gapNanos = now - lastNanos.getAndAccumulate(now, Math::max);
    if (gapNanos > maxGapNanos.getAndAccumulate(gapNanos, Math::max)) {
      maxGapEndNanos = now;
    }
    long second = Duration.ofNanos(now - startNanos).toSeconds();
    if (second < counts.length()) {
      counts.incrementAndGet((int) second);
    }
  }

  Map<String, Double> getDetails() {
    Map<String, Double> details = new HashMap<>();
    details.put("min_rate_1s", summarizeRates(1).getMin());
    details.put("min_rate_10s", summarizeRates(Math.min(WINDOW_SECONDS, counts.length())).getMin());
    if (counts.length() >= MINUTE_SECONDS) {
      DoubleSummaryStatistics minutes = summarizeRates(MINUTE_SECONDS);
      details.put("min_rate_60s", minutes.getMin());
      details.put("max_rate_60s", minutes.getMax());
    }
    details.put("max_gap_ms", maxGapNanos.get() / 1e6);
    details.put("max_gap_end_s", (maxGapEndNanos - startNanos) / 1e9);
    return details;
  }

  /** Covers the mean rate of each run of {@code windowSeconds} consecutive seconds. */
  private DoubleSummaryStatistics summarizeRates(int windowSeconds) {
    return IntStream.rangeClosed(0, counts.length() - windowSeconds)
        .mapToDouble(start ->
            IntStream.range(start, start + windowSeconds)
                .mapToLong(counts::get)
                .average()
                .orElseThrow())
        .summaryStatistics();
  }
}
