package dev.piton.api.visibility;

import dev.piton.api.Horizon;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Upper bounds on the leader's clock, from round trips to it. Each sample is a valid bound by
 * itself for any length of time, so which ones are kept affects only how tight the result is.
 */
final class ClockBounds {
  /** The tightest sample of each such period is kept. */
  private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** Also limits how long a stop of the local clock that went undetected has an effect. */
  private static final int MAX_SAMPLE_COUNT = 8;

  /** The leader's clock showed {@code leaderNanos} after the local one showed {@code sentNanos}. */
  private record Sample(long sentNanos, long leaderNanos) {
    long computeUpperBound(long nowNanos) {
      return leaderNanos + ClockDrift.addDrift(nowNanos - sentNanos);
    }
  }

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long periodStartNanos;

  boolean isEmpty() {
    return samples.isEmpty();
  }

  void clear() {
    samples.clear();
  }

  void addSample(long sentNanos, long leaderNanos, long nowNanos) {
    Sample sample = new Sample(sentNanos, leaderNanos);
    if (samples.isEmpty() || nowNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      samples.addLast(sample);
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
    } else if (sample.computeUpperBound(nowNanos) < samples.getLast().computeUpperBound(nowNanos)) {
      samples.removeLast();
      samples.addLast(sample);
    }
  }

  /** Returns the most that the leader's clock can show, or {@link Long#MAX_VALUE} if unknown. */
  long computeUpperBound(long nowNanos) {
    long boundNanos = Long.MAX_VALUE;
    for (Sample sample : samples) {
      boundNanos = Math.min(boundNanos, sample.computeUpperBound(nowNanos));
    }
    return boundNanos;
  }

  /**
   * Returns the time of a {@link Horizon}. A sample bounds only what was announced after it. If the
   * leader's clock had stopped, a cache may have released anything announced before it, whose
   * visibility time is at most {@code delayNanos} later.
   */
  long computeHorizon(long nowNanos, long creditNanos, long delayNanos) {
    long horizonNanos = Long.MAX_VALUE;
    for (Sample sample : samples) {
      horizonNanos =
          Math.min(
              horizonNanos,
              Math.max(
                  sample.leaderNanos() + delayNanos,
                  sample.computeUpperBound(nowNanos) - creditNanos));
    }
    return horizonNanos;
  }
}
