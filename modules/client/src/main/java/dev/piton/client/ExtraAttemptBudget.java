package dev.piton.client;

import dev.piton.api.Deadline;
import java.time.Duration;

/**
 * Bounds hedges, and retries after an answer: beyond a first burst, to a tenth of the calls plus
 * one a second. The latter lets a client that makes few calls find a silent node. Thread-safe.
 */
final class ExtraAttemptBudget {
  static final int BURST_COUNT = 32;
  static final int CALLS_PER_ATTEMPT = 10;
  private static final Duration FREE_ATTEMPT_INTERVAL = Duration.ofSeconds(1);

  private int credits = BURST_COUNT * CALLS_PER_ATTEMPT;
  private Deadline nextFreeAttempt = Deadline.after(Duration.ZERO);

  synchronized void recordCall() {
    credits = Math.min(credits + 1, BURST_COUNT * CALLS_PER_ATTEMPT);
  }

  synchronized boolean tryAcquireAttempt() {
    if (credits >= CALLS_PER_ATTEMPT) {
      credits -= CALLS_PER_ATTEMPT;
      return true;
    }
    if (nextFreeAttempt.isExpired()) {
      nextFreeAttempt = Deadline.after(FREE_ATTEMPT_INTERVAL);
      return true;
    }
    return false;
  }
}
