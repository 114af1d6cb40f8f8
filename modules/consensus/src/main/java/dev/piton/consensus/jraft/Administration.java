package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.Voter;
import dev.piton.consensus.jraft.workaround.CatchUps;
import dev.piton.consensus.recovery.PeerState;
import dev.piton.consensus.transport.AddressBook;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one leadership transfer and one membership change at a time, in the background. A transfer
 * suspends a new voter's catch-up, which can take hours. Thread-safe.
 */
final class Administration {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_TRANSFER_ATTEMPT_COUNT = 2;

  /** How long the target of a transfer may take to respond with every committed entry. */
  private static final Duration SUCCESSOR_TIMEOUT = Duration.ofSeconds(2);

  /** How long a new voter may take to respond. Its catch-up has no timeout. */
  private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(10);

  /** How long failed probes of a new voter's release are repeated. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofMillis(500);

  private interface Operation {
    void run() throws IOException, InterruptedException;
  }

  private final RaftNode raftNode;
  private final AddressBook addressBook;
  private final Lifecycle lifecycle;
  private final Function<String, CompletableFuture<PeerState>> prober;
  private final AtomicBoolean changingMembership = new AtomicBoolean();
  private final AtomicBoolean transferring = new AtomicBoolean();
  private volatile Set<String> fitIds = Set.of();

  Administration(
      RaftNode raftNode,
      AddressBook addressBook,
      Lifecycle lifecycle,
      Function<String, CompletableFuture<PeerState>> prober) {
    this.prober = prober;
    this.raftNode = raftNode;
    this.addressBook = addressBook;
    this.lifecycle = lifecycle;
  }

  /** A transfer without a target prefers these, which would not hand leadership over again. */
  void setFitPeerIds(Set<String> peerIds) {
    fitIds = peerIds;
  }

  /** A transfer that a repetition would not complete either fails with INVALID_REQUEST. */
  CompletableFuture<Void> transferLeadership(@Nullable String targetId) {
    return startOperation(
        transferring,
        () -> {
          if (raftNode.nodeId.equals(targetId)) {
            return;
          }
          String successorId = selectSuccessor(targetId);
          long startNanos = System.nanoTime();
          long startTerm = raftNode.getTerm();
          int attemptCount = 0;
          // The successor loses its election if a store that starts meanwhile has fenced it.
          do {
            startTransfer(successorId);
            waitUntil(() ->
                hasSuccessor()
                    || raftNode.node.isLeader()
                    || hasElapsed(startNanos, TRANSFER_TIMEOUT));
          } while (++attemptCount < MAX_TRANSFER_ATTEMPT_COUNT
              && raftNode.node.isLeader()
              && isReachable(successorId));
          if (!hasSuccessor()
              || (targetId != null && !raftNode.getLeaderId().equals(Optional.of(targetId)))) {
            // A successor that lost an election can win the next.
            throw new ConsensusException(
                raftNode.getTerm() > startTerm ? Reason.UNAVAILABLE : Reason.INVALID_REQUEST,
                "nodeId=" + successorId + " did not take over leadership");
          }
        });
  }

  /**
   * Transfers over a bad network, on which a probe of the successor would prolong the outage.
   *
   * @param onProposalsStopped runs once the log has stopped growing
   */
  CompletableFuture<Void> transferWithoutProbe(String successorId, Runnable onProposalsStopped) {
    return startOperation(
        transferring,
        () -> {
          ScopedValue.where(
                  RaftNodeOptions.TRANSFER_TIMEOUT_MILLIS, (int) SUCCESSOR_TIMEOUT.toMillis())
              .call(() -> {
                startTransfer(successorId);
                return successorId;
              });
          Thread.sleep(POLL_INTERVAL); // The last entries are on another connection.
          onProposalsStopped.run();
          waitUntil(() -> raftNode.node.getNodeState() != State.STATE_TRANSFERRING);
          if (raftNode.isLeader()) {
            throw new ConsensusException(
                Reason.UNAVAILABLE, "nodeId=" + successorId + " did not take over leadership");
          }
        });
  }

  boolean isTransferring() {
    return transferring.get();
  }

  boolean isChangingMembership() {
    return changingMembership.get();
  }

  /** A transfer stops proposals, so it starts only for a voter that can take over at once. */
  private String selectSuccessor(@Nullable String targetId) throws InterruptedException {
    List<String> candidateIds =
        raftNode.listVoterIds().stream()
            .filter(id -> targetId == null ? !id.equals(raftNode.nodeId) : id.equals(targetId))
            .toList();
    if (candidateIds.isEmpty()) {
      throw new ConsensusException(
          Reason.INVALID_REQUEST,
          targetId == null ? "there is no other voter" : "nodeId=" + targetId + " is not a voter");
    }
    long commitIndex = raftNode.node.getLastCommittedIndex();
    long startNanos = System.nanoTime();
    Map<String, CompletableFuture<PeerState>> probes = new HashMap<>();
    while (!hasElapsed(startNanos, SUCCESSOR_TIMEOUT)) {
      boolean awaitsFitVoter =
          candidateIds.stream().anyMatch(fitIds::contains)
              && !hasElapsed(startNanos, SUCCESSOR_TIMEOUT.dividedBy(2));
      for (String candidateId : candidateIds) {
        CompletableFuture<PeerState> probe = probes.computeIfAbsent(candidateId, prober);
        if (probe.isDone() && (!awaitsFitVoter || fitIds.contains(candidateId))) {
          probes.remove(candidateId);
          if (!probe.isCompletedExceptionally()
              && probe.resultNow().recovered()
              && !probe.resultNow().passive()
              && probe.resultNow().lastPosition().index() >= commitIndex) {
            return candidateId;
          }
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new ConsensusException(
        Reason.INVALID_REQUEST,
        "cannot transfer leadership to nodeIds=%s: unreachable, or behind commitIndex=%d"
            .formatted(candidateIds, commitIndex));
  }

  /** Waits for a membership change that has appended its entry, which takes two commits. */
  private void startTransfer(String successorId) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      CatchUps.cancelCatchUp(raftNode.node);
      Status status = raftNode.node.transferLeadershipTo(PeerIds.toPeerId(successorId));
      if (status.isOk()) {
        return;
      }
      Reason reason =
          switch (status.getRaftError()) {
            case EPERM -> Reason.NOT_LEADER;
            case EBUSY -> Reason.UNAVAILABLE;
            default -> Reason.INVALID_REQUEST;
          };
      if (reason != Reason.UNAVAILABLE || hasElapsed(startNanos, SUCCESSOR_TIMEOUT)) {
        throw new ConsensusException(
            reason, "cannot transfer to nodeId=" + successorId + ": " + status.getErrorMsg());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean hasSuccessor() {
    return raftNode.getLeaderId().filter(leaderId -> !leaderId.equals(raftNode.nodeId)).isPresent();
  }

  CompletableFuture<Void> addVoter(Voter voter) {
    return startOperation(
        changingMembership,
        () -> {
          boolean member = raftNode.listVoterIds().contains(voter.nodeId());
          if (!addressBook.putAddress(voter)) {
            throw new ConsensusException(
                Reason.INVALID_REQUEST, voter + " differs from that node's configured address");
          }
          if (!member) {
            checkRelease(voter.nodeId());
          }
          PeerId peerId = PeerIds.toPeerId(voter.nodeId());
          changeMembership(
              member ? null : done -> raftNode.node.addPeer(peerId, done), voter.nodeId());
        });
  }

  /** A store that starts later than this check stops at the log instead, and fails its catch-up. */
  private void checkRelease(String nodeId) throws InterruptedException {
    int minRelease = raftNode.getMinPeerRelease();
    int release = probeRelease(nodeId).orElse(minRelease);
    if (release < minRelease) {
      throw new ConsensusException(
          Reason.INVALID_REQUEST,
          "nodeId=%s runs release 0.%d.0, but cluster_version=%d; upgrade it first"
              .formatted(nodeId, release, minRelease));
    }
  }

  /** A connection that failed just before the store started also fails the next calls. */
  private Optional<Integer> probeRelease(String nodeId) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Optional<Integer> release =
          prober
              .apply(nodeId)
              .thenApply(state -> Optional.of(state.release()))
              .exceptionally(_ -> Optional.empty())
              .join();
      if (release.isPresent() || hasElapsed(startNanos, RELEASE_TIMEOUT)) {
        return release;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  CompletableFuture<Void> removeVoter(String nodeId) {
    return startOperation(
        changingMembership,
        () -> {
          if (nodeId.equals(raftNode.nodeId)) {
            throw new ConsensusException(
                Reason.INVALID_REQUEST,
                "nodeId=" + nodeId + " is the leader; transfer leadership before removing it");
          }
          boolean member = raftNode.listVoterIds().contains(nodeId);
          PeerId peerId = PeerIds.toPeerId(nodeId);
          changeMembership(member ? done -> raftNode.node.removePeer(peerId, done) : null, nodeId);
        });
  }

  /**
   * @param change null to wait until the current configuration is committed
   */
  private void changeMembership(@Nullable Consumer<Closure> change, String nodeId)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    var syncedIndex = new AtomicLong();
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
      if (nothingAppended && transferring.get()) {
        waitUntil(() -> !transferring.get());
        startNanos = System.nanoTime();
      } else if (error == RaftError.ECATCHUP
          && hasElapsed(startNanos, CONTACT_TIMEOUT)
          && hasAdvanced(nodeId, syncedIndex)) {
        // SOFAJRaft ends a catch-up after one late heartbeat, which a saturated link causes.
        startNanos = System.nanoTime();
      } else if (!nothingAppended || hasElapsed(startNanos, CONTACT_TIMEOUT)) {
        if (error == RaftError.ECATCHUP && !isReachable(nodeId)) {
          throw new ConsensusException(
              Reason.INVALID_REQUEST, "nodeId=" + nodeId + " is unreachable; start it first");
        }
        throw new ConsensusException(
            nothingAppended ? Reason.UNAVAILABLE : Reason.OUTCOME_UNKNOWN,
            "the membership change for nodeId=" + nodeId + " failed: " + status.getErrorMsg());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns whether the log of {@code nodeId} has passed {@code syncedIndex}, and updates that. */
  private boolean hasAdvanced(String nodeId, AtomicLong syncedIndex) {
    long index =
        prober
            .apply(nodeId)
            .thenApply(state -> state.syncedPosition().index())
            .exceptionally(_ -> 0L)
            .join();
    return index > syncedIndex.getAndSet(index);
  }

  private boolean isReachable(String nodeId) {
    return prober.apply(nodeId).handle((_, error) -> error == null).join();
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

  private CompletableFuture<Void> startOperation(AtomicBoolean busy, Operation operation) {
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
      Thread.ofVirtual()
          .name("raft-administration")
          .start(() -> runOperation(busy, operation, result));
    }
    return result;
  }

  private void runOperation(
      AtomicBoolean busy, Operation operation, CompletableFuture<Void> result) {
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
