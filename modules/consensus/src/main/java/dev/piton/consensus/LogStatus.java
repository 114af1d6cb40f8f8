package dev.piton.consensus;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of the log.
 *
 * @param awaitedPeerIds the stores whose response the recovery gate still needs
 * @param clockSkewMillis the result of {@link ReplicatedLog#findClockSkew}, or null if it is empty
 * @param lagMillis how long the oldest committed entry has waited for the local log write or apply
 * @param peakLagMillis the maximum of {@code lagMillis} over the last 10 s
 * @param hasCompleteState false if the replica started empty and has not yet caught up as a voter.
 *     It and the later fields are null in the status of a release before 0.3.0
 * @param snapshotError why the replica cannot save a snapshot, or refuses the leader's; or null
 * @param differingPeerIds the voters whose state differs from this replica's at the same index
 * @param diverged the result of {@link ReplicatedLog#isDiverged}
 */
public record LogStatus(
    Role role,
    long term,
    @Nullable String leaderId,
    long lastLogIndex,
    long commitIndex,
    long appliedIndex,
    long snapshotIndex,
    List<Voter> voters,
    List<String> awaitedPeerIds,
    @Nullable Long clockSkewMillis,
    long lagMillis,
    long peakLagMillis,
    @Nullable Boolean hasCompleteState,
    @Nullable String snapshotError,
    @Nullable List<String> differingPeerIds,
    @Nullable Boolean diverged) {
  /** Two clocks agree if they differ by at most this. */
  public static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(10);

  /** What the replica is doing. */
  public enum Role {
    /** The replica is probing its peers, or has not yet received and applied the log. */
    RECOVERING,
    FOLLOWER,
    CANDIDATE,
    LEADER,
    /** Closed, or stopped by a fatal error. */
    STOPPED
  }

  public LogStatus {
    voters = List.copyOf(voters);
    awaitedPeerIds = List.copyOf(awaitedPeerIds);
  }
}
