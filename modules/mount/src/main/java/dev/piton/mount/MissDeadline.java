package dev.piton.mount;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The deadline of a miss, which excludes the time for which this process was stopped. A thread
 * calls {@link #recordProgress} several times a second while the miss has a caller. Thread-safe.
 */
final class MissDeadline {
  private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier clock;
  private long lastNanos;
  private long endNanos;

  /** Bounds the extensions, also once no thread records progress any longer. */
  private long remainingPauseNanos = Duration.ofSeconds(25).toNanos();

  MissDeadline(Duration timeout, LongSupplier clock) {
    this.clock = clock;
    lastNanos = clock.getAsLong();
    endNanos = lastNanos + timeout.toNanos();
  }

  synchronized void recordProgress() {
    long nowNanos = clock.getAsLong();
    long pauseNanos =
        nowNanos - lastNanos < MIN_PAUSE_NANOS
            ? 0
            : Math.min(nowNanos - lastNanos, remainingPauseNanos);
    endNanos += pauseNanos;
    remainingPauseNanos -= pauseNanos;
    lastNanos = nowNanos;
  }

  synchronized Duration getRemainingTime() {
    recordProgress();
    return Duration.ofNanos(endNanos - lastNanos);
  }
}
