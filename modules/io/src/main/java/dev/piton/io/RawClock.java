package dev.piton.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux's {@code CLOCK_MONOTONIC_RAW}. Unlike {@link System#nanoTime}, which a time daemon slews by
 * several percent, it keeps the rate of the hardware.
 */
public final class RawClock {
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  private RawClock() {}

  public static long readNanos() {
    return readClock(CLOCK_MONOTONIC_RAW);
  }

  /** Reads {@code CLOCK_BOOTTIME} instead, which is slewed, never stepped, and counts a suspend. */
  public static long readBootNanos() {
    return readClock(CLOCK_BOOTTIME);
  }

  private static long readClock(int clockId) {
    long[] timespec = new long[2];
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(clockId, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime failed for clockId=" + clockId);
    }
    return timespec[0] * 1_000_000_000 + timespec[1];
  }
}
