package dev.piton.cli.framework;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Redraws one status line on a terminal, and prints nothing elsewhere or for short work. Closing
 * erases the line. Thread-safe.
 */
public final class ProgressReporter implements AutoCloseable {
  private static final long INITIAL_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long REDRAW_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final String ERASE_LINE = "\r\033[K";

  private final Output output;
  private final LongSupplier nanoClock;
  private long nextDrawNanos;
  private boolean isDrawn;

  ProgressReporter(Output output, LongSupplier nanoClock) {
    this.output = output;
    this.nanoClock = nanoClock;
    this.nextDrawNanos = nanoClock.getAsLong() + INITIAL_DELAY_NANOS;
  }

  /** Calls {@code statusLine} only when a redraw is due, so this is cheap to call for each item. */
  public void updateStatus(Supplier<String> statusLine) {
    if (!output.isTerminal()) {
      return;
    }
    synchronized (this) {
      long nowNanos = nanoClock.getAsLong();
      if (nowNanos - nextDrawNanos >= 0) {
        nextDrawNanos = nowNanos + REDRAW_INTERVAL_NANOS;
        isDrawn = true;
        output.print(ERASE_LINE + TerminalText.escapeLine(statusLine.get()));
        output.flush();
      }
    }
  }

  @Override
  public synchronized void close() {
    if (isDrawn) {
      isDrawn = false;
      output.print(ERASE_LINE);
      output.flush();
    }
  }
}
