package dev.piton.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of the log.
 *
 * @param awaitedPeerIds the voters whose answer the recovery gate still needs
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
    List<String> awaitedPeerIds) {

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
