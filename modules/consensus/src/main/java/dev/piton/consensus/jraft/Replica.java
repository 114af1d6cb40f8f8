package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.core.State;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.LogReader;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.LogStatus.Role;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.Voter;
import dev.piton.consensus.jraft.workaround.CommitNotifier;
import dev.piton.consensus.jraft.workaround.StalledReplicators;
import dev.piton.consensus.jraft.workaround.SuspendSignal;
import dev.piton.consensus.recovery.RecoveryGate;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.consensus.transport.AddressBook;
import dev.piton.consensus.transport.Incarnations;
import dev.piton.consensus.transport.MutualTls;
import dev.piton.consensus.transport.TransportClient;
import dev.piton.consensus.transport.TransportServer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ReplicatedLog} on SOFAJRaft: wires its parts together and owns their threads. */
public final class Replica implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long MAINTENANCE_INTERVAL_MILLIS = 100;
  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(2);

  /**
   * While saves fail, the log is full at this many snapshot thresholds. A follower accepts one
   * more, so that replicas that all fail can still match their logs, and elect a leader.
   */
  private static final int FULL_LOG_THRESHOLD_COUNT = 4;

  private final ReplicatedLogOptions options;
  private final Lifecycle lifecycle;
  final ReplicaStorage storage;
  private final AddressBook addressBook;
  private final TransportClient client;
  private final TransportServer server;
  private final RaftNode raftNode;
  final RaftStateMachine stateMachine;
  private final RaftNodeOptions nodeOptions;
  private final RecoveryGate gate;
  private final ApplyBacklog backlog;
  private final CommitLag lag = new CommitLag();
  private final Proposals proposals;
  private final VoterNetwork network;
  private final SnapshotOffers offers;
  private final PendingReadIndexes reads;
  private final Administration administration;
  private final Thread gateThread;
  private final ScheduledExecutorService maintenance =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().daemon().name("raft-maintenance").factory());

  private volatile boolean savingSnapshot;
  private volatile long nextSnapshotNanos = System.nanoTime();
  private volatile boolean isSnapshotRequested;
  private boolean markingComplete;
  private List<String> loggedDifferingIds = List.of();
  private boolean closed;

  /**
   * Starts a replica. It returns without waiting for peers, while the recovery gate is closed.
   *
   * @throws CorruptLogException if the data directory is damaged
   */
  public static Replica open(ReplicatedLogOptions options, ReplicatedStateMachine machine)
      throws IOException {
    RaftNodeOptions.setLibraryDefaults();
    SuspendSignal.initializeLibrary();

    var lifecycle = new Lifecycle();
    var storage = new ReplicaStorage(options, RaftEntry::decode, lifecycle::reportFatalError);
    Replica replica;
    try {
      checkSingleVoter(options, storage, machine);
      replica = new Replica(options, machine, storage, lifecycle);
    } catch (IOException | RuntimeException e) {
      storage.close();
      throw e;
    }
    try {
      replica.start(machine);
    } catch (IOException | RuntimeException e) {
      replica.close();
      throw e;
    }
    return replica;
  }

  /**
   * Starts a new cluster's log from existing state, such as a restored backup, whose applied index
   * is positive. Call it before {@link #open}, on an empty data directory. Every other voter starts
   * either from the same state, or empty, and then receives it as a snapshot.
   */
  public static void bootstrap(ReplicatedLogOptions options, ReplicatedStateMachine machine)
      throws IOException {
    ReplicaStorage.bootstrap(options, RaftEntry::decode, machine);
  }

  /** Returns whether the data directory exists and has {@link LogStatus#hasCompleteState}. */
  public static boolean hasCompleteLog(ReplicatedLogOptions options) {
    return ReplicaStorage.isComplete(options.dataDirectory());
  }

  /**
   * Resets the damaged small files of a closed replica whose log entries are intact. To the
   * recovery gate, that is an old disk. Returns the last entry's position, or an empty one if they
   * are damaged.
   */
  public static LogPosition salvageLog(ReplicatedLogOptions options) throws IOException {
    RaftNodeOptions.setLibraryDefaults();
    return ReplicaStorage.salvageLog(options, RaftEntry::decode);
  }

  /** A single voter has no peer from which to receive a log that it has lost. */
  private static void checkSingleVoter(
      ReplicatedLogOptions options, ReplicaStorage storage, ReplicatedStateMachine machine)
      throws IOException {
    Set<String> loggedVoterIds = storage.getMembership().getAllVoterIds();
    boolean soleLoggedVoter = loggedVoterIds.equals(Set.of(options.nodeId()));
    long lastIndex = storage.getLastPosition().index();
    if ((soleLoggedVoter || options.voters().size() == 1)
        && loggedVoterIds.size() <= 1
        && machine.getAppliedIndex() > lastIndex) {
      throw new CorruptLogException(
          "the log in dataDirectory=%s ends at index=%d, before appliedIndex=%d"
              .formatted(options.dataDirectory(), lastIndex, machine.getAppliedIndex()));
    }
  }

  private Replica(
      ReplicatedLogOptions options,
      ReplicatedStateMachine machine,
      ReplicaStorage storage,
      Lifecycle lifecycle)
      throws IOException {
    this.options = options;
    this.storage = storage;
    this.lifecycle = lifecycle;
    storage.snapshots.setVerifier(machine);
    var tls = new MutualTls(options.tls());
    addressBook = new AddressBook(options.dataDirectory().resolve("addresses"), options.voters());
    var incarnations =
        new Incarnations(
            options.nodeId(),
            options.dataDirectory().resolve("incarnations"),
            lifecycle::reportFatalError);
    client = new TransportClient(options.nodeId(), tls, addressBook, incarnations);
    raftNode = new RaftNode(options.nodeId(), storage, options.electionTimeout(), machine);
    raftNode.setConfiguredStores(options.voters());
    client.suspendLeadershipWhile(raftNode.readStalls::hasStalledRead);
    proposals = new Proposals(lifecycle);
    offers = new SnapshotOffers(storage.snapshots, () -> isSnapshotRequested = true);
    network = new VoterNetwork(raftNode, storage, client, this::getReceivedBytes);
    reads = new PendingReadIndexes(lifecycle, raftNode, network);
    gate = new RecoveryGate(options, raftNode, client, raftNode.divergence);
    administration = new Administration(raftNode, addressBook, lifecycle, gate::probePeer);
    gateThread = Thread.ofPlatform().daemon().name("raft-recovery-gate").unstarted(this::runGate);
    var commitNotifier = new CommitNotifier(client);
    stateMachine =
        new RaftStateMachine(
            machine, raftNode, storage.snapshots, commitNotifier, reads, lifecycle);
    backlog = new ApplyBacklog(raftNode, stateMachine, gate, reads, client);
    nodeOptions = new RaftNodeOptions(options, storage, client, commitNotifier, raftNode);
    nodeOptions.setFsm(stateMachine);
    server =
        new TransportServer(
            options.nodeId(), options.bindAddress(), tls, addressBook, incarnations);
  }

  private void start(ReplicatedStateMachine machine) throws IOException {
    if (!raftNode.start(nodeOptions)) {
      Throwable cause = lifecycle.getFatalError();
      throw cause instanceof IOException e
          ? e
          : new IOException("cannot start Raft in dataDirectory=" + options.dataDirectory(), cause);
    }
    raftNode.getCommitState().addApplyListener(reads::completeAppliedReads);
    server.start(
        new RaftRequestHandler(
            raftNode,
            gate,
            storage,
            lifecycle,
            this::acceptsEntries,
            network,
            new SnapshotSources(options.nodeId(), storage, client),
            offers,
            machine));
    gateThread.start();
    // Each has a thread, since the later two wait for locks that the library holds during disk I/O.
    scheduleMaintenance(() -> {
      client.expireCalls();
      reads.expireReads();
      if (gate.isOpen() && !lifecycle.isStopped()) {
        network.checkNetwork(administration, proposals.getPendingBytes());
      }
    });
    scheduleMaintenance(this::checkProgress);
    scheduleMaintenance(() -> {
      if (!lifecycle.isStopped()) {
        StalledReplicators.resumeReplicators(raftNode.node);
      }
    });
    lifecycle.setFatalErrorHandler(cause -> {
      LOG.error("the Raft replica of nodeId={} stops", options.nodeId(), cause);
      stopNode();
      machine.onFatalError(cause);
    });
  }

  private long getReceivedBytes() {
    return server.getReceivedBytes();
  }

  private void runGate() {
    try {
      gate.run(server::hasPendingHandshake);
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      lifecycle.reportFatalError(e);
    }
  }

  private void scheduleMaintenance(Runnable task) {
    Runnable reportingTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            lifecycle.reportFatalError(e);
          }
        };
    var _ =
        maintenance.scheduleWithFixedDelay(
            reportingTask, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void checkProgress() {
    if (!lifecycle.isStopped()) {
      startSnapshotIfDue();
      offers.expireOffers();
      backlog.checkBacklog();
      recordCompleteState();
      checkDivergence();
      raftNode.recordProgress(lag);
      nodeOptions.electionTimeout.recordTerm(storage.term.getTerm(), System.nanoTime());
    }
  }

  private void recordCompleteState() {
    if (markingComplete
        || storage.isComplete()
        || !backlog.hasCaughtUp()
        || !storage.getMembership().voterIds().contains(options.nodeId())) {
      return;
    }
    markingComplete = true;
    // The maintenance thread must not wait for the disk.
    Thread.ofPlatform()
        .daemon()
        .name("raft-marker")
        .start(() -> {
          try {
            storage.markComplete();
          } catch (IOException e) {
            lifecycle.reportFatalError(e);
          }
        });
  }

  private void checkDivergence() {
    if (isDiverged()) {
      raftNode.forbidCandidacy();
    } else if (gate.isOpen()) {
      raftNode.allowCandidacy();
    }
    List<String> differingIds = raftNode.listDifferingPeers();
    if (!differingIds.isEmpty() && !differingIds.equals(loggedDifferingIds)) {
      LOG.error(
          "the state of nodeId={} differs from that of peerIds={} at the same log index",
          options.nodeId(),
          differingIds);
      // Persists the state. After a crash, the leader's snapshot would replace a log that alone has
      // a write.
      isSnapshotRequested = true;
    }
    loggedDifferingIds = differingIds;
  }

  /** Works after a fatal error too, until {@link #close}. */
  public LogReader getLogReader() {
    return new RaftLogReader(storage.log);
  }

  @Override
  public boolean isDiverged() {
    return raftNode.isDiverged();
  }

  @Override
  public long getOversizedSnapshotBytes() {
    return storage.snapshots.getOversizedBytes();
  }

  @Override
  public boolean isLogFull() {
    return stateMachine.getUnsavedBytes() / options.snapshotThresholdBytes()
        >= FULL_LOG_THRESHOLD_COUNT;
  }

  private boolean acceptsEntries() {
    return stateMachine.getUnsavedBytes() / options.snapshotThresholdBytes()
        <= FULL_LOG_THRESHOLD_COUNT;
  }

  private CompletableFuture<Long> rejectAsDiverged() {
    return CompletableFuture.failedFuture(
        new ConsensusException(
            Reason.UNAVAILABLE, "nodeId=" + options.nodeId() + " has diverged from its peers"));
  }

  @Override
  public void requestSnapshot() {
    isSnapshotRequested = true;
  }

  @Override
  public Optional<List<CommittedEntry>> readAppliedEntries(
      long afterIndex, long appliedIndex, int maxBytes) {
    // Entries are applied from memory. Until the disk has one of this term, it may hold others.
    return storage.getLastPosition().term() == storage.term.getTerm()
        ? new RaftLogReader(storage.log).readEntries(afterIndex, appliedIndex, maxBytes)
        : Optional.of(List.of());
  }

  private void startSnapshotIfDue() {
    if (savingSnapshot
        || (!isSnapshotRequested
            && stateMachine.getBytesSinceSnapshot() < options.snapshotThresholdBytes())
        || System.nanoTime() - nextSnapshotNanos < 0) {
      return;
    }
    savingSnapshot = true;
    raftNode.node.snapshot(status -> {
      if (!status.isOk()) {
        nextSnapshotNanos = System.nanoTime() + SNAPSHOT_RETRY_DELAY.toNanos();
      } else {
        isSnapshotRequested = false;
      }
      savingSnapshot = false;
    });
  }

  @Override
  public CompletableFuture<Long> propose(
      long expectedTerm, byte[] data, @Nullable Object attachment) {
    return isDiverged()
        ? rejectAsDiverged()
        : proposals.submitProposal(raftNode.node, expectedTerm, data, attachment);
  }

  @Override
  public CompletableFuture<Long> readIndex() {
    if (isDiverged()) {
      return rejectAsDiverged();
    }
    // A leader's gate is open.
    if (raftNode.isLeader() ? raftNode.isOutgoingLeader() : isRecovering(getLeaderId())) {
      return CompletableFuture.failedFuture(
          new ConsensusException(
              Reason.UNAVAILABLE,
              "nodeId=" + options.nodeId() + " is recovering or is being removed"));
    }
    return reads.startRead();
  }

  @Override
  public Optional<String> getLeaderId() {
    return raftNode.getLeaderId();
  }

  @Override
  public LogStatus getStatus() {
    Optional<String> leaderId = getLeaderId();
    Role role = getRole(leaderId);
    RaftNode.Progress progress = raftNode.readProgress();
    List<Voter> voters =
        raftNode.listVoterIds().stream()
            .sorted()
            .flatMap(nodeId -> addressBook.findAddress(nodeId).stream())
            .toList();
    return new LogStatus(
        role,
        storage.term.getTerm(),
        leaderId.orElse(null),
        storage.getLastPosition().index(),
        progress.commitIndex(),
        progress.appliedIndex(),
        storage.getSnapshotPosition().index(),
        voters,
        gate.getAwaitedPeerIds(),
        findClockSkew().map(Duration::toMillis).orElse(null),
        lag.getLagMillis(),
        lag.getPeakLagMillis(),
        storage.isComplete(),
        stateMachine.getSnapshotError(),
        raftNode.listDifferingPeers(),
        isDiverged());
  }

  @Override
  public void retainEntriesAfter(long index) {
    storage.log.retainEntriesAfter(index);
  }

  @Override
  public OptionalLong findIndexBeforeLoss() {
    return gate.findIndexBeforeLoss();
  }

  @Override
  public Optional<Duration> findClockSkew() {
    return gate.findClockSkew(storage.getMembership().voterIds());
  }

  @Override
  public Optional<Instant> findLatestTime() {
    return findMajorityTime().or(() -> gate.findLatestTime(storage.getMembership().voterIds()));
  }

  @Override
  public List<String> listVotersBeforeRelease(int release) {
    return storage.getMembership().getAllVoterIds().stream()
        .filter(nodeId -> gate.getRelease(nodeId) < release)
        .toList();
  }

  /** Without a leader nothing can be applied, so a replica with an open gate is not behind. */
  private boolean isRecovering(Optional<String> leaderId) {
    return !gate.isOpen() || isDiverged() || (!backlog.hasCaughtUp() && leaderId.isPresent());
  }

  private Role getRole(Optional<String> leaderId) {
    if (lifecycle.isStopped()) {
      return Role.STOPPED;
    } else if (raftNode.isLeader()) {
      return Role.LEADER;
    } else if (isRecovering(leaderId)) {
      return Role.RECOVERING;
    }
    return raftNode.node.getNodeState() == State.STATE_CANDIDATE ? Role.CANDIDATE : Role.FOLLOWER;
  }

  @Override
  public CompletableFuture<Void> transferLeadership(@Nullable String nodeId) {
    return administration.transferLeadership(nodeId);
  }

  @Override
  public Duration getQuorumRoundTrip() {
    return network.getQuorumRoundTrip();
  }

  @Override
  public void setLeaderPreference(LeaderPreference preference) {
    network.setPreference(preference);
  }

  @Override
  public void setUnreachablePeerSource(Supplier<Set<String>> source) {
    network.setUnreachablePeerSource(source);
  }

  @Override
  public boolean isLeaderUnreachable() {
    return network.isLeaderUnreachable();
  }

  @Override
  public void updateAddresses(List<Voter> addresses) {
    addressBook.setConfiguredAddresses(addresses);
    raftNode.setConfiguredStores(addresses);
  }

  @Override
  public CompletableFuture<Void> addVoter(Voter voter) {
    return administration.addVoter(voter);
  }

  @Override
  public CompletableFuture<Void> removeVoter(String nodeId) {
    return administration.removeVoter(nodeId);
  }

  /** Stops taking part in Raft without waiting for its threads. Idempotent. */
  private void stopNode() {
    gate.stop();
    raftNode.node.shutdown();
    proposals.failPendingProposals();
    reads.failPendingReads("the replica has stopped");
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    lifecycle.markClosed();
    try (storage;
        maintenance) {
      server.close();
      stopNode();
      raftNode.node.join();
      client.close();
      gateThread.join();
    } catch (IOException e) {
      LOG.warn("closing the Raft replica of nodeId={} failed", options.nodeId(), e);
    } catch (InterruptedException e) {
      client.close();
      Thread.currentThread().interrupt();
    }
  }
}
