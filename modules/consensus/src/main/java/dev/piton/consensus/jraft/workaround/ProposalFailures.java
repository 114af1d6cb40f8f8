package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import dev.piton.consensus.ConsensusException.Reason;

/** SOFAJRaft reports EPERM both before an append and after one. Only its messages differ. */
public final class ProposalFailures {
  private ProposalFailures() {}

  /** Anything unrecognized is unknown, which is always safe. */
  public static Reason classifyFailure(Status status) {
    String message = String.valueOf(status.getErrorMsg());
    if (status.getRaftError() == RaftError.EBUSY) {
      return Reason.UNAVAILABLE;
    }
    return message.equals("Is not leader.") || message.startsWith("expected_term=")
        ? Reason.NOT_LEADER
        : Reason.OUTCOME_UNKNOWN;
  }
}
