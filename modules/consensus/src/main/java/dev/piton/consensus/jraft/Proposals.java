package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.jraft.workaround.ProposalFailures;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The proposals that await their outcome, bounded by bytes. Thread-safe. */
final class Proposals {
  static final int MAX_PENDING_BYTES = 64 << 20;

  /** Charged to each proposal, so that tiny ones are bounded by count too. */
  private static final int OVERHEAD_BYTES = 4096;

  private final Lifecycle lifecycle;
  private final Set<Proposal> pending = ConcurrentHashMap.newKeySet();
  private final Semaphore availableBytes = new Semaphore(MAX_PENDING_BYTES);

  Proposals(Lifecycle lifecycle) {
    this.lifecycle = lifecycle;
  }

  CompletableFuture<Long> submitProposal(
      Node node, long expectedTerm, byte[] data, @Nullable Object attachment) {
    var proposal = new Proposal(expectedTerm, data.length + OVERHEAD_BYTES, attachment);
    if (data.length == 0 || data.length > ReplicatedLog.MAX_ENTRY_BYTES) {
      proposal.fail(
          Reason.INVALID_REQUEST,
          "sizeBytes=" + data.length + " is not between 1 and " + ReplicatedLog.MAX_ENTRY_BYTES);
    } else if (expectedTerm < 1) {
      proposal.fail(Reason.NOT_LEADER, "expectedTerm=" + expectedTerm + " has no leader");
    } else if (!availableBytes.tryAcquire(proposal.chargedBytes)) {
      proposal.fail(Reason.UNAVAILABLE, "pending proposals exceed maxBytes=" + MAX_PENDING_BYTES);
    } else {
      // Registered before the check, so that failPendingProposals cannot miss it.
      pending.add(proposal);
      if (lifecycle.isStopped()) {
        proposal.fail(Reason.UNAVAILABLE, "the replica has stopped");
      } else {
        try {
          node.apply(new Task(ByteBuffer.wrap(data), proposal, expectedTerm));
        } catch (RuntimeException e) {
          proposal.fail(Reason.OUTCOME_UNKNOWN, e.toString());
        }
      }
    }
    return proposal.result;
  }

  long getPendingBytes() {
    return MAX_PENDING_BYTES
        - availableBytes.availablePermits()
        - (long) OVERHEAD_BYTES * pending.size();
  }

  void failPendingProposals() {
    pending.forEach(proposal -> proposal.fail(Reason.OUTCOME_UNKNOWN, "the replica has stopped"));
  }

  /** SOFAJRaft runs the closure on failure only; {@link RaftStateMachine} reports success. */
  final class Proposal implements Closure {
    final long term;
    final @Nullable Object attachment;
    private final int chargedBytes;
    private final CompletableFuture<Long> result = new CompletableFuture<>();

    private Proposal(long term, int chargedBytes, @Nullable Object attachment) {
      this.term = term;
      this.chargedBytes = chargedBytes;
      this.attachment = attachment;
    }

    void succeed(long index) {
      release();
      result.complete(index);
    }

    @Override
    public void run(Status status) {
      fail(
          ProposalFailures.classifyFailure(status),
          "the proposal for term=" + term + " failed: " + status);
    }

    private void fail(Reason reason, String message) {
      release();
      result.completeExceptionally(new ConsensusException(reason, message));
    }

    private void release() {
      if (pending.remove(this)) {
        availableBytes.release(chargedBytes);
      }
    }
  }
}
