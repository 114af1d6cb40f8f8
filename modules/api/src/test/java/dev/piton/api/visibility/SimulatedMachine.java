package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;

import java.util.List;

/** A machine's clock and scheduler. Its tasks wait during a pause and end with a restart. */
final class SimulatedMachine {
  private final EventLoop loop;
  private final int region;
  private final double clockRate;
  private long clockOffsetNanos;
  private long resumeNanos;
  private long reconnectNanos;
  private int restartCount;

  /** The clock's rate differs from the true one by up to {@code maxDrift}, and often by that. */
  SimulatedMachine(EventLoop loop, int region, double maxDrift) {
    this.loop = loop;
    this.region = region;
    clockRate = 1 + maxDrift * loop.drawElement(List.of(-1.0, -0.3, 0.0, 0.6, 1.0));
    resetClock();
  }

  int getRegion() {
    return region;
  }

  long readClock() {
    return clockOffsetNanos + (long) ((double) loop.getNowNanos() * clockRate);
  }

  int getRestartCount() {
    return restartCount;
  }

  void runAfter(long delayNanos, Runnable task) {
    int expectedRestartCount = restartCount;
    loop.scheduleTask(
        delayNanos,
        () -> {
          if (restartCount != expectedRestartCount) {
            return;
          }
          if (isPaused()) {
            // Threads resume in any order.
            runAfter(resumeNanos - loop.getNowNanos() + loop.drawUpTo(50_000), task);
          } else {
            task.run();
          }
        });
  }

  void runAtClock(long clockNanos, Runnable task) {
    if (readClock() >= clockNanos) {
      task.run();
    } else {
      long delayNanos = (long) ((double) (clockNanos - readClock()) / clockRate);
      runAfter(delayNanos + 1, () -> runAtClock(clockNanos, task));
    }
  }

  boolean isPaused() {
    return loop.getNowNanos() < resumeNanos;
  }

  void pauseFor(long durationNanos) {
    resumeNanos = Math.max(resumeNanos, loop.getNowNanos() + durationNanos);
  }

  /** Stops the clock too. No task reads it before the end, so it is set back at once. */
  void freezeFor(long durationNanos) {
    if (!isPaused()) {
      pauseFor(durationNanos);
      clockOffsetNanos -= (long) ((double) durationNanos * clockRate);
    }
  }

  boolean isConnected() {
    return loop.getNowNanos() >= reconnectNanos;
  }

  void disconnectFor(long durationNanos) {
    reconnectNanos = Math.max(reconnectNanos, loop.getNowNanos() + durationNanos);
  }

  void restartMachine() {
    restartCount++;
    resumeNanos = 0;
    resetClock();
  }

  /** Clocks are close enough that a time from the wrong one is plausible. */
  private void resetClock() {
    clockOffsetNanos = loop.drawUpTo(convertMillis(1000)) - convertMillis(500);
  }
}
