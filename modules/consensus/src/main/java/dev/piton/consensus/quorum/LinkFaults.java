package dev.piton.consensus.quorum;

import static java.util.Objects.requireNonNull;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.quorum.LeaderPlacement.Handover;
import dev.piton.consensus.quorum.LeaderPlacement.Reason;
import dev.piton.consensus.quorum.RoundTrips.Peer;
import dev.piton.consensus.storage.RaftConfiguration;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides when a leader hands over although its heartbeats are answered: a quorum cannot call it,
 * or its entries do not reach a quorum. Both rules need the reports of a quorum without the leader,
 * so neither a minority's fault nor the followers' slow disks move leadership. Safety does not
 * depend on them. Free of I/O. One thread calls it, about every 100 ms.
 */
public final class LinkFaults {
  private static final long UNREACHABLE_DURATION_NANOS = Duration.ofMillis(400).toNanos();

  /** A link is slow if it carries less than {@link #MIN_WINDOW_BYTES} in this time. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MIN_WINDOW_BYTES = 1 << 20;

  /** After a longer gap between calls, this process has stalled, and its samples are invalid. */
  private static final long MAX_CALL_GAP_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMinutes(5).toNanos();

  /** The time since which a peer has had no work, and the bytes that it had received by then. */
  private record Window(long startNanos, long receivedBytes) {}

  private final String nodeId;
  private final Map<String, Window> windows = new HashMap<>();
  private long lastCallNanos;
  private long unreachableSinceNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private volatile long backoffEndNanos;

  public LinkFaults(String nodeId, long nowNanos) {
    this.nodeId = nodeId;
    lastCallNanos = unreachableSinceNanos = nowNanos;
    backoffEndNanos = nowNanos - 3 * MAX_BACKOFF_NANOS;
  }

  /** Replaces {@link #selectHandover} while this replica cannot start a transfer. */
  public void reset(long nowNanos) {
    lastCallNanos = unreachableSinceNanos = nowNanos;
    windows.clear();
  }

  /** The value of {@link LinkReport#hasSlowUplink}. Thread-safe. */
  public boolean hasSlowUplink(long nowNanos) {
    return nowNanos - backoffEndNanos < 0;
  }

  /** Returns the peers without those that a quorum of this leader and its peers cannot call. */
  public List<Peer> listReachablePeers(
      List<Peer> peers, List<String> unreachableIds, RaftConfiguration membership) {
    return peers.stream()
        .filter(candidate -> {
          Set<String> failingIds = selectIds(peers, peer -> isFailing(peer, candidate.nodeId()));
          if (unreachableIds.contains(candidate.nodeId())) {
            failingIds.add(nodeId);
          }
          return !membership.isQuorum(failingIds);
        })
        .toList();
  }

  /**
   * @param uncommittedNanos the age of the oldest entry that is not committed
   * @param reachablePeers the result of {@link #listReachablePeers}
   */
  public Optional<Handover> selectHandover(
      long uncommittedNanos,
      List<Peer> reachablePeers,
      RaftConfiguration membership,
      long nowNanos) {
    if (nowNanos - lastCallNanos > MAX_CALL_GAP_NANOS) {
      reset(nowNanos);
    }
    lastCallNanos = nowNanos;
    List<Peer> peers = reachablePeers.stream().filter(peer -> !peer.isSilent()).toList();
    Optional<Handover> handover =
        checkReachability(peers, membership, nowNanos)
            .or(() -> checkReplication(uncommittedNanos, peers, membership, nowNanos));
    handover.ifPresent(_ -> reset(nowNanos));
    return handover;
  }

  private Optional<Handover> checkReachability(
      List<Peer> peers, RaftConfiguration membership, long nowNanos) {
    Set<String> failingIds = selectIds(peers, peer -> isFailing(peer, nodeId));
    if (!membership.isQuorum(failingIds)) {
      unreachableSinceNanos = nowNanos;
    }
    return nowNanos - unreachableSinceNanos < UNREACHABLE_DURATION_NANOS
        ? Optional.empty()
        : peers.stream()
            .filter(peer -> failingIds.contains(peer.nodeId()) && isFit(peer))
            .min(Comparator.comparingLong(peer -> peer.report().quorumRoundTripNanos()))
            .map(peer -> new Handover(peer.nodeId(), Reason.UNREACHABLE));
  }

  private Optional<Handover> checkReplication(
      long uncommittedNanos, List<Peer> peers, RaftConfiguration membership, long nowNanos) {
    updateWindows(uncommittedNanos, peers, nowNanos);
    Set<String> waitingIds = new HashSet<>(windows.keySet());
    waitingIds.removeIf(
        id -> nowNanos - requireNonNull(windows.get(id)).startNanos() < WINDOW_NANOS);
    if (uncommittedNanos < WINDOW_NANOS || !membership.isQuorum(waitingIds)) {
      return Optional.empty();
    }
    Optional<Peer> successor =
        peers.stream()
            .filter(peer -> waitingIds.contains(peer.nodeId()) && isFit(peer))
            .filter(peer -> !peer.report().links().hasSlowUplink())
            .filter(peer -> canWinElection(peer, peers, membership))
            .min(Comparator.comparingLong(peer -> peer.report().quorumRoundTripNanos()));
    successor.ifPresent(_ -> startBackoff(nowNanos));
    return successor.map(peer -> new Handover(peer.nodeId(), Reason.SLOW_UPLINK));
  }

  private void updateWindows(long uncommittedNanos, List<Peer> peers, long nowNanos) {
    windows.keySet().retainAll(selectIds(peers, _ -> true));
    for (Peer peer : peers) {
      LinkReport links = peer.report().links();
      Window window = windows.get(peer.nodeId());
      if (window == null
          || uncommittedNanos == 0
          || links.isBusy()
          || Math.abs(links.receivedBytes() - window.receivedBytes()) >= MIN_WINDOW_BYTES) {
        windows.put(peer.nodeId(), new Window(nowNanos, links.receivedBytes()));
      }
    }
  }

  /** Keeps leadership from returning, and so ends the rotation if every link is slow. */
  private void startBackoff(long nowNanos) {
    backoffNanos =
        nowNanos - backoffEndNanos > 2 * backoffNanos
            ? MIN_BACKOFF_NANOS
            : Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    backoffEndNanos = nowNanos + backoffNanos;
  }

  /** A voter with a longer log, as the leader has, denies its vote. */
  private static boolean canWinElection(
      Peer candidate, List<Peer> peers, RaftConfiguration membership) {
    LinkReport links = candidate.report().links();
    return membership.isQuorum(
        selectIds(
            peers, peer -> links.lastPosition().isAtLeast(peer.report().links().lastPosition())));
  }

  private static boolean isFailing(Peer caller, String targetId) {
    return !caller.isSilent() && caller.report().links().unreachableIds().contains(targetId);
  }

  private static boolean isFit(Peer peer) {
    return peer.report().preference() != LeaderPreference.UNFIT;
  }

  private static Set<String> selectIds(List<Peer> peers, Predicate<Peer> filter) {
    return peers.stream()
        .filter(filter)
        .map(Peer::nodeId)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
