package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.storage.LogManager;
import dev.piton.consensus.quorum.CommitPoint;
import dev.piton.consensus.storage.RaftConfiguration;
import java.util.List;
import java.util.Optional;

/**
 * The commit index and the applied index of an initialized node. SOFAJRaft exports the commit index
 * only as far as its apply thread has come, which can be behind what a follower has applied.
 * Thread-safe.
 */
public final class CommitState {
  private final NodeImpl node;
  private final BallotBox ballotBox;
  private final LogManager logManager;
  private final FSMCaller applier;

  public CommitState(NodeImpl node) {
    this.node = node;
    ballotBox = (BallotBox) PrivateMembers.readField(node, "ballotBox");
    logManager = (LogManager) PrivateMembers.readField(node, "logManager");
    applier = (FSMCaller) PrivateMembers.readField(node, "fsmCaller");
  }

  /** Empty unless the node leads and has committed in its term. The caller holds its read lock. */
  public Optional<CommitPoint> readCommitPoint() {
    State state = node.getNodeState();
    long term = (Long) PrivateMembers.readField(node, "currTerm");
    long index = ballotBox.getLastCommittedIndex();
    if ((state != State.STATE_LEADER && state != State.STATE_TRANSFERRING)
        || logManager.getTerm(index) != term) {
      return Optional.empty();
    }
    var membership = (ConfigurationEntry) PrivateMembers.readField(node, "conf");
    return Optional.of(
        new CommitPoint(
            term,
            index,
            new RaftConfiguration(
                toNodeIds(membership.getConf().getPeers()),
                toNodeIds(membership.getOldConf().getPeers()))));
  }

  private static List<String> toNodeIds(List<PeerId> peerIds) {
    return peerIds.stream().map(PeerId::getIp).toList();
  }

  public long getCommitIndex() {
    return ballotBox.getLastCommittedIndex();
  }

  public long getAppliedIndex() {
    return applier.getLastAppliedIndex();
  }

  /** {@code listener} runs on the apply thread, but not after the load of a snapshot. */
  public void addApplyListener(Runnable listener) {
    applier.addLastAppliedLogIndexListener(_ -> listener.run());
  }
}
