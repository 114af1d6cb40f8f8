package dev.piton.server.admission;

import dev.piton.api.Deadline;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Confines a platform thread to the time that requests leave. The kernel shares the cores equally,
 * so requests slow down long before any waits for a carrier. One sample of the scheduler says
 * little, so the pause after each slice doubles with each busy one and halves with each other. Not
 * thread-safe.
 */
public final class SpareTime {
  private static final Duration SLICE = Duration.ofMillis(2);
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(64).toNanos();

  private Deadline sliceEnd = Deadline.after(SLICE);
  private long pauseNanos;

  public void yieldIfDue() {
    if (sliceEnd.isExpired()) {
      pauseNanos = computePause(pauseNanos, SchedulerBacklog.isMostlyBusy());
      LockSupport.parkNanos(pauseNanos);
      sliceEnd = Deadline.after(SLICE);
    }
  }

  static long computePause(long lastNanos, boolean isBusy) {
    if (isBusy) {
      return Math.clamp(2 * lastNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
    }
    return lastNanos > MIN_PAUSE_NANOS ? lastNanos / 2 : 0;
  }
}
