package dev.piton.client;

import java.time.Duration;
import java.util.Arrays;

/**
 * How long one kind of call waits before it is also sent to another node. It follows the median of
 * recent latencies: a mean would stay high for seconds after one slow answer on a host, which makes
 * few calls. Thread-safe.
 */
final class HedgeDelay {
  private static final long MIN_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int SAMPLE_COUNT = 15;

  private final long[] latencyNanos = new long[SAMPLE_COUNT];
  private int nextIndex;
  private volatile long delayNanos;

  HedgeDelay() {
    Arrays.fill(latencyNanos, MIN_NANOS);
    recordLatency(MIN_NANOS);
  }

  long getNanos() {
    return delayNanos;
  }

  synchronized void recordLatency(long nanos) {
    latencyNanos[nextIndex] = nanos;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    long[] sorted = latencyNanos.clone();
    Arrays.sort(sorted);
    delayNanos = Math.clamp(sorted[SAMPLE_COUNT / 2] * 3 / 2, MIN_NANOS, MAX_NANOS);
  }
}
