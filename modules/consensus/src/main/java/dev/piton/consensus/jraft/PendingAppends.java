package dev.piton.consensus.jraft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The appends and snapshots that this follower has received, and not answered. Thread-safe. */
final class PendingAppends {
  /** Above a healthy disk's sync. */
  private static final long BUSY_NANOS = Duration.ofMillis(200).toNanos();

  private final Deque<Long> startNanos = new ArrayDeque<>();

  /** Returns the action that records the response. */
  synchronized Runnable recordRequest() {
    Long nowNanos = System.nanoTime();
    startNanos.addLast(nowNanos);
    return () -> recordResponse(nowNanos);
  }

  private synchronized void recordResponse(Long requestNanos) {
    startNanos.remove(requestNanos);
  }

  /** Returns whether this follower, and not its link, is what the leader waits for. */
  synchronized boolean isBusy() {
    return !startNanos.isEmpty() && System.nanoTime() - startNanos.getFirst() > BUSY_NANOS;
  }
}
