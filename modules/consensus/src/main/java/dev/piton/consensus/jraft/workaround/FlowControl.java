package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Delays a follower's acknowledgements while it has many committed entries to apply. A commit needs
 * a majority's acknowledgements, so the leader cannot outrun a majority's state machines, and one
 * slow follower delays nobody. Heartbeats are never delayed. Thread-safe.
 */
public final class FlowControl {
  private static final int MAX_UNAPPLIED_ENTRY_COUNT = 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Below the timeout of an append, after which the leader would send its entries again. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);

  private final NodeImpl node;

  public FlowControl(NodeImpl node) {
    this.node = node;
  }

  /** The leader's limit of appends in flight bounds the delayed responses. */
  public CompletableFuture<byte[]> delayResponse(
      AppendEntriesRequest request, CompletableFuture<byte[]> response) {
    long requiredIndex =
        Math.min(request.getCommittedIndex(), request.getPrevLogIndex())
            - MAX_UNAPPLIED_ENTRY_COUNT;
    if (request.getEntriesCount() == 0 || node.getLastAppliedLogIndex() >= requiredIndex) {
      return response;
    }
    return CompletableFuture.runAsync(() -> awaitApplied(requiredIndex), Thread::startVirtualThread)
        .thenCompose(_ -> response);
  }

  private void awaitApplied(long index) {
    long deadlineNanos = System.nanoTime() + MAX_DELAY.toNanos();
    while (node.getLastAppliedLogIndex() < index && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
