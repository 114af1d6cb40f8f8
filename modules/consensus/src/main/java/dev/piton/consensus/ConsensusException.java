package dev.piton.consensus;

/** The failure of a {@link ReplicatedLog} operation. */
public final class ConsensusException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the caller may conclude. Only {@link #OUTCOME_UNKNOWN} allows that the log changed. */
  public enum Reason {
    /** Nothing was appended: this replica does not lead the expected term. */
    NOT_LEADER,
    /** Nothing was appended: no leader or quorum, or the replica is recovering, busy or closed. */
    UNAVAILABLE,
    /** Nothing was appended: the request is invalid in the current configuration. */
    INVALID_REQUEST,
    /** The entry may have been appended, and may still commit. */
    OUTCOME_UNKNOWN
  }

  private final Reason reason;

  public ConsensusException(Reason reason, String message) {
    // Thousands of these cross threads during a failover, where a stack trace explains nothing.
    super(message, null, true, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns false if the operation definitely had no effect. */
  public boolean isOutcomeUnknown() {
    return reason == Reason.OUTCOME_UNKNOWN;
  }
}
