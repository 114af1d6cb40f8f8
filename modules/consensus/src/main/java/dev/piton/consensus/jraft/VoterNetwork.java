package dev.piton.consensus.jraft;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.quorum.CommitPoint;
import dev.piton.consensus.quorum.LeaderPlacement;
import dev.piton.consensus.quorum.OverlappedReads;
import dev.piton.consensus.quorum.ReportClient;
import dev.piton.consensus.quorum.RoundTrips;
import dev.piton.consensus.quorum.VoterReport;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.consensus.transport.TransportClient;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the exchange of {@link VoterReport}s to the Raft node. Thread-safe. */
final class VoterNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(VoterNetwork.class);

  private static final Duration LOCAL_ROUND_TRIP = Duration.ofMillis(10);
  private static final int LOCAL_SAMPLE_PERIOD = 10;

  private final RaftNode raftNode;
  private final ReplicaStorage storage;
  private final TransportClient client;
  private final RoundTrips roundTrips;
  private final OverlappedReads reads;
  private final LeaderPlacement placement = new LeaderPlacement(System.nanoTime());

  /** Its tasks wait for the node's lock, which no transport thread should. The thread times out. */
  private final Executor readExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("raft-reads").factory());

  private long checkCount;
  private volatile LeaderPreference preference = LeaderPreference.UNFIT;

  VoterNetwork(RaftNode raftNode, ReplicaStorage storage, TransportClient client) {
    this.raftNode = raftNode;
    this.storage = storage;
    this.client = client;
    var reportClient = new ReportClient(client);
    roundTrips = new RoundTrips(raftNode.nodeId, reportClient);
    reads =
        new OverlappedReads(
            raftNode.nodeId,
            reportClient,
            readExecutor,
            raftNode::getLeaderId,
            () -> storage.getMembership().getAllVoterIds(),
            this::readReport);
  }

  void setPreference(LeaderPreference newPreference) {
    preference = newPreference;
  }

  Duration getQuorumRoundTrip() {
    long nanos = roundTrips.getQuorumNanos();
    return Duration.ofNanos(nanos == RoundTrips.UNREACHABLE_NANOS ? 0 : nanos);
  }

  /** The gate must be open. */
  byte[] encodeReport() {
    return readReport().encode(client.getIncarnations());
  }

  private VoterReport readReport() {
    return new VoterReport(
        client.getIncarnations().getProcessId(),
        storage.term.getTerm(),
        preference,
        roundTrips.getQuorumNanos(),
        raftNode.findCommitPoint().orElse(null));
  }

  /** As {@link OverlappedReads#confirmCommitPoint}. */
  CompletableFuture<Optional<CommitPoint>> confirmCommitPoint() {
    return reads.confirmCommitPoint();
  }

  /**
   * The leader announces a commit to a follower only after that follower's acknowledgement, which
   * for a distant one can take most of another round trip.
   */
  void applyCommitPoint(CommitPoint point) {
    if (raftNode.getCommitState().getCommitIndex() < point.index()) {
      readExecutor.execute(() -> raftNode.advanceCommit(point));
    }
  }

  /** One thread calls it periodically, while the gate is open. */
  void checkNetwork(Administration administration, long pendingBytes) {
    // Within one region only the leader's own network matters, and idle stores should stay idle.
    if (raftNode.isLeader()
        || roundTrips.getQuorumNanos() > LOCAL_ROUND_TRIP.toNanos()
        || checkCount++ % LOCAL_SAMPLE_PERIOD == 0) {
      roundTrips.samplePeers(storage.getMembership());
    }
    if (!raftNode.node.isLeader(false) || administration.isTransferring()) {
      placement.reset(System.nanoTime());
      return;
    }
    var leader =
        new LeaderPlacement.Leader(
            preference,
            roundTrips.getQuorumNanos(),
            roundTrips.hearsQuorum(storage.getMembership()),
            pendingBytes);
    placement
        .selectHandover(leader, roundTrips.listPeers(), System.nanoTime())
        .filter(handover ->
            // A transfer would cancel a new voter's catch-up.
            handover.reason() != LeaderPlacement.Reason.PREFERENCE
                || !administration.isChangingMembership())
        .ifPresent(handover -> startHandover(administration, handover));
  }

  private void startHandover(Administration administration, LeaderPlacement.Handover handover) {
    String successorId = handover.successorId();
    CompletableFuture<Void> transfer =
        switch (handover.reason()) {
          case PREFERENCE -> administration.transferLeadership(successorId);
          case SLOW_NETWORK -> administration.transferWithoutProbe(successorId, () -> {});
          case SILENT_NETWORK -> {
            long term = storage.term.getTerm();
            yield administration.transferWithoutProbe(
                successorId, () -> raftNode.requestElection(client, successorId, term));
          }
        };
    var _ =
        transfer.whenComplete((_, error) ->
            LOG.info(
                "nodeId={} handed leadership to peerId={} for reason={}: {}",
                raftNode.nodeId,
                successorId,
                handover.reason(),
                error == null ? "done" : error.getMessage()));
  }
}
