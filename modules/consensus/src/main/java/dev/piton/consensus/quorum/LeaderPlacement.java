package dev.piton.consensus.quorum;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.quorum.RoundTrips.Peer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when a leader hands over because of where it runs: its network is bad, or another voter
 * is preferred. Raft deposes no leader whose heartbeats still arrive. Safety does not depend on
 * these rules. Free of I/O. One thread calls it, about every 100 ms.
 */
public final class LeaderPlacement {
  /** Above the jitter of a loaded machine. */
  private static final long MIN_GAIN_NANOS = Duration.ofMillis(100).toNanos();

  private static final long SLOW_DURATION_NANOS = Duration.ofMillis(400).toNanos();

  /** After a longer gap between calls, this process has stalled, and its samples are invalid. */
  private static final long MAX_CALL_GAP_NANOS = Duration.ofMillis(250).toNanos();

  /** A region that has just returned may fail again, and its caches are still catching up. */
  private static final long PREFERRED_DURATION_NANOS = Duration.ofSeconds(5).toNanos();

  /** With this much in flight, the leader's own entries may be what fills a link. */
  private static final long BULK_BYTES = 1 << 20;

  private static final long BULK_DURATION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMinutes(5).toNanos();

  /** Why leadership moves. */
  public enum Reason {
    /** The successor reaches a quorum in under half of the leader's time. */
    SLOW_NETWORK,
    /**
     * As {@link #SLOW_NETWORK}, and the leader hears no quorum, so it may not learn when the
     * successor has every entry.
     */
    SILENT_NETWORK,
    PREFERENCE,
    /** The calls of a quorum to the leader fail. */
    UNREACHABLE,
    /** The leader's entries do not reach a quorum, so the successor takes over without them. */
    SLOW_UPLINK
  }

  /** A handover that should start now. */
  public record Handover(String successorId, Reason reason) {}

  /** The state of a leader that may start a transfer. */
  public record Leader(
      LeaderPreference preference, long quorumNanos, boolean hearsQuorum, long pendingBytes) {}

  private final Map<String, Long> preferredSinceNanos = new HashMap<>();
  private long lastCallNanos;
  private long slowSinceNanos;
  private long bulkEndNanos;
  private long backoffEndNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  public LeaderPlacement(long nowNanos) {
    lastCallNanos = slowSinceNanos = bulkEndNanos = nowNanos;
    backoffEndNanos = nowNanos - MAX_BACKOFF_NANOS;
  }

  /** Replaces {@link #selectHandover} while this replica cannot start a transfer. */
  public void reset(long nowNanos) {
    lastCallNanos = slowSinceNanos = nowNanos;
    preferredSinceNanos.clear();
  }

  public Optional<Handover> selectHandover(Leader leader, List<Peer> peers, long nowNanos) {
    if (nowNanos - lastCallNanos > MAX_CALL_GAP_NANOS) {
      slowSinceNanos = nowNanos;
    }
    lastCallNanos = nowNanos;
    if (leader.pendingBytes() >= BULK_BYTES) {
      bulkEndNanos = nowNanos + BULK_DURATION_NANOS;
    }
    List<Peer> candidates =
        peers.stream()
            .filter(peer -> peer.report().preference() != LeaderPreference.UNFIT)
            // While this leader hears a quorum, a silent peer is the one that is cut off.
            .filter(peer -> !peer.isSilent() || !leader.hearsQuorum())
            .sorted(Comparator.comparingLong(LeaderPlacement::getQuorumNanos))
            .toList();
    // The preferred stores may share the link of the one that has reported it as slow.
    boolean hasSlowUplink = peers.stream().anyMatch(peer -> peer.report().links().hasSlowUplink());
    Optional<Handover> handover =
        selectFasterPeer(leader, candidates, nowNanos)
            .or(() ->
                selectPreferredPeer(leader, hasSlowUplink ? List.of() : candidates, nowNanos));
    handover.ifPresent(_ -> reset(nowNanos));
    return handover;
  }

  private Optional<Handover> selectFasterPeer(Leader leader, List<Peer> candidates, long nowNanos) {
    List<Peer> faster =
        candidates.stream()
            .filter(peer -> isMuchSlower(leader.quorumNanos(), getQuorumNanos(peer)))
            .toList();
    if (faster.isEmpty()) {
      slowSinceNanos = nowNanos;
      return Optional.empty();
    }
    Peer successor =
        faster.stream().filter(LeaderPlacement::isPreferred).findFirst().orElse(faster.getFirst());
    boolean isSilent = !leader.hearsQuorum();
    if (nowNanos - slowSinceNanos < SLOW_DURATION_NANOS
        || (!isSilent && (nowNanos - backoffEndNanos < 0 || nowNanos - bulkEndNanos < 0))) {
      return Optional.empty();
    }
    if (isSilent) {
      // This leader is about to step down anyway.
      return Optional.of(new Handover(successor.nodeId(), Reason.SILENT_NETWORK));
    }
    // Limits the rotation if leading is what makes each store's network slow.
    backoffNanos =
        nowNanos - backoffEndNanos > 2 * backoffNanos
            ? MIN_BACKOFF_NANOS
            : Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    backoffEndNanos = nowNanos + backoffNanos;
    return Optional.of(new Handover(successor.nodeId(), Reason.SLOW_NETWORK));
  }

  private Optional<Handover> selectPreferredPeer(
      Leader leader, List<Peer> candidates, long nowNanos) {
    long fastestNanos =
        candidates.stream()
            .mapToLong(LeaderPlacement::getQuorumNanos)
            .reduce(leader.quorumNanos(), Math::min);
    // The margin keeps a peer near the limit from taking leadership and handing it over in turn.
    List<String> preferredIds =
        candidates.stream()
            .filter(peer -> leader.preference() != LeaderPreference.PREFERRED && isPreferred(peer))
            .filter(peer -> !peer.isSilent())
            .filter(peer -> !isMuchSlower(getQuorumNanos(peer) * 9 / 8, fastestNanos))
            .map(Peer::nodeId)
            .toList();
    preferredSinceNanos.keySet().retainAll(preferredIds);
    preferredIds.forEach(id -> preferredSinceNanos.putIfAbsent(id, nowNanos));
    return preferredSinceNanos.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue() >= PREFERRED_DURATION_NANOS)
        // A handover fails the uploads in progress.
        .filter(_ -> nowNanos - bulkEndNanos >= 0)
        .findFirst()
        .map(entry -> new Handover(entry.getKey(), Reason.PREFERENCE));
  }

  private static boolean isMuchSlower(long nanos, long otherNanos) {
    return nanos > 2 * otherNanos && nanos - otherNanos > MIN_GAIN_NANOS;
  }

  private static boolean isPreferred(Peer peer) {
    return peer.report().preference() == LeaderPreference.PREFERRED;
  }

  private static long getQuorumNanos(Peer peer) {
    return peer.report().quorumRoundTripNanos();
  }
}
