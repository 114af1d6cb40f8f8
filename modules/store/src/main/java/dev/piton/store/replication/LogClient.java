package dev.piton.store.replication;

import dev.piton.api.Deadline;
import dev.piton.api.HistoryId;
import dev.piton.api.Tip;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.storage.DerivedTrees;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store's use of its log: proposals, and reads confirmed by a quorum. Thread-safe. */
public final class LogClient {
  /** Covers an election, and leaves the caller time to try another store. */
  public static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

  public static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

  /** A leader without a quorum steps down much sooner, so this only bounds a stalled disk. */
  public static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(8);

  private static final int HISTORY_ID_RELEASE = 4;
  private static final int CHANGE_RULES_RELEASE = 3;

  /** What became of a proposal. */
  public enum Outcome {
    /** Durable on a quorum and applied on this replica. */
    APPLIED,
    /** Never appended, or applied without effect because of an entry that preceded it. */
    REJECTED,
    /** It may have taken effect, or may still do so. */
    UNKNOWN
  }

  private final String nodeId;
  private final ReplicatedLog log;
  private final StoreStateMachine machine;
  private final ProposalQueue proposals = new ProposalQueue();

  public LogClient(String nodeId, ReplicatedLog log, StoreStateMachine machine) {
    this.nodeId = nodeId;
    this.log = log;
    this.machine = machine;
  }

  /** A state machine that is stalled in an apply learns of a successor later than the log does. */
  public boolean isLeader() {
    return machine.getLeaderTerm().isPresent() && log.getLeaderId().orElse(nodeId).equals(nodeId);
  }

  public Optional<String> getLeaderId() {
    return log.getLeaderId();
  }

  /** Returns the time that a majority of the stores agree on, if there is one. */
  public Optional<Instant> findMajorityTime() {
    return log.findMajorityTime();
  }

  /** Returns the time for a write: the majority's, or else the local clock's. */
  public OffsetDateTime readTime() {
    return findMajorityTime().orElseGet(Instant::now).atOffset(ZoneOffset.UTC);
  }

  /** Returns the time for an upload. One that is too early would get it collected too soon. */
  public Instant readUploadTime() {
    Deadline deadline = Deadline.after(LEADER_TIMEOUT);
    Optional<Instant> time = log.findLatestTime();
    while (time.isEmpty() && !deadline.isExpired()) {
      Deadline.after(RETRY_INTERVAL).sleepUntilExpired();
      time = log.findLatestTime();
    }
    return time.orElseThrow(
        () -> PitonException.unavailable("no majority of the stores has reported its clock"));
  }

  /** Stops the node, whose write path cannot continue. */
  public void reportFatalError(Throwable cause) {
    machine.onFatalError(cause);
  }

  /** Returns the applied tip, which may be stale. */
  public Tip getTip() {
    return machine.getTips().getTip();
  }

  /** A write reads this before it looks up any upload, and states it in its entry. */
  public long getCollectionCount() {
    return machine.getCollectionCount();
  }

  /**
   * Returns the voters that would stop at an entry of the draft index. Once the log has a draft
   * update, they stop there anyway, and none is returned.
   */
  public List<String> listOutdatedVoters() {
    List<String> voterIds = log.listOutdatedVoters();
    return voterIds.isEmpty() || machine.hasDraftUpdates() ? List.of() : voterIds;
  }

  /**
   * Returns whether every voter knows the entry types that have {@link
   * StoreCommand#usesChangeRules}. The state vouches for a voter that has not responded, but not
   * for one that reports an earlier release, which can have restored that state from a backup.
   */
  public boolean canUseChangeRules() {
    if (!machine.getHistoryId().isNone() && !machine.getHistoryId().equals(HistoryId.LEGACY)) {
      return true; // Earlier releases cannot open a database that has an id.
    }
    List<String> ignoredIds = machine.hasChangeRules() ? listSilentVoters() : List.of();
    return ignoredIds.containsAll(log.listVotersBeforeRelease(CHANGE_RULES_RELEASE));
  }

  /** Returns whether the state shows that every voter has been upgraded to those entry types. */
  public boolean hasChangeRules() {
    return machine.hasChangeRules();
  }

  private List<String> listSilentVoters() {
    return log.listVotersBeforeRelease(1);
  }

  public HistoryId getHistoryId() {
    return machine.getHistoryId();
  }

  /** Throws UNAVAILABLE while there are {@link #listOutdatedVoters outdated voters}. */
  public void checkVotersUpgraded() {
    List<String> voterIds = listOutdatedVoters();
    if (!voterIds.isEmpty()) {
      throw PitonException.unavailable(
          "stores=" + voterIds + " must be upgraded before a draft is rebased or abandoned");
    }
  }

  /** Proposes {@code entry} with the {@code trees} that it derives. The future never fails. */
  public CompletableFuture<Outcome> proposeEntry(StoreCommand entry, @Nullable DerivedTrees trees) {
    return proposeEntry(getLeaderTerm(), entry, trees);
  }

  public OptionalLong getLeaderTerm() {
    return machine.getLeaderTerm();
  }

  /** Rejects the entry unless this store still leads {@code term}. */
  public CompletableFuture<Outcome> proposeEntry(
      OptionalLong term, StoreCommand entry, @Nullable DerivedTrees trees) {
    if (canBeginHistory()) {
      var _ = appendEntry(term, createHistoryEntry(), null);
    }
    return appendEntry(term, entry, trees);
  }

  private boolean canBeginHistory() {
    if (!machine.getHistoryId().isNone()) {
      return false;
    }
    // After a restore, the gate has awaited every voter that is not declared lost.
    List<String> ignoredIds =
        machine.getRestoredIndex().isPresent() ? listSilentVoters() : List.of();
    return ignoredIds.containsAll(log.listVotersBeforeRelease(HISTORY_ID_RELEASE));
  }

  private StoreCommand createHistoryEntry() {
    OptionalLong restoredIndex = machine.getRestoredIndex();
    return new StoreCommand.BeginHistory(
        restoredIndex.orElse(0),
        HistoryId.create(restoredIndex.isEmpty() ? 0 : readTime().toInstant().toEpochMilli()));
  }

  /** Returns whether this store was restored, and a leader has yet to commit the history's id. */
  public boolean isHistoryIdPending() {
    return machine.getRestoredIndex().isPresent() && canBeginHistory();
  }

  /**
   * Returns once the history has an id. A restored cluster cannot wait for its first write, because
   * its epoch derives from that id.
   */
  public void awaitHistoryId() throws InterruptedException {
    while (machine.getHistoryId().isNone()) {
      if (isLeader() && isHistoryIdPending()) {
        appendEntry(getLeaderTerm(), createHistoryEntry(), null).join();
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  private CompletableFuture<Outcome> appendEntry(
      OptionalLong term, StoreCommand entry, @Nullable DerivedTrees trees) {
    if (term.isEmpty()) {
      return CompletableFuture.completedFuture(Outcome.REJECTED);
    }
    Proposal proposal = new Proposal(entry, trees);
    byte[] data = entry.encode();
    if (entry instanceof StoreCommand.Collect) {
      appendProposal(term.getAsLong(), data, proposal);
    } else {
      proposals.submitProposal(
          proposal.getOutcome(), () -> appendProposal(term.getAsLong(), data, proposal));
    }
    return proposal.getOutcome();
  }

  /** Delays every entry except a collection, for at most {@code timeout}. */
  public ProposalQueue.Hold holdProposals(Duration timeout) {
    return proposals.holdProposals(timeout);
  }

  private void appendProposal(long term, byte[] data, Proposal proposal) {
    var _ =
        log.propose(term, data, proposal)
            .whenComplete((_, error) -> {
              boolean isRejected =
                  error instanceof ConsensusException failure && !failure.isOutcomeUnknown();
              proposal.getOutcome().complete(isRejected ? Outcome.REJECTED : Outcome.UNKNOWN);
            });
  }

  /** Throws UNAVAILABLE unless {@code proposal} is applied in time. */
  public static void awaitApplied(CompletableFuture<Outcome> proposal, Duration timeout) {
    if (!Deadline.after(timeout).awaitCompletion(proposal) || proposal.join() != Outcome.APPLIED) {
      throw PitonException.unavailable("a quorum of stores did not confirm the write");
    }
  }

  /** Returns once everything that was committed before the call has been applied here. */
  public void awaitReadIndex() {
    Deadline deadline = Deadline.after(LEADER_TIMEOUT);
    while (true) {
      Optional<String> leaderId = log.getLeaderId();
      CompletableFuture<Long> readIndex = log.readIndex();
      boolean isDone = awaitUnderLeader(readIndex, leaderId, deadline);
      if (isDone && !readIndex.isCompletedExceptionally()) {
        return;
      }
      if (deadline.isExpired() || (isDone && !isParticipating())) {
        throw PitonException.unavailable(
            "no quorum of stores confirmed the read: "
                + (isDone ? readIndex.exceptionNow().getMessage() : "timeout=" + LEADER_TIMEOUT));
      }
      if (isDone) {
        Deadline.after(RETRY_INTERVAL).sleepUntilExpired();
      }
    }
  }

  /** Returns false while the replica recovers or after it stopped, when waiting would not help. */
  boolean isParticipating() {
    LogStatus.Role role = log.getStatus().role();
    return role != LogStatus.Role.RECOVERING && role != LogStatus.Role.STOPPED;
  }

  /**
   * Returns whether {@code future} completed before {@code deadline} and before another leader
   * replaced {@code leaderId}. A paused leader never responds, so the election ends the wait.
   */
  public boolean awaitUnderLeader(Future<?> future, Optional<String> leaderId, Deadline deadline) {
    while (!Deadline.after(RETRY_INTERVAL).awaitCompletion(future)) {
      Optional<String> currentId = log.getLeaderId();
      if (deadline.isExpired() || (currentId.isPresent() && !currentId.equals(leaderId))) {
        return false;
      }
    }
    return true;
  }

  /** Runs a local {@code read}, and repeats it after a read index if it throws NOT_FOUND. */
  public <T> T readConfirmingAbsence(Supplier<T> read) {
    try {
      return read.get();
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      awaitReadIndex();
      return read.get();
    }
  }
}
