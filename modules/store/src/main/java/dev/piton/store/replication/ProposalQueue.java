package dev.piton.store.replication;

import dev.piton.api.Deadline;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes proposals to the log, or queues them in order during a {@link Hold}. No proposer blocks.
 * Their own limits bound the queue. Thread-safe.
 */
public final class ProposalQueue {
  private final Map<Long, CompletableFuture<?>> outcomesInFlight = new ConcurrentHashMap<>();
  private final Queue<Runnable> heldAppends = new ArrayDeque<>();
  private long proposalCount;
  private boolean isHeld;

  /** Ends at {@link #close} or at its timeout, whichever is first. */
  public final class Hold implements AutoCloseable {
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private final CompletableFuture<Void> drained =
        CompletableFuture.allOf(outcomesInFlight.values().toArray(CompletableFuture<?>[]::new));
    private final Deadline deadline;

    private Hold(Duration timeout) {
      deadline = Deadline.after(timeout);
      var _ =
          end.completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS)
              .thenRun(ProposalQueue.this::releaseProposals);
    }

    /** Returns whether every earlier proposal has ended, and later ones are still held. */
    public boolean awaitIdleLog() {
      return deadline.awaitCompletion(drained) && !end.isDone();
    }

    @Override
    public void close() {
      end.complete(true);
    }
  }

  /** Throws UNAVAILABLE until the previous hold has released its proposals. */
  synchronized Hold holdProposals(Duration timeout) {
    if (isHeld) {
      throw PitonException.unavailable("proposals are already held");
    }
    isHeld = true;
    return new Hold(timeout);
  }

  /**
   * Runs {@code append} now or after the hold. It must lead to the completion of {@code outcome}.
   */
  void submitProposal(CompletableFuture<?> outcome, Runnable append) {
    synchronized (this) {
      long proposalId = proposalCount++;
      outcomesInFlight.put(proposalId, outcome);
      var _ = outcome.whenComplete((_, _) -> outcomesInFlight.remove(proposalId));
      if (isHeld) {
        heldAppends.add(append);
        return;
      }
    }
    append.run();
  }

  private void releaseProposals() {
    for (Runnable append = pollAppend(); append != null; append = pollAppend()) {
      append.run();
    }
  }

  private synchronized @Nullable Runnable pollAppend() {
    isHeld = !heldAppends.isEmpty();
    return heldAppends.poll();
  }
}
