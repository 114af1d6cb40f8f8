package dev.piton.io;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the failure of a background thread from going unnoticed. Failures go to the thread's
 * handler of uncaught exceptions, which on a node logs and counts each, and stops the node after an
 * {@link OutOfMemoryError}. A thread that cannot be started causes that error.
 */
public final class BackgroundThreads {
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(5);

  private BackgroundThreads() {}

  /**
   * Returns an unstarted daemon thread that runs {@code loop} again whenever it throws, until it
   * returns or the thread is interrupted.
   */
  public static Thread createLoop(String name, Runnable loop) {
    return Thread.ofPlatform().name(name).daemon().unstarted(() -> repeatUntilDone(loop));
  }

  /** As {@link #createLoop}, and starts the thread as {@link #startThread} does. */
  public static Thread startLoop(String name, Runnable loop) {
    return startThread(createLoop(name, loop));
  }

  /** Starts {@code thread}, or stops the node, for a caller that could lose or hide the error. */
  public static Thread startThread(Thread thread) {
    try {
      thread.start();
    } catch (OutOfMemoryError e) {
      reportFailure(e);
      throw e;
    }
    return thread;
  }

  /** Runs {@code task}, and reports its failure as one that the node survives. */
  public static boolean tryRun(Runnable task) {
    try {
      task.run();
      return true;
    } catch (RuntimeException | Error e) {
      if (!Thread.currentThread().isInterrupted()) {
        reportFailure(new IllegalStateException("a background task failed: " + e, e));
      }
      return false;
    }
  }

  /** Runs {@code loop} on this thread, as {@link #createLoop} describes. */
  public static void repeatUntilDone(Runnable loop) {
    long delayNanos = 0;
    while (true) {
      long startNanos = System.nanoTime();
      if (tryRun(loop)) {
        return;
      }
      boolean isRepeatedFailure = System.nanoTime() - startNanos < MAX_RESTART_DELAY.toNanos();
      delayNanos =
          Math.clamp(
              isRepeatedFailure ? 2 * delayNanos : 0,
              MIN_RESTART_DELAY.toNanos(),
              MAX_RESTART_DELAY.toNanos());
      LockSupport.parkNanos(delayNanos);
      if (Thread.currentThread().isInterrupted()) {
        return;
      }
    }
  }

  private static void reportFailure(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }
}
