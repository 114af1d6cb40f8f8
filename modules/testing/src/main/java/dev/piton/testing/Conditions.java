package dev.piton.testing;

import dev.piton.api.Deadline;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polls for a condition in a test's own process. */
public final class Conditions {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration INTERVAL = Duration.ofMillis(1);

  private Conditions() {}

  public static void waitUntil(BooleanSupplier condition) {
    Deadline deadline = Deadline.after(TIMEOUT);
    while (!condition.getAsBoolean()) {
      if (deadline.isExpired()) {
        throw new AssertionError("timeout=" + TIMEOUT + " expired before the condition held");
      }
      Deadline.after(INTERVAL).sleepUntilExpired();
    }
  }
}
