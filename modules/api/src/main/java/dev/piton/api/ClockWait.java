package dev.piton.api;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Waits for a clock whose rate may differ from that of the JVM's timers. */
public final class ClockWait {
  private ClockWait() {}

  /** An interrupt is UNAVAILABLE. */
  public static void sleepUntil(LongSupplier clock, long nanos) {
    for (long nowNanos = clock.getAsLong(); nowNanos < nanos; nowNanos = clock.getAsLong()) {
      Deadline.after(Duration.ofNanos(nanos - nowNanos)).sleepUntilExpired();
    }
  }
}
