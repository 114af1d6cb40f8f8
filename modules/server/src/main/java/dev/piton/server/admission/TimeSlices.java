package dev.piton.server.admission;

import dev.piton.api.Deadline;
import dev.piton.api.RequestWaits;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives one long response a lower priority than every other virtual thread. Those are not
 * preempted, and a write to a fast reader never blocks. {@link Thread#yield} does not help; see
 * {@link SchedulerBacklog}. Not thread-safe.
 */
final class TimeSlices {
  private static final Duration SLICE = Duration.ofMillis(2);
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(32).toNanos();

  /** Guarantees progress on a saturated node, well within the downstream tier's stall timeout. */
  private static final Duration MAX_PAUSE = Duration.ofMillis(200);

  private Deadline sliceEnd = Deadline.after(SLICE);

  /** At the end of a slice, pauses while other threads wait for a carrier. */
  void yieldIfDue() {
    if (!sliceEnd.isExpired()) {
      return;
    }
    Deadline pauseEnd = Deadline.after(MAX_PAUSE);
    for (long backoffNanos = MIN_BACKOFF_NANOS;
        SchedulerBacklog.countThreads() > 0 && !pauseEnd.isExpired();
        backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS)) {
      try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.ADMISSION)) {
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos));
      }
    }
    sliceEnd = Deadline.after(SLICE);
  }
}
