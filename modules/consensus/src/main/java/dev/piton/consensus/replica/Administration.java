package dev.piton.consensus.replica;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.Voter;
import dev.piton.consensus.storage.Membership;
import dev.piton.consensus.transport.AddressBook;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Leadership transfers and membership changes, one at a time, in the background. Thread-safe. */
final class Administration {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(5);

  /** How long a new voter may take to answer. Its catch-up has no timeout. */
  private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(10);

  private interface Operation {
    void run() throws IOException, InterruptedException;
  }

  private final RaftNode raftNode;
  private final AddressBook addressBook;
  private final Lifecycle lifecycle;
  private final AtomicBoolean busy = new AtomicBoolean();

  Administration(RaftNode raftNode, AddressBook addressBook, Lifecycle lifecycle) {
    this.raftNode = raftNode;
    this.addressBook = addressBook;
    this.lifecycle = lifecycle;
  }

  CompletableFuture<Void> transferLeadership(@Nullable String targetId) {
    return startOperation(() -> {
      if (raftNode.nodeId.equals(targetId)) {
        return;
      }
      PeerId target = targetId == null ? PeerId.ANY_PEER : Membership.toPeerId(targetId);
      Status status = raftNode.node.transferLeadershipTo(target);
      if (!status.isOk()) {
        Reason reason =
            switch (status.getRaftError()) {
              case EPERM -> Reason.NOT_LEADER;
              case EBUSY -> Reason.UNAVAILABLE;
              default -> Reason.INVALID_REQUEST;
            };
        throw new ConsensusException(
            reason, "cannot transfer to nodeId=" + targetId + ": " + status.getErrorMsg());
      }
      long startNanos = System.nanoTime();
      waitUntil(() ->
          hasSuccessor() || raftNode.node.isLeader() || hasElapsed(startNanos, TRANSFER_TIMEOUT));
      if (!hasSuccessor()) {
        throw new ConsensusException(
            Reason.OUTCOME_UNKNOWN, "the transfer to nodeId=" + targetId + " timed out");
      }
    });
  }

  private boolean hasSuccessor() {
    return raftNode.getLeaderId().filter(leaderId -> !leaderId.equals(raftNode.nodeId)).isPresent();
  }

  CompletableFuture<Void> addVoter(Voter voter) {
    return startOperation(() -> {
      boolean member = raftNode.listVoterIds().contains(voter.nodeId());
      if (!addressBook.putAddress(voter)) {
        throw new ConsensusException(
            Reason.INVALID_REQUEST, voter + " differs from that node's configured address");
      }
      PeerId peerId = Membership.toPeerId(voter.nodeId());
      changeMembership(member ? null : done -> raftNode.node.addPeer(peerId, done), voter);
    });
  }

  CompletableFuture<Void> removeVoter(String nodeId) {
    return startOperation(() -> {
      if (nodeId.equals(raftNode.nodeId)) {
        throw new ConsensusException(
            Reason.INVALID_REQUEST,
            "nodeId=" + nodeId + " is the leader; transfer leadership before removing it");
      }
      boolean member = raftNode.listVoterIds().contains(nodeId);
      PeerId peerId = Membership.toPeerId(nodeId);
      changeMembership(member ? done -> raftNode.node.removePeer(peerId, done) : null, nodeId);
    });
  }

  /**
   * @param change null to wait until the current configuration is committed
   */
  private void changeMembership(@Nullable Consumer<Closure> change, Object subject)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      var result = new CompletableFuture<Status>();
      if (change == null) {
        raftNode.node.changePeers(raftNode.node.getCurrentConf(), result::complete);
      } else {
        change.accept(result::complete);
      }
      waitUntil(result::isDone);
      Status status = result.join();
      if (status.isOk()) {
        return;
      }
      RaftError error = status.getRaftError();
      boolean nothingAppended = error == RaftError.ECATCHUP || error == RaftError.EBUSY;
      if (!nothingAppended || hasElapsed(startNanos, CONTACT_TIMEOUT)) {
        throw new ConsensusException(
            nothingAppended ? Reason.UNAVAILABLE : Reason.OUTCOME_UNKNOWN,
            "the membership change for " + subject + " failed: " + status.getErrorMsg());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos > duration.toNanos();
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      if (lifecycle.isStopped()) {
        throw new ConsensusException(Reason.OUTCOME_UNKNOWN, "the replica has stopped");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private CompletableFuture<Void> startOperation(Operation operation) {
    var result = new CompletableFuture<Void>();
    if (!raftNode.isLeader() || lifecycle.isStopped()) {
      result.completeExceptionally(
          new ConsensusException(
              Reason.NOT_LEADER, "nodeId=" + raftNode.nodeId + " is not the leader"));
    } else if (!busy.compareAndSet(false, true)) {
      result.completeExceptionally(
          new ConsensusException(
              Reason.UNAVAILABLE, "another membership change or transfer is in progress"));
    } else {
      Thread.ofVirtual().name("raft-administration").start(() -> runOperation(operation, result));
    }
    return result;
  }

  private void runOperation(Operation operation, CompletableFuture<Void> result) {
    try {
      try {
        operation.run();
      } finally {
        busy.set(false);
      }
      result.complete(null);
    } catch (ConsensusException e) {
      result.completeExceptionally(e);
    } catch (IOException | InterruptedException | RuntimeException e) {
      result.completeExceptionally(new ConsensusException(Reason.OUTCOME_UNKNOWN, e.toString()));
    }
  }
}
