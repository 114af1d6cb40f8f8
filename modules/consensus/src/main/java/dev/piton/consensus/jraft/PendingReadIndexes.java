package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.quorum.CommitPoint;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** The read index requests that await their response. Thread-safe. */
final class PendingReadIndexes {
  private static final int MAX_PENDING_READS = 16_384;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final byte[] NO_CONTEXT = {};

  /** After this, a follower that may reach only the leader asks it to confirm the read. */
  private static final Duration OVERLAPPED_TIMEOUT = Duration.ofMillis(500);

  private record Confirmation(long index, Read read) {}

  private final Lifecycle lifecycle;
  private final RaftNode raftNode;
  private final VoterNetwork network;
  private final Set<Read> pending = ConcurrentHashMap.newKeySet();

  /** The overlapped reads whose index is not applied yet. Guarded by itself. */
  private final Queue<Confirmation> confirmations =
      new PriorityQueue<>(Comparator.comparingLong(Confirmation::index));

  PendingReadIndexes(Lifecycle lifecycle, RaftNode raftNode, VoterNetwork network) {
    this.lifecycle = lifecycle;
    this.raftNode = raftNode;
    this.network = network;
  }

  /** The gate must be open. */
  CompletableFuture<Long> startRead() {
    var read = new Read();
    pending.add(read);
    if (lifecycle.isStopped()) {
      read.fail("the replica has stopped");
    } else if (pending.size() > MAX_PENDING_READS) {
      read.fail("pending reads exceed maxCount=" + MAX_PENDING_READS);
    } else if (raftNode.isLeader()) {
      read.askLeader();
    } else {
      var _ =
          network
              .confirmCommitPoint()
              .thenAccept(point ->
                  point.ifPresentOrElse(confirmed -> awaitApply(confirmed, read), read::askLeader));
    }
    return read.result;
  }

  private void awaitApply(CommitPoint point, Read read) {
    read.needsLeader.set(false);
    network.applyCommitPoint(point);
    synchronized (confirmations) {
      confirmations.add(new Confirmation(point.index(), read));
    }
    completeAppliedReads();
  }

  void completeAppliedReads() {
    long appliedIndex = raftNode.getCommitState().getAppliedIndex();
    while (true) {
      Confirmation next;
      synchronized (confirmations) {
        next = confirmations.peek();
        if (next == null || next.index() > appliedIndex) {
          return;
        }
        confirmations.remove();
      }
      next.read().run(Status.OK(), next.index(), NO_CONTEXT);
    }
  }

  /** Lets callers retry at once, instead of waiting for a leader that is unresponsive. */
  void failPendingReads(String cause) {
    pending.forEach(read -> read.fail(cause));
  }

  /** Enforces the timeout. The owner calls it periodically. */
  void expireReads() {
    long now = System.nanoTime();
    for (Read read : pending) {
      if (now - read.startNanos > TIMEOUT.toNanos()) {
        read.fail("no response within timeout=" + TIMEOUT);
      } else if (now - read.startNanos > OVERLAPPED_TIMEOUT.toNanos()) {
        read.askLeader();
      }
    }
    synchronized (confirmations) {
      confirmations.removeIf(confirmation -> confirmation.read().result.isDone());
    }
    completeAppliedReads();
  }

  private final class Read extends ReadIndexClosure {
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Long> result = new CompletableFuture<>();

    private final AtomicBoolean needsLeader = new AtomicBoolean(true);

    Read() {
      super(-1); // SOFAJRaft's timeout would retain every read until it expires.
    }

    @Override
    public void run(Status status, long index, byte[] context) {
      if (!status.isOk()) {
        fail(status.toString());
      } else if (lifecycle.isStopped()) {
        // SOFAJRaft's applied index also covers a batch whose apply failed.
        fail("the replica has stopped");
      } else {
        pending.remove(this);
        result.complete(index);
      }
    }

    /** Starts Raft's own read index, at most once. Either kind may then complete the read. */
    void askLeader() {
      if (needsLeader.getAndSet(false)) {
        try {
          raftNode.node.readIndex(NO_CONTEXT, this);
        } catch (RuntimeException e) {
          fail(e.toString());
        }
      }
    }

    void fail(String cause) {
      pending.remove(this);
      result.completeExceptionally(
          new ConsensusException(Reason.UNAVAILABLE, "read index failed: " + cause));
    }
  }
}
