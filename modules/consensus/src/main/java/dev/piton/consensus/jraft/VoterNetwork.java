package dev.piton.consensus.jraft;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.quorum.CommitPoint;
import dev.piton.consensus.quorum.LeaderPlacement;
import dev.piton.consensus.quorum.LinkFaults;
import dev.piton.consensus.quorum.LinkReport;
import dev.piton.consensus.quorum.OverlappedReads;
import dev.piton.consensus.quorum.ReportClient;
import dev.piton.consensus.quorum.RoundTrips;
import dev.piton.consensus.quorum.VoterReport;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.consensus.transport.TransportClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the exchange of {@link VoterReport}s to the Raft node. Thread-safe. */
final class VoterNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(VoterNetwork.class);

  private static final Duration LOCAL_ROUND_TRIP = Duration.ofMillis(10);
  private static final int LOCAL_SAMPLE_PERIOD = 10;
  private static final Duration UNREACHABLE_DURATION = Duration.ofMillis(500);

  /** Longer than a handover, so that only a minority that cannot call the leader reports it. */
  private static final Duration LEADER_UNREACHABLE_DURATION = Duration.ofSeconds(3);

  final PendingAppends pendingAppends = new PendingAppends();

  private final RaftNode raftNode;
  private final ReplicaStorage storage;
  private final TransportClient client;
  private final RoundTrips roundTrips;
  private final OverlappedReads reads;
  private final LeaderPlacement placement = new LeaderPlacement(System.nanoTime());
  private final LinkFaults linkFaults;
  private final LongSupplier receivedBytesSource;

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
  private CommitLag uncommittedAge = new CommitLag();
  private Optional<String> sampledLeaderId = Optional.empty();
  private long leaderSinceNanos;
  private volatile Supplier<Set<String>> unreachablePeerSource = Set::of;
  private volatile List<String> unreachableIds = List.of();
  private volatile boolean isLeaderUnreachable;
  private volatile LeaderPreference preference = LeaderPreference.UNFIT;

  VoterNetwork(
      RaftNode raftNode,
      ReplicaStorage storage,
      TransportClient client,
      LongSupplier receivedBytesSource) {
    this.raftNode = raftNode;
    this.receivedBytesSource = receivedBytesSource;
    linkFaults = new LinkFaults(raftNode.nodeId, System.nanoTime());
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

  void setUnreachablePeerSource(Supplier<Set<String>> source) {
    unreachablePeerSource = source;
  }

  /** Returns the peers that respond, and report no reason to hand leadership over. */
  private Set<String> listFitPeerIds() {
    return roundTrips.listPeers().stream()
        .filter(peer -> !peer.isSilent() && peer.report().preference() != LeaderPreference.UNFIT)
        .map(RoundTrips.Peer::nodeId)
        .collect(Collectors.toSet());
  }

  boolean isLeaderUnreachable() {
    return isLeaderUnreachable;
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
        raftNode.findCommitPoint().orElse(null),
        new LinkReport(
            storage.getLastPosition(),
            receivedBytesSource.getAsLong(),
            pendingAppends.isBusy(),
            unreachableIds,
            linkFaults.hasSlowUplink(System.nanoTime())));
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
    RaftConfiguration membership = storage.getMembership();
    samplePeers(membership);
    administration.setFitPeerIds(listFitPeerIds());
    long nowNanos = System.nanoTime();
    if (!raftNode.node.isLeader(false) || administration.isTransferring()) {
      placement.reset(nowNanos);
      linkFaults.reset(nowNanos);
      uncommittedAge = new CommitLag();
      return;
    }
    uncommittedAge.recordProgress(
        storage.getLastPosition().index(), raftNode.getCommitState().getCommitIndex(), nowNanos);
    long uncommittedNanos = TimeUnit.MILLISECONDS.toNanos(uncommittedAge.getLagMillis());
    var leader =
        new LeaderPlacement.Leader(
            preference,
            roundTrips.getQuorumNanos(),
            roundTrips.hearsQuorum(membership),
            pendingBytes);
    List<RoundTrips.Peer> peers =
        linkFaults.listReachablePeers(roundTrips.listPeers(), unreachableIds, membership);
    linkFaults
        .selectHandover(uncommittedNanos, peers, membership, nowNanos)
        .or(() -> placement.selectHandover(leader, peers, nowNanos))
        .filter(handover ->
            // A transfer would cancel a new voter's catch-up.
            handover.reason() != LeaderPlacement.Reason.PREFERENCE
                || !administration.isChangingMembership())
        .ifPresent(handover -> startHandover(administration, handover));
  }

  private void samplePeers(RaftConfiguration membership) {
    Optional<String> leaderId = raftNode.getLeaderId();
    if (!leaderId.equals(sampledLeaderId)) {
      sampledLeaderId = leaderId;
      leaderSinceNanos = System.nanoTime();
    }
    // Within one region only the leader's own network matters, and idle stores should stay idle.
    if (raftNode.isLeader()
        || roundTrips.getQuorumNanos() > LOCAL_ROUND_TRIP.toNanos()
        || leaderId.filter(roundTrips.listUnreachableIds(LOCAL_ROUND_TRIP)::contains).isPresent()
        || checkCount++ % LOCAL_SAMPLE_PERIOD == 0) {
      roundTrips.samplePeers(membership);
    }
    Set<String> failingIds = new TreeSet<>(roundTrips.listUnreachableIds(UNREACHABLE_DURATION));
    failingIds.addAll(unreachablePeerSource.get());
    // A store that has just restarted can be elected before the first call to it succeeds.
    long leaderAgeNanos = System.nanoTime() - leaderSinceNanos;
    leaderId
        .filter(_ -> leaderAgeNanos < UNREACHABLE_DURATION.toNanos())
        .ifPresent(failingIds::remove);
    unreachableIds = List.copyOf(failingIds);
    isLeaderUnreachable =
        leaderAgeNanos > LEADER_UNREACHABLE_DURATION.toNanos()
            && leaderId
                .filter(roundTrips.listUnreachableIds(LEADER_UNREACHABLE_DURATION)::contains)
                .isPresent();
  }

  private void startHandover(Administration administration, LeaderPlacement.Handover handover) {
    String successorId = handover.successorId();
    long term = storage.term.getTerm();
    CompletableFuture<Void> transfer =
        switch (handover.reason()) {
          case PREFERENCE -> administration.transferLeadership(successorId);
          case SLOW_NETWORK, UNREACHABLE ->
              administration.transferWithoutProbe(successorId, () -> {});
          case SILENT_NETWORK ->
              administration.transferWithoutProbe(
                  successorId, () -> raftNode.requestElection(client, successorId, term));
          case SLOW_UPLINK ->
              administration.transferWithoutProbe(
                  successorId,
                  () -> {
                    // The queued entries would compete with the election and with the new leader.
                    client.cancelAppends();
                    raftNode.requestElection(client, successorId, term);
                  });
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
