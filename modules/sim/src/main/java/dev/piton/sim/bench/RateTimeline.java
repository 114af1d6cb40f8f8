package dev.piton.sim.bench;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The acknowledgements in each second of a period that starts at construction. Thread-safe. */
final class RateTimeline {
  private static final int WINDOW_SECONDS = 10;

  private final long startNanos = System.nanoTime();
  private final AtomicLong lastNanos = new AtomicLong(startNanos);
  private final AtomicLong maxGapNanos = new AtomicLong();
  private final AtomicLongArray counts;

  RateTimeline(Duration duration) {
    counts = new AtomicLongArray(Math.max(1, (int) duration.toSeconds()));
  }

  void addAcknowledgement() {
    long now = System.nanoTime();
    maxGapNanos.accumulateAndGet(now - lastNanos.getAndAccumulate(now, Math::max), Math::max);
    long second = Duration.ofNanos(now - startNanos).toSeconds();
    if (second < counts.length()) {
      counts.incrementAndGet((int) second);
    }
  }

  Map<String, Double> getDetails() {
    return Map.of(
        "min_rate_1s", findMinRate(1),
        "min_rate_10s", findMinRate(Math.min(WINDOW_SECONDS, counts.length())),
        "max_gap_ms", maxGapNanos.get() / 1e6);
  }

  private double findMinRate(int windowSeconds) {
    return IntStream.rangeClosed(0, counts.length() - windowSeconds)
        .mapToDouble(start ->
            IntStream.range(start, start + windowSeconds)
                .mapToLong(counts::get)
                .average()
                .orElseThrow())
        .min()
        .orElseThrow();
  }
}
