package dev.piton.client.routing;

import static java.util.Objects.requireNonNull;

import dev.piton.client.transport.Call;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * When a call is also sent to another node, and how many such extra attempts there may be: beyond a
 * first burst, a tenth of the calls plus one a second. The latter lets a client that makes few
 * calls find an unresponsive node. Thread-safe.
 */
final class HedgeBudget {
  static final int BURST_COUNT = 32;
  static final int CALLS_PER_ATTEMPT = 10;
  static final long MIN_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private static final long FREE_ATTEMPT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int SAMPLE_COUNT = 15;

  private final Map<Call.Kind, LatencyWindow> latencies = new EnumMap<>(Call.Kind.class);
  private int credits = BURST_COUNT * CALLS_PER_ATTEMPT;
  private long nextFreeAttemptNanos;

  HedgeBudget(long nowNanos) {
    nextFreeAttemptNanos = nowNanos;
    for (Call.Kind kind : Call.Kind.values()) {
      LatencyWindow window = new LatencyWindow(SAMPLE_COUNT);
      while (window.getSampleCount() < SAMPLE_COUNT) {
        window.addSample(MIN_DELAY_NANOS);
      }
      latencies.put(kind, window);
    }
  }

  /**
   * Follows the median: a mean would stay high for seconds after one slow response on a host, which
   * makes few calls.
   */
  synchronized long getDelayNanos(Call.Kind kind) {
    long medianNanos = requireNonNull(latencies.get(kind)).getMedian();
    return Math.clamp(medianNanos * 3 / 2, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
  }

  synchronized void recordLatency(Call.Kind kind, long nanos) {
    requireNonNull(latencies.get(kind)).addSample(nanos);
  }

  synchronized void recordCall() {
    credits = Math.min(credits + 1, BURST_COUNT * CALLS_PER_ATTEMPT);
  }

  /** Returns whether a hedge, or a retry after an error response, may start. */
  synchronized boolean tryAcquireAttempt(long nowNanos) {
    if (credits >= CALLS_PER_ATTEMPT) {
      credits -= CALLS_PER_ATTEMPT;
      return true;
    }
    if (nowNanos - nextFreeAttemptNanos >= 0) {
      nextFreeAttemptNanos = nowNanos + FREE_ATTEMPT_INTERVAL_NANOS;
      return true;
    }
    return false;
  }
}
