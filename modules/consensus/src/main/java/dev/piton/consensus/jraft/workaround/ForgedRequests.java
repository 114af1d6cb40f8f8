package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.entity.NodeId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;

/** Requests that SOFAJRaft handles, but has no call to send. */
public final class ForgedRequests {
  private ForgedRequests() {}

  /** Makes {@code node} persist {@code term} and a vote for itself, without being a candidate. */
  public static RequestVoteRequest createVoteForfeit(NodeId node, long term) {
    String peerId = node.getPeerId().getEndpoint().toString();
    return RequestVoteRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(peerId)
        .setPeerId(peerId)
        .setPreVote(false)
        .setTerm(term)
        .setLastLogTerm(Long.MAX_VALUE)
        .setLastLogIndex(Long.MAX_VALUE)
        .build();
  }

  /**
   * Makes {@code successor} start an election. SOFAJRaft rejects a regular transfer until {@code
   * leader} has applied its whole log.
   */
  public static TimeoutNowRequest createTimeoutNow(NodeId leader, PeerId successor, long term) {
    return TimeoutNowRequest.newBuilder()
        .setGroupId(leader.getGroupId())
        .setServerId(leader.getPeerId().getEndpoint().toString())
        .setPeerId(successor.toString())
        .setTerm(term)
        .build();
  }

  /** Tells {@code node} that the entry of {@code term} at {@code index} is committed. */
  public static AppendEntriesRequest createCommitNotice(
      NodeId node, PeerId leader, long term, long index) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(leader.toString())
        .setPeerId(node.getPeerId().getEndpoint().toString())
        .setTerm(term)
        .setPrevLogTerm(term)
        .setPrevLogIndex(index)
        .setCommittedIndex(index)
        .build();
  }
}
