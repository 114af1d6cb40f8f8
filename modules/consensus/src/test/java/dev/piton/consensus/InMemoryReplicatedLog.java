package dev.piton.consensus;

import dev.piton.consensus.ConsensusException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A single-voter log that stores nothing, for unit tests of state machines. Thread-safe. */
public final class InMemoryReplicatedLog implements ReplicatedLog {
  private final String nodeId;
  private final ReplicatedStateMachine machine;
  private final ExecutorService applyThread = Executors.newSingleThreadExecutor();
  private volatile long appliedIndex;
  private long term;
  private boolean leader;
  private boolean closed;

  /** Starts as the leader of term 1. */
  public InMemoryReplicatedLog(String nodeId, ReplicatedStateMachine machine) {
    this.nodeId = nodeId;
    this.machine = machine;
    this.appliedIndex = machine.getAppliedIndex();
    startLeadership();
  }

  /** Starts the next term as its leader. */
  public synchronized void startLeadership() {
    stopLeadership();
    leader = true;
    long newTerm = ++term;
    applyThread.execute(() -> machine.onLeaderStart(newTerm));
  }

  /** Steps down. Proposals that were already accepted still commit. */
  public synchronized void stopLeadership() {
    if (leader) {
      leader = false;
      applyThread.execute(machine::onLeaderStop);
    }
  }

  @Override
  public synchronized CompletableFuture<Long> propose(
      long expectedTerm, byte[] data, @Nullable Object attachment) {
    if (data.length == 0 || data.length > MAX_ENTRY_BYTES) {
      return createFailure(Reason.INVALID_REQUEST, "sizeBytes=" + data.length);
    }
    if (!leader || expectedTerm != term) {
      return createFailure(Reason.NOT_LEADER, "not the leader of expectedTerm=" + expectedTerm);
    }
    return CompletableFuture.supplyAsync(() -> applyEntry(data, attachment), applyThread);
  }

  private long applyEntry(byte[] data, @Nullable Object attachment) {
    long index = appliedIndex + 1;
    try {
      machine.applyEntries(List.of(new CommittedEntry(index, data, attachment)));
    } catch (IOException | RuntimeException e) {
      machine.onFatalError(e);
      throw new ConsensusException(Reason.OUTCOME_UNKNOWN, "index=" + index + " failed: " + e);
    }
    appliedIndex = index;
    return index;
  }

  @Override
  public synchronized CompletableFuture<Long> readIndex() {
    return leader
        ? CompletableFuture.completedFuture(appliedIndex)
        : createFailure(Reason.UNAVAILABLE, "no leader");
  }

  @Override
  public synchronized Optional<String> getLeaderId() {
    return leader ? Optional.of(nodeId) : Optional.empty();
  }

  @Override
  public synchronized LogStatus getStatus() {
    LogStatus.Role role =
        closed ? LogStatus.Role.STOPPED : leader ? LogStatus.Role.LEADER : LogStatus.Role.FOLLOWER;
    long index = appliedIndex;
    List<Voter> voters = List.of(new Voter(nodeId, "127.0.0.1", 1));
    return new LogStatus(
        role,
        term,
        getLeaderId().orElse(null),
        index,
        index,
        index,
        0,
        voters,
        List.of(),
        0L,
        0,
        0,
        true,
        null,
        List.of(),
        false);
  }

  @Override
  public Optional<Duration> findClockSkew() {
    return Optional.of(Duration.ZERO);
  }

  @Override
  public CompletableFuture<Void> transferLeadership(@Nullable String targetId) {
    return createFailure(Reason.INVALID_REQUEST, "the in-memory log has one voter");
  }

  @Override
  public void updateAddresses(List<Voter> addresses) {}

  @Override
  public CompletableFuture<Void> addVoter(Voter voter) {
    return createFailure(Reason.INVALID_REQUEST, "the in-memory log has one voter");
  }

  @Override
  public CompletableFuture<Void> removeVoter(String voterId) {
    return createFailure(Reason.INVALID_REQUEST, "the in-memory log has one voter");
  }

  @Override
  public void close() {
    synchronized (this) {
      stopLeadership();
      closed = true;
    }
    applyThread.close();
  }

  private static <T> CompletableFuture<T> createFailure(Reason reason, String message) {
    return CompletableFuture.failedFuture(new ConsensusException(reason, message));
  }
}
