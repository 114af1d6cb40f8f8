package dev.piton.api;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Waits for a clock whose rate may differ from that of the JVM's timers. */
public final class ClockWait {
  private ClockWait() {}

  /** Prototypes are selected by the presence of a file, so that they switch without a restart. */
  public static boolean isVariant(String name) {
    return Files.exists(Path.of(System.getProperty("java.io.tmpdir"), "piton-variant-" + name));
  }

  /** An interrupt is UNAVAILABLE. */
  public static void sleepUntil(LongSupplier clock, long nanos) {
    for (long nowNanos = clock.getAsLong(); nowNanos < nanos; nowNanos = clock.getAsLong()) {
      Deadline.after(Duration.ofNanos(nanos - nowNanos)).sleepUntilExpired();
    }
  }
}
