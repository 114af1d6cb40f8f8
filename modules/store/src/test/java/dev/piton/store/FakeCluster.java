package dev.piton.store;

import static java.util.Objects.requireNonNull;

import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.Voter;
import dev.piton.merge.RebaseVerifier;
import dev.piton.store.archive.BucketOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Real stores on a scripted log. A test holds proposals in flight, changes the leader and isolates
 * replicas. Thread-safe: one lock orders every commit and callback.
 */
final class FakeCluster implements AutoCloseable {
  private record PendingEntry(
      byte[] data, @Nullable Object attachment, CompletableFuture<Long> commit) {}

  private final Path directory;
  private final long diskReserveBytes;
  private final List<Replica> replicas = new CopyOnWriteArrayList<>();
  private final List<byte[]> committedEntries = new ArrayList<>();
  private final List<PendingEntry> pendingEntries = new ArrayList<>();
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private volatile int leaderIndex;
  private volatile int lastVoterRelease = ReplicatedLog.CURRENT_RELEASE;
  volatile boolean isLogFull;

  /** How far every store finds its clock ahead of the majority's. */
  volatile Duration clockSkew = Duration.ZERO;

  /** Runs on the thread that reads the stores' time. */
  volatile Runnable clockListener = () -> {};

  /** Unless null, no majority of the clocks agrees, and this is the latest of them. */
  volatile @Nullable Instant latestTimeWithoutMajority;

  /** The entries that {@link ReplicatedLog#readAppliedEntries} no longer returns. */
  volatile long droppedEntryCount;

  private final @Nullable BucketOptions bucket;
  private long term = 1;
  private boolean isHoldingProposals;

  private volatile List<Voter> voters = List.of();

  FakeCluster(Path directory, int storeCount) throws IOException {
    this(directory, storeCount, 0);
  }

  FakeCluster(Path directory, int storeCount, long diskReserveBytes) throws IOException {
    this(directory, storeCount, diskReserveBytes, null);
  }

  FakeCluster(Path directory, int storeCount, long diskReserveBytes, @Nullable BucketOptions bucket)
      throws IOException {
    this(directory, storeCount, diskReserveBytes, bucket, 0);
  }

  /** The stores' directories have a state at {@code restoredIndex}. */
  FakeCluster(
      Path directory,
      int storeCount,
      long diskReserveBytes,
      @Nullable BucketOptions bucket,
      long restoredIndex)
      throws IOException {
    committedEntries.addAll(Collections.nCopies((int) restoredIndex, new byte[0]));
    droppedEntryCount = restoredIndex;
    this.bucket = bucket;
    this.directory = directory;
    this.diskReserveBytes = diskReserveBytes;
    for (int index = 0; index < storeCount; index++) {
      replicas.add(new Replica(index));
      startStore(index);
    }
  }

  Store getStore(int index) {
    return requireNonNull(replicas.get(index).store);
  }

  Store getLeader() {
    return getStore(leaderIndex);
  }

  ReplicatedStateMachine getMachine(int index) {
    return requireNonNull(replicas.get(index).machine);
  }

  Path getDataDirectory(int index) {
    return directory.resolve("store-" + index);
  }

  CompletableFuture<Throwable> getFatalError() {
    return fatalError;
  }

  void startStore(int index) throws IOException {
    Replica replica = replicas.get(index);
    replica.store =
        Store.open(
            new StoreOptions(
                getDataDirectory(index),
                Integer.toString(index),
                diskReserveBytes,
                fatalError::complete,
                bucket,
                RebaseVerifier::hasSameEdits),
            replica::attachMachine,
            id -> getStore(Integer.parseInt(id)));
  }

  void stopStore(int index) {
    getStore(index).close();
    replicas.get(index).store = null;
  }

  /** The replica applies entries only when it takes a read index. */
  synchronized void delayReplica(int index) {
    replicas.get(index).isLagging = true;
  }

  /** The release 0 means that the voter has not responded. */
  void setLastVoterRelease(int release) {
    lastVoterRelease = release;
  }

  /** Makes the stores name each other as voters, so that they compare their Git ids. */
  void reportVoters() {
    voters = replicas.stream().map(replica -> new Voter("" + replica.index, "host", 1)).toList();
  }

  synchronized void holdProposals() {
    isHoldingProposals = true;
  }

  synchronized int getPendingCount() {
    return pendingEntries.size();
  }

  synchronized byte[] getLastPendingEntry() {
    return pendingEntries.getLast().data();
  }

  synchronized List<byte[]> getCommittedEntries() {
    return List.copyOf(committedEntries);
  }

  Stream<CommittedEntry> streamEntriesAfter(long index) {
    List<byte[]> log = getCommittedEntries();
    return IntStream.range((int) index, log.size())
        .mapToObj(offset -> new CommittedEntry(offset + 1L, log.get(offset), null));
  }

  synchronized void releaseProposals() {
    isHoldingProposals = false;
    while (!pendingEntries.isEmpty()) {
      commitOldestProposal();
    }
  }

  synchronized CompletableFuture<Long> proposeEntry(byte[] data) {
    return replicas.get(leaderIndex).propose(term, data, null);
  }

  synchronized void commitOldestProposal() {
    if (!pendingEntries.isEmpty()) {
      PendingEntry entry = pendingEntries.removeFirst();
      committedEntries.add(entry.data());
      replicas.get(leaderIndex).applyCommitted(entry.attachment());
      applyEverywhere();
      entry.commit().complete((long) committedEntries.size());
    }
  }

  /** Elects a leader whose log has the first {@code survivingCount} entries in flight. */
  synchronized void changeLeader(int newLeaderIndex, int survivingCount) {
    getMachine(leaderIndex).onLeaderStop();
    pendingEntries.stream()
        .limit(survivingCount)
        .forEach(entry -> committedEntries.add(entry.data()));
    pendingEntries.forEach(entry ->
        entry
            .commit()
            .completeExceptionally(new ConsensusException(Reason.OUTCOME_UNKNOWN, "deposed")));
    pendingEntries.clear();
    startTerm(newLeaderIndex);
  }

  /** Cuts off the leader, which goes on believing that it leads. */
  synchronized void isolateLeader(int newLeaderIndex) {
    replicas.get(leaderIndex).isIsolated = true;
    startTerm(newLeaderIndex);
  }

  /** By itself, it leaves the state machine of the old leader uninformed, as in a stalled apply. */
  synchronized void startTerm(int newLeaderIndex) {
    isHoldingProposals = false;
    leaderIndex = newLeaderIndex;
    applyEverywhere();
    replicas.get(leaderIndex).applyCommitted(null);
    getMachine(leaderIndex).onLeaderStart(++term);
  }

  private void applyEverywhere() {
    replicas.stream()
        .filter(replica -> !replica.isLagging && !replica.isIsolated)
        .forEach(replica -> replica.applyCommitted(null));
  }

  @Override
  public void close() {
    replicas.stream()
        .filter(replica -> replica.store != null)
        .forEach(replica -> stopStore(replica.index));
  }

  static LogStatus createStatus(
      LogStatus.Role role, String leaderId, long snapshotIndex, List<Voter> voters) {
    return new LogStatus(
        role,
        0,
        leaderId,
        0,
        0,
        0,
        snapshotIndex,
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

  private static <T> CompletableFuture<T> createFailure(Reason reason) {
    return CompletableFuture.failedFuture(new ConsensusException(reason, reason.name()));
  }

  private final class Replica implements ReplicatedLog {
    private final int index;
    private volatile @Nullable Store store;
    private @Nullable ReplicatedStateMachine machine;
    private boolean isLagging;
    private volatile boolean isIsolated;

    Replica(int index) {
      this.index = index;
    }

    ReplicatedLog attachMachine(ReplicatedStateMachine newMachine) {
      synchronized (FakeCluster.this) {
        machine = newMachine;
        applyCommitted(null);
        if (index == leaderIndex) {
          newMachine.onLeaderStart(++term);
        }
        return this;
      }
    }

    void applyCommitted(@Nullable Object attachment) {
      try {
        if (machine != null && machine.getAppliedIndex() < committedEntries.size()) {
          int lastIndex = committedEntries.size();
          machine.applyEntries(
              IntStream.rangeClosed((int) machine.getAppliedIndex() + 1, lastIndex)
                  .mapToObj(entryIndex ->
                      new CommittedEntry(
                          entryIndex,
                          committedEntries.get(entryIndex - 1),
                          entryIndex == lastIndex ? attachment : null))
                  .toList());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public CompletableFuture<Long> propose(
        long expectedTerm, byte[] data, @Nullable Object attachment) {
      synchronized (FakeCluster.this) {
        if (isIsolated) {
          return createFailure(Reason.OUTCOME_UNKNOWN);
        }
        if (index != leaderIndex || expectedTerm != term) {
          return createFailure(Reason.NOT_LEADER);
        }
        PendingEntry entry = new PendingEntry(data, attachment, new CompletableFuture<>());
        pendingEntries.add(entry);
        if (!isHoldingProposals) {
          releaseProposals();
        }
        return entry.commit();
      }
    }

    @Override
    public CompletableFuture<Long> readIndex() {
      synchronized (FakeCluster.this) {
        if (isIsolated) {
          return createFailure(Reason.UNAVAILABLE);
        }
        applyCommitted(null);
        return CompletableFuture.completedFuture((long) committedEntries.size());
      }
    }

    @Override
    public Optional<String> getLeaderId() {
      return Optional.of(Integer.toString(isIsolated ? index : leaderIndex));
    }

    @Override
    public LogStatus getStatus() {
      LogStatus.Role role = index == leaderIndex ? LogStatus.Role.LEADER : LogStatus.Role.FOLLOWER;
      return createStatus(role, getLeaderId().orElseThrow(), 0, voters);
    }

    @Override
    public Optional<List<CommittedEntry>> readAppliedEntries(
        long afterIndex, long appliedIndex, int maxBytes) {
      return afterIndex < droppedEntryCount
          ? Optional.empty()
          : Optional.of(
              streamEntriesAfter(afterIndex)
                  .limit(Math.min(appliedIndex - afterIndex, 5))
                  .toList());
    }

    @Override
    public boolean isLogFull() {
      return isLogFull;
    }

    @Override
    public List<String> listVotersBeforeRelease(int release) {
      return lastVoterRelease < release ? List.of("2") : List.of();
    }

    @Override
    public Optional<Duration> findClockSkew() {
      clockListener.run();
      return latestTimeWithoutMajority == null ? Optional.of(clockSkew) : Optional.empty();
    }

    @Override
    public Optional<Instant> findLatestTime() {
      return findMajorityTime().or(() -> Optional.ofNullable(latestTimeWithoutMajority));
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String nodeId) {
      return createFailure(Reason.INVALID_REQUEST);
    }

    @Override
    public void updateAddresses(List<Voter> addresses) {}

    @Override
    public CompletableFuture<Void> addVoter(Voter voter) {
      return createFailure(Reason.INVALID_REQUEST);
    }

    @Override
    public CompletableFuture<Void> removeVoter(String nodeId) {
      return createFailure(Reason.INVALID_REQUEST);
    }

    @Override
    public void close() {
      synchronized (FakeCluster.this) {
        machine = null;
      }
    }
  }
}
