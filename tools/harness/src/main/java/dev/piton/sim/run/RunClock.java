package dev.piton.sim.run;

import java.time.Duration;
import java.time.Instant;

/** Microseconds since the Unix epoch that never jump: the wall clock is read only once. */
public final class RunClock {
  @SuppressWarnings("TimeInStaticInitializer") // Any instant serves as the origin.
  private static final long ORIGIN_MICROS = toMicros(Instant.now());

  private static final long ORIGIN_NANOS = System.nanoTime();

  private RunClock() {}

  public static long readMicros() {
    return convertNanoTime(System.nanoTime());
  }

  /** Converts a value of {@link System#nanoTime}, which is Linux's CLOCK_MONOTONIC. */
  static long convertNanoTime(long nanos) {
    return ORIGIN_MICROS + (nanos - ORIGIN_NANOS) / 1000;
  }

  public static long toMicros(Instant instant) {
    return instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1000;
  }

  public static void sleepUntil(long atMicros) throws InterruptedException {
    for (long rest = atMicros - readMicros(); rest > 0; rest = atMicros - readMicros()) {
      Thread.sleep(Duration.ofNanos(rest * 1000));
    }
  }
}
