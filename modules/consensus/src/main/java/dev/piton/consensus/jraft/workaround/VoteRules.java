package dev.piton.consensus.jraft.workaround;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.StoredEntry;
import java.util.List;
import java.util.Set;

/** Corrects the conditions under which SOFAJRaft grants votes and pre-votes. */
public final class VoteRules {
  private VoteRules() {}

  public static LogPosition getCandidatePosition(RequestVoteRequest request) {
    return new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
  }

  /**
   * SOFAJRaft's own comparison ignores a snapshot that is stored but not yet loaded, which may be
   * what opened the recovery gate. Its leader would grant a pre-vote to a follower that returns
   * from a pause.
   */
  public static boolean mustDeny(
      RequestVoteRequest request, LogPosition snapshotPosition, boolean leader) {
    return !getCandidatePosition(request).isAtLeast(snapshotPosition)
        || (request.getPreVote() && leader);
  }

  /**
   * SOFAJRaft denies the pre-vote of a candidate outside {@code voters}, although a log more recent
   * than {@code lastPosition} may have added it. Such a request gets a voter's id, which has no
   * other effect on a follower's response.
   */
  public static RequestVoteRequest admitCandidate(
      RequestVoteRequest preVote, LogPosition lastPosition, Configuration voters) {
    return lastPosition.isAtLeast(getCandidatePosition(preVote))
        ? preVote
        : preVote.toBuilder().setServerId(voters.getPeers().getFirst().toString()).build();
  }

  /**
   * SOFAJRaft lets no node run whose log removes it. If no other voter stored that entry, they
   * still need its vote, so it accepts every log that has the preceding joint configuration. That
   * is committed, and makes the candidate ask a majority of the new voters.
   *
   * @param lastPosition read before {@code configurations}, so that later entries still count
   * @param configurations those in this node's log, oldest first
   */
  public static RequestVoteRequest waiveEntriesAfterRemoval(
      RequestVoteRequest request,
      String nodeId,
      LogPosition lastPosition,
      List<StoredEntry> configurations) {
    if (configurations.size() < 2) {
      return request;
    }
    StoredEntry joint = configurations.get(configurations.size() - 2);
    RaftConfiguration before = requireNonNull(joint.findMembership());
    RaftConfiguration after = requireNonNull(configurations.getLast().findMembership());
    LogPosition position = LogPosition.max(getCandidatePosition(request), lastPosition);
    return before.oldVoterIds().contains(nodeId)
            && !after.getAllVoterIds().contains(nodeId)
            && Set.copyOf(before.voterIds()).equals(after.getAllVoterIds())
            && getCandidatePosition(request).isAtLeast(joint.getPosition())
        ? request.toBuilder()
            .setLastLogTerm(position.term())
            .setLastLogIndex(position.index())
            .build()
        : request;
  }
}
