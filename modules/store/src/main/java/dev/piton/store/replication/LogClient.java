package dev.piton.store.replication;

import dev.piton.api.Caller;
import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.HistoryId;
import dev.piton.api.Policy;
import dev.piton.api.Tip;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.entry.BeginHistoryCommand;
import dev.piton.store.entry.ClusterVersionCommand;
import dev.piton.store.entry.CollectCommand;
import dev.piton.store.entry.EntryTypes;
import dev.piton.store.entry.Outcome;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.StateSummary;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store's use of its log: proposals, and reads confirmed by a quorum. Thread-safe. */
public final class LogClient {
  /** Covers an election, and leaves the caller time to try another store. */
  public static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

  public static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

  /** A leader without a quorum steps down much sooner, so this only bounds a stalled disk. */
  public static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(8);

  /** Well below an election, whose end it may leave unnoticed for this long. */
  private static final Duration MAX_UNCHECKED_WAIT = Duration.ofMillis(160);

  private static final Logger LOG = LoggerFactory.getLogger(LogClient.class);

  private final String nodeId;
  private final ReplicatedLog log;
  private final StoreStateMachine machine;
  private final VersionRules versions;
  private final ProposalQueue proposals = new ProposalQueue();
  private final PolicyFence fence;

  public LogClient(String nodeId, ReplicatedLog log, StoreStateMachine machine) {
    this.nodeId = nodeId;
    this.log = log;
    this.machine = machine;
    this.versions = new VersionRules(log, machine);
    this.fence = new PolicyFence(machine.getPolicies());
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
    return machine.getSummary().collectionCount();
  }

  public HistoryId getHistoryId() {
    return machine.getHistoryId();
  }

  /** Returns this replica's {@link ClusterVersion}, which may be stale. It never blocks. */
  public int getClusterVersion() {
    return versions.getClusterVersion();
  }

  /**
   * Throws UNAVAILABLE, with the stores to upgrade, unless the cluster has reached {@code version}.
   *
   * @param operation what needs it, as the subject of the message, such as "a squash"
   */
  public void requireClusterVersion(int version, String operation) {
    if (getClusterVersion() >= version) {
      return;
    }
    raiseClusterVersion();
    awaitReadIndex();
    if (getClusterVersion() < version) {
      throw versions.createRefusal(version, operation);
    }
  }

  private void raiseClusterVersion() {
    if (isLeader() && versions.canRaiseVersion()) {
      CompletableFuture<Outcome> outcome =
          appendEntry(getLeaderTerm(), new ClusterVersionCommand(ClusterVersion.CURRENT), null);
      if (Deadline.after(COMMIT_TIMEOUT).awaitCompletion(outcome)
          && outcome.join() == Outcome.APPLIED) {
        LOG.info("every store is upgraded, so cluster_version={}", ClusterVersion.CURRENT);
      }
    }
  }

  /**
   * Proposes {@code entry} with the {@code trees} that it derives. The future never fails. An entry
   * is REJECTED while the cluster version is too low for its type, so its writer calls {@link
   * #requireClusterVersion} first.
   */
  public CompletableFuture<Outcome> proposeEntry(StoreCommand entry, @Nullable DerivedTrees trees) {
    return proposeEntry(getLeaderTerm(), entry, trees);
  }

  public OptionalLong getLeaderTerm() {
    return machine.getLeaderTerm();
  }

  public PolicyFence getFence() {
    return fence;
  }

  /**
   * Rejects the entry unless this store still leads {@code term}, or if the token of {@link
   * Caller#CURRENT} is no longer valid.
   */
  public CompletableFuture<Outcome> proposeEntry(
      OptionalLong term, StoreCommand entry, @Nullable DerivedTrees trees) {
    Caller caller = Caller.CURRENT.orElse(Caller.SELF);
    return proposeEntry(term, entry, trees, policy -> fence.permitsWriter(caller, policy));
  }

  /** {@code isPermitted} gets the policy that precedes the entry in the log, or a later one. */
  public CompletableFuture<Outcome> proposeEntry(
      OptionalLong term,
      StoreCommand entry,
      @Nullable DerivedTrees trees,
      Predicate<Policy> isPermitted) {
    if (EntryTypes.getMinClusterVersion(entry) > getClusterVersion()) {
      return CompletableFuture.completedFuture(Outcome.REJECTED);
    }
    if (machine.getHistoryId().isNone()) {
      var _ = appendEntry(term, createHistoryEntry(), null);
    }
    return fence.appendIfPermitted(isPermitted, () -> appendEntry(term, entry, trees));
  }

  private StoreCommand createHistoryEntry() {
    OptionalLong restoredIndex = machine.getSummary().restoredIndex();
    return new BeginHistoryCommand(
        restoredIndex.orElse(0),
        HistoryId.create(restoredIndex.isEmpty() ? 0 : readTime().toInstant().toEpochMilli()),
        getClusterVersion());
  }

  /** Returns whether this store was restored, and a leader has yet to commit the history's id. */
  public boolean isHistoryIdPending() {
    StateSummary summary = machine.getSummary();
    return summary.restoredIndex().isPresent() && summary.historyId().isNone();
  }

  /**
   * Returns once the history has an id and this release's cluster version. A leader commits both. A
   * restored cluster cannot wait for its first write, because its epoch derives from that id.
   */
  public void awaitHistoryAndVersion() throws InterruptedException {
    while (machine.getHistoryId().isNone() || getClusterVersion() < ClusterVersion.CURRENT) {
      if (isLeader() && isHistoryIdPending()) {
        appendEntry(getLeaderTerm(), createHistoryEntry(), null).join();
      }
      raiseClusterVersion();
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
    if (entry instanceof CollectCommand) {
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
    awaitReadIndex(Deadline.after(Duration.ZERO));
  }

  /**
   * As {@link #awaitReadIndex()}, for a write. While this store leads, no other one could serve it,
   * so it waits until {@code writeDeadline} too.
   */
  public void awaitReadIndex(Deadline writeDeadline) {
    Deadline deadline = Deadline.after(LEADER_TIMEOUT);
    while (true) {
      Optional<String> leaderId = log.getLeaderId();
      CompletableFuture<Long> readIndex = log.readIndex();
      boolean isDone = awaitUnderLeader(readIndex, leaderId, deadline);
      while (!isDone && deadline.isExpired() && !writeDeadline.isExpired() && isLeader()) {
        isDone = Deadline.after(RETRY_INTERVAL).awaitCompletion(readIndex);
      }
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
  public boolean isParticipating() {
    LogStatus.Role role = log.getStatus().role();
    return role != LogStatus.Role.RECOVERING && role != LogStatus.Role.STOPPED;
  }

  /**
   * Returns whether {@code future} completed before {@code deadline} and before another leader
   * replaced {@code leaderId}. A paused leader never responds, so the election ends the wait.
   */
  public boolean awaitUnderLeader(Future<?> future, Optional<String> leaderId, Deadline deadline) {
    // Each check wakes two threads, so the first follows the time that a response should take.
    long expectedNanos = Math.min(2 * getQuorumRoundTrip().toNanos(), MAX_UNCHECKED_WAIT.toNanos());
    for (Duration interval = RETRY_INTERVAL.plusNanos(expectedNanos);
        !Deadline.after(interval).awaitCompletion(future);
        interval = RETRY_INTERVAL) {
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

  public Duration getQuorumRoundTrip() {
    return log.getQuorumRoundTrip();
  }
}
