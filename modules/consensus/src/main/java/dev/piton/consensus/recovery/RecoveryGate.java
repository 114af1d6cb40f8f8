package dev.piton.consensus.recovery;

import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.Voter;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.transport.Incarnations;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps Raft safe when a replica returns with an old or empty disk. A replica cannot detect its own
 * rollback, so every start passes three phases, which the models in {@code spec/} check:
 *
 * <ol>
 *   <li>Probing: the replica only responds to probes, and learns a bound on what it may have
 *       promised.
 *   <li>Catching up: it accepts entries, and votes only for logs that reach the bound.
 *   <li>Open: its own log has reached the bound, and it may run for leader and serve reads.
 * </ol>
 *
 * <p>Thread-safe.
 */
public final class RecoveryGate {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryGate.class);
  private static final Duration CLOSED_INTERVAL = Duration.ofMillis(50);
  private static final Duration OPEN_INTERVAL = Duration.ofMillis(250);

  /**
   * Probes sample the peers' clocks, and keep connections warm so that an election needs no
   * handshake.
   */
  private static final int KEEPALIVE_INTERVAL_COUNT = 8;

  /**
   * A store that is configured alone may have the disk and the configuration of a cluster that has
   * grown since. Its peers contact it within this time.
   */
  private static final Duration CONTACT_TIMEOUT =
      OPEN_INTERVAL.multipliedBy(KEEPALIVE_INTERVAL_COUNT + 2);

  /** The limit of that time while a peer's handshake is in progress. */
  private static final Duration MAX_CONTACT_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicatedLogOptions options;
  private final List<String> initialVoterIds;
  private final GatedReplica replica;
  private final TransportClient client;
  private final PeerClocks clocks;
  private final LossDeclarations declarations;
  private final Prober prober;
  private final Contacts contacts;
  private final Incarnations incarnations;
  private final VoteFence fence = new VoteFence();
  private final Set<String> knownPeerIds = new TreeSet<>();
  private final Set<String> peerIdsInProbe = ConcurrentHashMap.newKeySet();
  private final Set<String> fencedCandidateIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong recoveringPeerTerm = new AtomicLong();
  private final CountDownLatch stopSignal = new CountDownLatch(1);

  private boolean loggedIncompleteVoters;
  private boolean hasSeenAllLogsLost;
  private volatile @Nullable LogPosition bound;
  private volatile boolean open;
  private volatile OptionalLong indexBeforeLoss = OptionalLong.empty();
  private volatile List<String> awaitedPeerIds = List.of();

  public RecoveryGate(
      ReplicatedLogOptions options,
      GatedReplica replica,
      TransportClient client,
      DivergenceDetector divergence)
      throws IOException {
    this.options = options;
    this.initialVoterIds = options.voters().stream().map(Voter::nodeId).toList();
    this.replica = replica;
    this.client = client;
    this.incarnations = client.getIncarnations();
    this.clocks = new PeerClocks(options.nodeId());
    this.declarations =
        new LossDeclarations(options.dataDirectory().resolve("lost-stores"), options.lostPeerIds());
    this.contacts =
        new Contacts(options.dataDirectory().resolve("contacted"), client, declarations);
    this.prober = new Prober(options.nodeId(), client, clocks, declarations, divergence);
  }

  /** Returns whether the replica may process Raft messages: the probing phase is over. */
  public boolean acceptsMessages() {
    return bound != null;
  }

  public boolean isOpen() {
    return open;
  }

  /** See {@link ReplicatedLog#findIndexBeforeLoss}. */
  public OptionalLong findIndexBeforeLoss() {
    return indexBeforeLoss;
  }

  public List<String> getAwaitedPeerIds() {
    return awaitedPeerIds;
  }

  /** Returns whether Raft may consider this vote or pre-vote request. */
  public boolean allowsVote(String candidateId, long term, LogPosition candidatePosition) {
    if (fence.isFenced(candidateId)) {
      fencedCandidateIds.add(candidateId); // It may be a voter that this replica's log lacks.
    }
    LogPosition currentBound = bound;
    return currentBound != null
        && (open || candidatePosition.isAtLeast(currentBound))
        && fence.allowsVote(candidateId, term);
  }

  /** Responds to a peer's probe. The caller serializes it with the processing of votes. */
  public byte[] handleProbe(byte[] request) throws IOException {
    Set<String> responderIds = prober.receiveRequest(request);
    if (!responderIds.isEmpty()) {
      fence.fenceAllExcept(responderIds);
    }
    return prober.encodeResponse(replica.readState(open));
  }

  /** Returns the state of {@code peerId}, without any effect on it. */
  public CompletableFuture<PeerState> probePeer(String peerId) {
    return prober.probePeer(peerId, Set.of());
  }

  /** Compares the local clock with those that {@code voterIds} reported in their last probes. */
  public Optional<Duration> findClockSkew(List<String> voterIds) {
    return clocks.findSkew(voterIds, System.currentTimeMillis(), System.nanoTime());
  }

  public Optional<Instant> findLatestTime(List<String> voterIds) {
    return clocks.findLatestTime(voterIds, System.currentTimeMillis(), System.nanoTime());
  }

  /** Returns the release that {@code nodeId} last reported, or 0 if its last probe failed. */
  public int getRelease(String nodeId) {
    return nodeId.equals(options.nodeId())
        ? ReplicatedLog.CURRENT_RELEASE
        : prober.getRelease(nodeId);
  }

  /** Opens the gate, then maintains the vote fence until {@link #stop}. */
  public void run(BooleanSupplier hasPendingHandshake) throws IOException, InterruptedException {
    if (!declarations.getLostPeerIds().isEmpty()) {
      LOG.warn("the recovery gate does not wait for lostPeerIds={}", declarations.getLostPeerIds());
    }
    if (initialVoterIds.size() == 1 && !awaitContact(hasPendingHandshake)) {
      return;
    }
    long intervalCount = 0;
    do {
      if (!open) {
        advanceRecovery();
      }
      if (bound != null) {
        probeVoters(intervalCount++ % KEEPALIVE_INTERVAL_COUNT == 0);
      }
    } while (!stopSignal.await(
        (open ? OPEN_INTERVAL : CLOSED_INTERVAL).toMillis(), TimeUnit.MILLISECONDS));
  }

  public void stop() {
    stopSignal.countDown();
  }

  /** Gives peers the time to make contact. Returns false after a stop. */
  private boolean awaitContact(BooleanSupplier hasPendingHandshake)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!stopSignal.await(CLOSED_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      Duration timeout = hasPendingHandshake.getAsBoolean() ? MAX_CONTACT_TIMEOUT : CONTACT_TIMEOUT;
      contacts.recordContact();
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        return true;
      }
    }
    return false;
  }

  private void advanceRecovery() throws IOException {
    // The bound may name an entry that was never committed and that nobody has any more, so it is
    // renewed until it is reached. A renewal is as safe as a restart.
    if (!hasReachedBound()) {
      renewBound();
    }
    if (hasReachedBound()) {
      contacts.deleteMarker();
      open = true;
      awaitedPeerIds = List.of();
      replica.allowCandidacy();
      LOG.info("the recovery gate of nodeId={} is open at {}", options.nodeId(), bound);
    }
  }

  private boolean hasReachedBound() {
    LogPosition currentBound = bound;
    return currentBound != null && replica.readState(false).lastPosition().isAtLeast(currentBound);
  }

  /**
   * Runs two rounds, and takes the higher position. An entry can commit with a lost acknowledgement
   * after the replica that holds it was probed, and then disappear from its leader in a crash.
   * Either the first round reaches the leader before the crash, or the second round reaches the
   * holder after the commit.
   */
  private void renewBound() throws IOException {
    knownPeerIds.addAll(createRound(Map.of()).getPossibleVoterIds());
    if (initialVoterIds.size() == 1) {
      knownPeerIds.addAll(client.listKnownNodeIds());
    }
    knownPeerIds.remove(options.nodeId());
    ProbeRound first =
        createRound(
            awaitResponses(
                prober.probePeers(
                    knownPeerIds, Set.of(), states -> createRound(states).isSufficient())));
    knownPeerIds.addAll(first.getPossibleVoterIds());
    if (hasReachedBound() || !checkSufficient(first)) {
      return;
    }
    if (!incarnations.isRegistered()) {
      // Both rounds assume that no earlier process of this node id can act, so they follow this.
      incarnations.registerProcess();
      renewBound();
      return;
    }
    Set<String> responderIds = first.states().keySet();
    Set<String> peerIds = new TreeSet<>(responderIds);
    peerIds.remove(options.nodeId());
    // A renewal keeps the term and the fences of the first bound: no vote was lost since.
    boolean firstBound = bound == null;
    ProbeRound second =
        createRound(
            awaitResponses(
                prober.probePeers(peerIds, firstBound ? responderIds : Set.of(), _ -> false)));
    if (hasReachedBound()
        || !checkSufficient(second)
        || second.getHighestTerm() < first.getHighestTerm()
        || !second.states().keySet().equals(responderIds)) {
      return;
    }
    if (firstBound) {
      if (first.hasLostQuorum()) {
        indexBeforeLoss = OptionalLong.of(first.getHighestPosition().index());
      }
      fence.fenceAllExcept(responderIds);
      replica.forfeitVote(second.getHighestTerm());
      prober.finishStart();
    }
    LogPosition renewed = LogPosition.max(first.getHighestPosition(), second.getHighestPosition());
    // Every bound is safe. Raising it would never catch up with a growing log.
    LogPosition current = bound;
    bound = current != null && renewed.isAtLeast(current) ? current : renewed;
  }

  /**
   * Returns no responses once the bound is reached, so that an unresponsive peer cannot delay the
   * gate.
   */
  private Map<String, PeerState> awaitResponses(
      CompletableFuture<Map<String, PeerState>> responses) {
    while (!responses.isDone()) {
      if (hasReachedBound()) {
        return Map.of();
      }
      responses
          .copy()
          .completeOnTimeout(Map.of(), CLOSED_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    return responses.join();
  }

  private ProbeRound createRound(Map<String, PeerState> peerStates) {
    Map<String, PeerState> states = new HashMap<>(peerStates);
    states.put(options.nodeId(), replica.readState(false));
    return new ProbeRound(states, initialVoterIds, declarations.getLostPeerIds());
  }

  /**
   * Returns the stores that must respond before a store that is configured alone may lead alone.
   */
  private List<String> listMissingContacts(ProbeRound round) throws IOException {
    return initialVoterIds.size() == 1
            && round.getPossibleVoterIds().equals(Set.of(options.nodeId()))
        ? contacts.listMissingPeers(round)
        : List.of();
  }

  private boolean checkSufficient(ProbeRound round) throws IOException {
    List<String> missingPeerIds =
        round.isSufficient() ? listMissingContacts(round) : round.getMissingPeerIds();
    boolean sufficient = round.isSufficient() && missingPeerIds.isEmpty();
    if (round.hasIncompleteInitialVoters() && !loggedIncompleteVoters) {
      loggedIncompleteVoters = true;
      LOG.warn(
          "nodeId={} starts no cluster with voters={}, because stores={} are configured. If no"
              + " store has a log, restart them all with the same stores",
          options.nodeId(),
          initialVoterIds,
          round.getPossibleVoterIds());
    }
    if (!missingPeerIds.isEmpty() && !missingPeerIds.equals(awaitedPeerIds)) {
      LOG.info("the recovery gate of nodeId={} awaits {}", options.nodeId(), missingPeerIds);
      Set<String> nonVoterIds = new TreeSet<>(missingPeerIds);
      nonVoterIds.removeAll(round.getMembership().getAllVoterIds());
      if (round.isSufficient()) {
        LOG.warn(
            "nodeId={} is configured alone, but has learned of stores={}. If the cluster has them, install this store's current node directory. If they were removed, stop them, {} and restart",
            options.nodeId(),
            missingPeerIds,
            round.getHighestPosition().index() == 0
                ? "restore a backup, since this store's log is empty,"
                : "list them in raft.lost_stores");
      } else if (!nonVoterIds.isEmpty()) {
        LOG.warn(
            "stores={} are configured on stores={}, and a lost log may have made them voters. Start them; or, if"
                + " they are removed or were never added, delete them from those configurations,"
                + " and stop every removed store",
            nonVoterIds,
            round.listStoresConfiguredWith(nonVoterIds));
      }
    }
    awaitedPeerIds = missingPeerIds;
    return sufficient && !checkAllLogsLost(round);
  }

  /**
   * Returns whether opening could lose a history: no store has a log, and no operator has said that
   * the cluster is new. The disks may then return one at a time, the oldest first, so this process
   * helps no election afterwards.
   */
  private boolean checkAllLogsLost(ProbeRound round) {
    if (options.mayBeginLog().getAsBoolean()) {
      return false;
    }
    if (round.getHighestPosition().index() > 0) {
      return hasSeenAllLogsLost && !round.hasRecoveredQuorum();
    }
    if (!hasSeenAllLogsLost) {
      hasSeenAllLogsLost = true;
      LOG.warn(
          "every known store is empty. If the deployment is new, run `piton cluster init DIR`."
              + " Otherwise restart each store with its data directory and current node directory,"
              + " or restore a backup");
    }
    return true;
  }

  private void probeVoters(boolean includeUnfenced) {
    PeerState localState = replica.readState(open);
    // A probing voter answers no Raft message, and awaits a leader of at least its own term.
    long peerTerm = recoveringPeerTerm.getAndSet(0);
    if (localState.leader() && peerTerm > localState.term()) {
      LOG.info("nodeId={} steps down for a recovering voter's term={}", options.nodeId(), peerTerm);
      replica.adoptTerm(peerTerm);
    }
    Set<String> peerIds = localState.membership().getAllVoterIds();
    if (peerIds.isEmpty()) {
      peerIds.addAll(initialVoterIds);
    }
    for (String candidateId : Set.copyOf(fencedCandidateIds)) {
      fencedCandidateIds.remove(candidateId);
      peerIds.add(candidateId);
    }
    peerIds.remove(options.nodeId());
    for (String peerId : peerIds) {
      if ((includeUnfenced || fence.isFenced(peerId)) && peerIdsInProbe.add(peerId)) {
        long generation = fence.getGeneration();
        var _ =
            probePeer(peerId)
                .thenAccept(state -> {
                  fence.recordTerm(peerId, state.term(), generation);
                  if (!state.recovered() && localState.membership().voterIds().contains(peerId)) {
                    recoveringPeerTerm.accumulateAndGet(state.term(), Math::max);
                  }
                })
                .whenComplete((_, _) -> peerIdsInProbe.remove(peerId));
      }
    }
  }
}
