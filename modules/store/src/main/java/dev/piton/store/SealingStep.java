package dev.piton.store;

import dev.piton.api.Deadline;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One step of a pass of the {@link Sealer}. Its failure postpones no other. Not thread-safe. */
final class SealingStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealingStep.class);
  private static final Duration LOW_SPACE_RETRY_INTERVAL = Duration.ofSeconds(5);

  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  private final String name;
  private final Duration retryInterval;
  private final Runnable checkNotClosed;
  private boolean hasFailed;
  private Deadline nextAttempt = Deadline.after(Duration.ZERO);
  private Deadline nextLowSpaceAttempt = Deadline.after(Duration.ZERO);

  SealingStep(String name, Duration retryInterval, Runnable checkNotClosed) {
    this.name = name;
    this.retryInterval = retryInterval;
    this.checkNotClosed = checkNotClosed;
  }

  /** Returns false if {@code action} fails, or if it is skipped after a recent failure. */
  boolean tryAction(boolean isSpaceLow, Action action) {
    if (!(isSpaceLow ? nextLowSpaceAttempt : nextAttempt).isExpired()) {
      return false;
    }
    try {
      action.run();
      nextAttempt = Deadline.after(Duration.ZERO);
      hasFailed = false;
      return true;
    } catch (IOException | RuntimeException e) {
      checkNotClosed.run();
      hasFailed = true;
      LOGGER.warn("{} is postponed: {}", name, e.toString());
      nextAttempt = Deadline.after(retryInterval);
      nextLowSpaceAttempt = Deadline.after(LOW_SPACE_RETRY_INTERVAL);
      return false;
    }
  }

  /** Returns whether its last completed attempt failed. */
  boolean hasFailed() {
    return hasFailed;
  }
}
