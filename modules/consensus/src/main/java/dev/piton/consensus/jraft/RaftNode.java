package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.ElectionPriority;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.Voter;
import dev.piton.consensus.jraft.workaround.CompactionBarrier;
import dev.piton.consensus.jraft.workaround.Elections;
import dev.piton.consensus.jraft.workaround.ForgedRequests;
import dev.piton.consensus.jraft.workaround.RaftTimers;
import dev.piton.consensus.recovery.DivergenceDetector;
import dev.piton.consensus.recovery.GatedReplica;
import dev.piton.consensus.recovery.PeerState;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.ReplicaStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** SOFAJRaft's node, with the queries and controls that its interface lacks. Thread-safe. */
final class RaftNode implements GatedReplica {
  /** SOFAJRaft registers nodes process-wide by group and peer id. Peers ignore the group id. */
  private static final AtomicLong GROUP_COUNT = new AtomicLong();

  final String nodeId;
  final NodeImpl node;
  final Elections elections;
  final ReadStalls readStalls = new ReadStalls();
  private final CompactionBarrier compactionBarrier = new CompactionBarrier();
  final DivergenceDetector divergence;
  private final boolean hasState;
  private final ReplicaStorage storage;
  private volatile List<String> configuredIds = List.of();

  RaftNode(
      String nodeId,
      ReplicaStorage storage,
      Duration electionTimeout,
      ReplicatedStateMachine machine) {
    this.nodeId = nodeId;
    this.storage = storage;
    hasState = machine.hasState();
    divergence = new DivergenceDetector(machine.getStateHistory());
    elections = new Elections(nodeId, electionTimeout, System::nanoTime);
    node = new NodeImpl("piton-" + GROUP_COUNT.incrementAndGet(), PeerIds.toPeerId(nodeId));
  }

  boolean start(NodeOptions options) {
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    if (!ScopedValue.where(RaftTimers.ELECTIONS, elections).call(() -> node.init(options))) {
      return false;
    }
    compactionBarrier.trackReplicators(node);
    return true;
  }

  LogStorage createLogStorage() {
    return new RaftLogStorage(storage.log, readStalls, compactionBarrier);
  }

  void setConfiguredStores(List<Voter> stores) {
    configuredIds = stores.stream().map(Voter::nodeId).toList();
  }

  Optional<String> getLeaderId() {
    return Optional.ofNullable(node.getLeaderId()).map(PeerId::getIp);
  }

  List<String> listVoterIds() {
    return PeerIds.toNodeIds(node.getCurrentConf().listPeers());
  }

  /** Includes a leader that is transferring leadership, because it still commits entries. */
  boolean isLeader() {
    State state = node.getNodeState();
    return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
  }

  /**
   * Returns whether this node was elected during its own removal. It finishes the removal, but must
   * serve nothing: SOFAJRaft's read index would count it towards a quorum of the new voters.
   */
  boolean isOutgoingLeader() {
    return isLeader() && !listVoterIds().contains(nodeId);
  }

  @Override
  public PeerState readState(boolean recovered) {
    while (true) {
      long term = storage.term.getTerm();
      boolean leader = isLeader();
      // A leader sends entries before it syncs them.
      LogPosition sent = leader ? new LogPosition(term, node.getLastLogIndex()) : LogPosition.EMPTY;
      LogPosition synced = storage.getLastPosition();
      if (leader == isLeader() && term == storage.term.getTerm()) {
        return new PeerState(
            term,
            LogPosition.max(sent, synced),
            getAppliedIndex(),
            storage.getMembership(),
            recovered,
            leader,
            System.currentTimeMillis(),
            synced,
            configuredIds,
            ReplicatedLog.CURRENT_RELEASE,
            divergence.getLocalSample(),
            !hasState || isDiverged());
      }
    }
  }

  /** Does nothing once the node has stopped. */
  void recordProgress(CommitLag lag) {
    long commitIndex;
    try {
      commitIndex = node.getLastCommittedIndex();
    } catch (IllegalStateException e) {
      return;
    }
    long completedIndex = Math.min(getAppliedIndex(), storage.getLastPosition().index());
    lag.recordProgress(commitIndex, completedIndex, System.nanoTime());
  }

  private long getAppliedIndex() {
    try {
      return node.getLastAppliedLogIndex();
    } catch (IllegalStateException e) {
      return 0; // The node has stopped.
    }
  }

  @Override
  public void forfeitVote(long term) throws IOException {
    if (isLeader()) {
      return; // The only voter elects itself at start.
    }
    node.handleRequestVoteRequest(ForgedRequests.createVoteForfeit(node.getNodeId(), term));
    if (storage.term.getTerm() < term || storage.term.getVotedFor().isEmpty()) {
      throw new IOException("nodeId=" + nodeId + " could not persist its vote in term=" + term);
    }
  }

  @Override
  public void allowCandidacy() {
    node.getServerId().setPriority(ElectionPriority.Disabled);
  }

  void forbidCandidacy() {
    node.getServerId().setPriority(ElectionPriority.NotElected);
  }

  boolean isDiverged() {
    return divergence.isDiverged(storage.getMembership().voterIds());
  }

  List<String> listDifferingPeers() {
    return divergence.listDifferingPeers(storage.getMembership().voterIds());
  }
}
