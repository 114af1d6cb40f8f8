package dev.piton.mount;

import java.util.function.LongSupplier;

/**
 * Decides when a reader of the device yields to small jobs. It runs for a fifth of the time at
 * least, so that a steady stream of those cannot starve the mounts. Not thread-safe.
 */
final class ReaderPauses {
  /** About a millisecond of work. */
  private static final int REQUESTS_PER_STEP = 32;

  private static final int MAX_PAUSE_TO_RUN_RATIO = 4;

  private final Runnable pause;
  private final LongSupplier clock;
  private long requestCount;
  private long nextPauseNanos;

  ReaderPauses(Runnable pause, LongSupplier clock) {
    this.pause = pause;
    this.clock = clock;
    nextPauseNanos = clock.getAsLong();
  }

  /** Precedes each read. */
  void yieldIfDue() {
    if (++requestCount % REQUESTS_PER_STEP != 0) {
      return;
    }
    long startNanos = clock.getAsLong();
    if (startNanos - nextPauseNanos >= 0) {
      pause.run();
      long endNanos = clock.getAsLong();
      nextPauseNanos = endNanos + (endNanos - startNanos) / MAX_PAUSE_TO_RUN_RATIO;
    }
  }
}
