package dev.piton.consensus;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's handle on a Raft log, which {@code Replica.open} returns.
 *
 * <p>Thread-safe, and no method waits for the network. Futures fail with {@link
 * ConsensusException}. They may complete on the apply thread or on an I/O thread, so dependent
 * stages must not block.
 */
public interface ReplicatedLog extends AutoCloseable {
  /** The hard limit of one entry. Entries of about 1 MiB or less keep the commit latency low. */
  int MAX_ENTRY_BYTES = 8 << 20;

  /** The number that this release reports to its peers. Release 0.N.0 has the number N. */
  int CURRENT_RELEASE = 8;

  /**
   * Appends {@code data} if this replica is the leader of {@code expectedTerm}. Proposals are
   * pipelined, and are appended in the order of the calls. Beyond 64 MiB in flight, they are
   * rejected.
   *
   * <p>The future completes with the entry's index after a quorum has synced the entry and {@link
   * ReplicatedStateMachine#applyEntries} has returned for it on this replica. It has no timeout: a
   * leader without a quorum steps down, which fails it. After a failure, later proposals may still
   * commit, so an entry that depends on its predecessor must check that when it is applied.
   *
   * @param data owned by the log from now on; 1 to {@link #MAX_ENTRY_BYTES} bytes
   * @param attachment passed to this replica's state machine with the entry, and never replicated
   */
  CompletableFuture<Long> propose(long expectedTerm, byte[] data, @Nullable Object attachment);

  /**
   * Completes once this replica has applied every entry that was committed before the call, as
   * confirmed by a quorum round that started after the call. Works on followers too. Concurrent
   * calls share rounds. Fails within a few seconds without a leader or a quorum, and at once while
   * this replica is recovering; the caller owns retries.
   */
  CompletableFuture<Long> readIndex();

  /** Returns the node id of the leader as far as this replica knows. It is only a routing hint. */
  Optional<String> getLeaderId();

  /**
   * Returns how far the local wall clock is ahead of one that a majority of the voters agree with,
   * within {@link LogStatus#MAX_CLOCK_SKEW}. It is zero if the local clock is that close, and empty
   * if the voters that responded recently contain no such majority. Contacts no peer.
   */
  Optional<Duration> findClockSkew();

  /** Returns the local time, corrected by {@link #findClockSkew}. */
  default Optional<Instant> findMajorityTime() {
    return findClockSkew().map(skew -> Instant.now().minus(skew));
  }

  /**
   * Returns a time that is not too early: the majority's, or else the latest clock of a majority of
   * the voters, one of which is right.
   */
  default Optional<Instant> findLatestTime() {
    return findMajorityTime();
  }

  /**
   * Returns the voters that have not reported at least {@code release}, including those whose last
   * probe failed. Contacts no peer.
   */
  default List<String> listVotersBeforeRelease(int release) {
    return List.of();
  }

  /**
   * Returns whether this replica's state differs from a voter's at the same index, and no majority
   * is known to share it. Such a replica stores entries and votes, but rejects reads and proposals,
   * and starts no election. Contacts no peer.
   */
  default boolean isDiverged() {
    return false;
  }

  /**
   * Returns the last index that any voter had, if the recovery gate found a majority of them empty
   * or declared lost. Committed entries after it may be lost. Contacts no peer.
   */
  default OptionalLong findIndexBeforeLoss() {
    return OptionalLong.empty();
  }

  /** Returns the size of a snapshot that this replica needs and has no space for, or else 0. */
  default long getOversizedSnapshotBytes() {
    return 0;
  }

  /**
   * Returns whether saves of snapshots have failed for so long that the caller should propose no
   * more writes. Soon after that, a follower rejects entries.
   */
  default boolean isLogFull() {
    return false;
  }

  /**
   * Returns the first data entries after {@code afterIndex}, of about {@code maxBytes}; or nothing
   * if the log has dropped one of them. The list is empty until the local disk has the next.
   *
   * @param appliedIndex the last to return, which the state machine had applied before the call
   */
  default Optional<List<CommittedEntry>> readAppliedEntries(
      long afterIndex, long appliedIndex, int maxBytes) {
    return Optional.empty();
  }

  /** Makes later snapshots keep the last 128 MiB of the entries after {@code index} in the log. */
  default void retainEntriesAfter(long index) {}

  /** Saves a snapshot soon, if an entry has been applied since the last. */
  default void requestSnapshot() {}

  /** Returns the replica's state, for metrics and operators. */
  LogStatus getStatus();

  /**
   * Hands leadership to {@code nodeId}, or to a follower with every committed entry if it is null.
   * Leader only. Completes once this replica follows the new leader. Fails with INVALID_REQUEST if
   * the target is unreachable, is behind, or does not take over.
   */
  CompletableFuture<Void> transferLeadership(@Nullable String nodeId);

  /** Returns the time in which a quorum responds to this replica; zero while that is unknown. */
  default Duration getQuorumRoundTrip() {
    return Duration.ZERO;
  }

  /**
   * Tells leaders whether to hand over to this replica, when their network is bad or they are not
   * preferred. It is {@link LeaderPreference#UNFIT} at the start.
   */
  default void setLeaderPreference(LeaderPreference preference) {}

  /**
   * Names the peers to which this node cannot connect outside the log's own transport. A leader
   * that a quorum names hands over. {@code source} must not block.
   */
  default void setUnreachablePeerSource(Supplier<Set<String>> source) {}

  /** Returns whether this follower hears the leader, but its own calls to it have long failed. */
  default boolean isLeaderUnreachable() {
    return false;
  }

  /**
   * Replaces the configured stores. New connections and the recovery gate use them; the voters do
   * not change.
   */
  void updateAddresses(List<Voter> addresses);

  /**
   * Replicates the log to {@code voter}, then commits it as a voter. Leader only; idempotent. The
   * caller first adds it to this replica's configuration, which a recovery relies on if the log is
   * lost.
   */
  CompletableFuture<Void> addVoter(Voter voter);

  /** Commits a configuration without {@code nodeId}. Leader only; idempotent. */
  CompletableFuture<Void> removeVoter(String nodeId);

  /** Fails pending futures and stops the replica. No state machine callback runs afterwards. */
  @Override
  void close();
}
