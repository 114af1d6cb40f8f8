package dev.piton.systemtests.harness;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;

/** Polls for a condition. An exception counts as "not yet", and the last one is reported. */
public final class Polling {
  /** Generous, since a loaded 2-core machine runs a whole cluster. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  public static void waitUntil(String description, Callable<Boolean> condition) {
    waitUntil(description, DEFAULT_TIMEOUT, condition);
  }

  public static void waitUntil(String description, Duration timeout, Callable<Boolean> condition) {
    waitForValue(description, timeout, () -> Optional.of(condition.call()).filter(isMet -> isMet));
  }

  public static <T> T waitForValue(
      String description, Duration timeout, Callable<Optional<T>> query) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Exception lastFailure = null;
    do {
      try {
        Optional<T> value = query.call();
        if (value.isPresent()) {
          return value.get();
        }
      } catch (Exception e) {
        lastFailure = e;
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new AssertionError(
        "timeout=" + timeout + " expired while waiting for " + description, lastFailure);
  }
}
