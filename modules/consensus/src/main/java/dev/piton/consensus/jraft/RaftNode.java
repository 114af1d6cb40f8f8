package dev.piton.consensus.jraft;

import static java.util.Objects.requireNonNull;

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
import dev.piton.consensus.jraft.workaround.CommitState;
import dev.piton.consensus.jraft.workaround.CompactionBarrier;
import dev.piton.consensus.jraft.workaround.ElectionTimeout;
import dev.piton.consensus.jraft.workaround.Elections;
import dev.piton.consensus.jraft.workaround.ForgedRequests;
import dev.piton.consensus.jraft.workaround.NodeLock;
import dev.piton.consensus.jraft.workaround.Priorities;
import dev.piton.consensus.jraft.workaround.RaftTimers;
import dev.piton.consensus.quorum.CommitPoint;
import dev.piton.consensus.recovery.DivergenceDetector;
import dev.piton.consensus.recovery.GatedReplica;
import dev.piton.consensus.recovery.PeerState;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** SOFAJRaft's node, with the queries and controls that its interface lacks. Thread-safe. */
final class RaftNode implements GatedReplica {
  /** SOFAJRaft registers nodes process-wide by group and peer id. Peers ignore the group id. */
  private static final AtomicLong GROUP_COUNT = new AtomicLong();

  private static final Duration ELECTION_REQUEST_TIMEOUT = Duration.ofSeconds(2);

  record Progress(long appliedIndex, long commitIndex) {}

  final String nodeId;
  final NodeImpl node;
  final Elections elections;
  final ElectionTimeout electionTimeout;
  final ReadStalls readStalls = new ReadStalls();
  private final CompactionBarrier compactionBarrier = new CompactionBarrier();
  final DivergenceDetector divergence;
  private final ReplicatedStateMachine machine;
  private final NodeLock nodeLock;
  private final AtomicLong leaderCommitIndex = new AtomicLong();
  private volatile Progress lastProgress = new Progress(0, 0);
  private final ReplicaStorage storage;
  private volatile boolean isInitialized;
  private volatile @Nullable CommitState commitState;
  private volatile List<String> configuredIds = List.of();

  RaftNode(
      String nodeId,
      ReplicaStorage storage,
      Duration electionTimeout,
      ReplicatedStateMachine machine) {
    this.nodeId = nodeId;
    this.storage = storage;
    this.machine = machine;
    divergence = new DivergenceDetector(machine.getStateHistory());
    this.electionTimeout = new ElectionTimeout(electionTimeout);
    elections = new Elections(nodeId, electionTimeout, System::nanoTime);
    node = new NodeImpl("piton-" + GROUP_COUNT.incrementAndGet(), PeerIds.toPeerId(nodeId));
    nodeLock = new NodeLock(node);
  }

  boolean start(NodeOptions options) {
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    if (!ScopedValue.where(RaftTimers.ELECTIONS, elections).call(() -> node.init(options))) {
      return false;
    }
    compactionBarrier.trackReplicators(node);
    commitState = new CommitState(node);
    isInitialized = true;
    return true;
  }

  long getTerm() {
    return storage.term.getTerm();
  }

  RaftTermStorage createTermStorage() {
    return new RaftTermStorage(storage.term, () -> isInitialized);
  }

  LogStorage createLogStorage() {
    return new RaftLogStorage(storage.log, readStalls, compactionBarrier);
  }

  void setConfiguredStores(List<Voter> stores) {
    configuredIds = stores.stream().map(Voter::nodeId).toList();
  }

  Optional<String> getLeaderId() {
    return nodeLock.readValue(
        () -> Optional.ofNullable(node.getLeaderId()).map(PeerId::getIp), Optional::empty);
  }

  List<String> listVoterIds() {
    return nodeLock.readValue(
        () -> PeerIds.toNodeIds(node.getCurrentConf().listPeers()),
        () -> storage.getMembership().voterIds());
  }

  /** Includes a leader that is transferring leadership, because it still commits entries. */
  boolean isLeader() {
    State state = node.getNodeState();
    return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
  }

  /** The node must have started. */
  CommitState getCommitState() {
    return requireNonNull(commitState);
  }

  Optional<CommitPoint> findCommitPoint() {
    return isLeader()
        ? nodeLock.readValue(getCommitState()::readCommitPoint, Optional::empty)
        : Optional.empty();
  }

  /** Commits through {@code point} if this follower has synced its entry. */
  void advanceCommit(CommitPoint point) {
    LogPosition synced = storage.getLastPosition();
    if (synced.term() != point.term()
        || synced.index() < point.index()
        || getCommitState().getCommitIndex() >= point.index()) {
      return;
    }
    // Read after the position: it is that term's leader, or else the request's term is stale.
    PeerId leader = node.getLeaderId();
    if (leader != null && node.getNodeState() == State.STATE_FOLLOWER) {
      node.handleAppendEntriesRequest(
          ForgedRequests.createCommitNotice(node.getNodeId(), leader, point.term(), point.index()),
          null);
    }
  }

  /** Makes {@code peerId} start an election if it is still in {@code term}. */
  void requestElection(TransportClient client, String peerId, long term) {
    byte[] request =
        ForgedRequests.createTimeoutNow(node.getNodeId(), PeerIds.toPeerId(peerId), term)
            .toByteArray();
    var _ = client.callPeer(peerId, MessageType.TIMEOUT_NOW, request, ELECTION_REQUEST_TIMEOUT);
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
            readProgress().appliedIndex(),
            storage.getMembership(),
            recovered,
            leader,
            System.currentTimeMillis(),
            synced,
            configuredIds,
            ReplicatedLog.CURRENT_RELEASE,
            divergence.getLocalSample(),
            !machine.hasState() || isDiverged());
      }
    }
  }

  /**
   * A follower's own commit index stops with its log, so its lag is measured against the leader's.
   */
  void recordLeaderCommit(long index) {
    leaderCommitIndex.accumulateAndGet(index, Math::max);
  }

  void recordProgress(CommitLag lag) {
    Progress progress = readProgress();
    lag.recordProgress(
        Math.max(progress.commitIndex(), leaderCommitIndex.get()),
        Math.min(progress.appliedIndex(), storage.getLastPosition().index()),
        System.nanoTime());
  }

  /** Returns the last known indexes while the node is locked, and once it has stopped. */
  Progress readProgress() {
    try {
      Progress progress =
          nodeLock.readValue(
              () -> new Progress(node.getLastAppliedLogIndex(), node.getLastCommittedIndex()),
              () -> lastProgress);
      lastProgress = progress;
      return progress;
    } catch (IllegalStateException e) {
      return lastProgress;
    }
  }

  @Override
  public void forfeitVote(long term) throws IOException {
    adoptTerm(term);
    if (storage.term.getTerm() < term || storage.term.getVotedFor().isEmpty()) {
      throw new IOException("nodeId=" + nodeId + " could not persist its vote in term=" + term);
    }
  }

  @Override
  public void adoptTerm(long term) {
    node.handleRequestVoteRequest(ForgedRequests.createVoteForfeit(node.getNodeId(), term));
  }

  @Override
  public void allowCandidacy() {
    Priorities.setPriority(node.getServerId(), ElectionPriority.Disabled);
  }

  int getMinPeerRelease() {
    return machine.getMinPeerRelease();
  }

  void forbidCandidacy() {
    Priorities.setPriority(node.getServerId(), ElectionPriority.NotElected);
  }

  boolean isDiverged() {
    return divergence.isDiverged(storage.getMembership().voterIds());
  }

  List<String> listDifferingPeers() {
    return divergence.listDifferingPeers(storage.getMembership().voterIds());
  }
}
