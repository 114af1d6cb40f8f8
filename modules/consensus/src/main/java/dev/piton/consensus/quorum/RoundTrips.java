package dev.piton.consensus.quorum;

import dev.piton.consensus.storage.RaftConfiguration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Measures the round trip to each voter, and keeps its last report. Thread-safe. */
public final class RoundTrips {
  /** The round trip to a peer that fails. Multiples of it do not overflow. */
  public static final long UNREACHABLE_NANOS = Long.MAX_VALUE / 16;

  private static final long SILENCE_NANOS = Duration.ofMillis(450).toNanos();

  /**
   * A peer whose last request did not fail.
   *
   * @param isSilent whether {@code report} is too old to show that the peer is still reachable
   */
  public record Peer(String nodeId, long roundTripNanos, VoterReport report, boolean isSilent) {}

  private final String nodeId;
  private final ReportClient client;
  private final Map<String, Link> links = new ConcurrentHashMap<>();
  private volatile long quorumNanos = UNREACHABLE_NANOS;

  public RoundTrips(String nodeId, ReportClient client) {
    this.nodeId = nodeId;
    this.client = client;
  }

  /** Updates {@link #getQuorumNanos}, and sends the next requests. One thread calls it. */
  public void samplePeers(RaftConfiguration membership) {
    Set<String> peerIds = membership.getAllVoterIds();
    peerIds.remove(nodeId);
    links.keySet().retainAll(peerIds);
    quorumNanos = computeQuorumNanos(membership);
    for (String peerId : peerIds) {
      Link link = links.computeIfAbsent(peerId, _ -> new Link());
      long startNanos = System.nanoTime();
      link.recordRequest(startNanos);
      var _ =
          client
              .requestReport(peerId)
              .whenComplete((report, _) -> link.recordResponse(startNanos, report));
    }
  }

  private long computeQuorumNanos(RaftConfiguration membership) {
    Set<String> nearIds = new HashSet<>(Set.of(nodeId));
    if (membership.isQuorum(nearIds)) {
      return 0;
    }
    for (Peer peer : listPeers()) {
      nearIds.add(peer.nodeId());
      if (membership.isQuorum(nearIds)) {
        return peer.roundTripNanos();
      }
    }
    return UNREACHABLE_NANOS;
  }

  /** Returns the time in which a quorum responds to this replica. */
  public long getQuorumNanos() {
    return quorumNanos;
  }

  public boolean hearsQuorum(RaftConfiguration membership) {
    Set<String> heardIds = new HashSet<>(Set.of(nodeId));
    listPeers().stream().filter(peer -> !peer.isSilent()).map(Peer::nodeId).forEach(heardIds::add);
    return membership.isQuorum(heardIds);
  }

  /** Returns the peers whose calls have failed or been unanswered for {@code duration}. */
  public List<String> listUnreachableIds(Duration duration) {
    long nowNanos = System.nanoTime();
    return links.entrySet().stream()
        .filter(entry -> entry.getValue().getFailureNanos(nowNanos) >= duration.toNanos())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the nearest first. */
  public List<Peer> listPeers() {
    long nowNanos = System.nanoTime();
    return links.entrySet().stream()
        .<Peer>mapMulti((entry, sink) -> {
          Peer peer = entry.getValue().findPeer(entry.getKey(), nowNanos);
          if (peer != null) {
            sink.accept(peer);
          }
        })
        .sorted(Comparator.comparingLong(Peer::roundTripNanos))
        .toList();
  }

  private static final class Link {
    private final Deque<Long> pendingStartNanos = new ArrayDeque<>();
    private long lastSampleNanos = UNREACHABLE_NANOS;
    private long previousSampleNanos = UNREACHABLE_NANOS;
    private long lastResponseNanos;
    private @Nullable VoterReport lastReport;

    /** The start of the first request since the last report. */
    private OptionalLong unansweredSinceNanos = OptionalLong.empty();

    synchronized long getFailureNanos(long nowNanos) {
      return nowNanos - unansweredSinceNanos.orElse(nowNanos);
    }

    synchronized void recordRequest(long startNanos) {
      unansweredSinceNanos = OptionalLong.of(unansweredSinceNanos.orElse(startNanos));
      pendingStartNanos.addLast(startNanos);
    }

    synchronized void recordResponse(long startNanos, @Nullable VoterReport report) {
      pendingStartNanos.remove(startNanos);
      lastResponseNanos = System.nanoTime();
      lastReport = report;
      if (report != null) {
        unansweredSinceNanos = OptionalLong.empty();
      }
      previousSampleNanos = lastSampleNanos;
      lastSampleNanos = report == null ? UNREACHABLE_NANOS : lastResponseNanos - startNanos;
    }

    /** The round trip is what two requests in a row have reached, completed or not. */
    synchronized @Nullable Peer findPeer(String peerId, long nowNanos) {
      if (lastReport == null) {
        return null;
      }
      long pendingNanos =
          nowNanos - pendingStartNanos.stream().skip(1).findFirst().orElse(nowNanos);
      long roundTripNanos = Math.max(pendingNanos, Math.min(lastSampleNanos, previousSampleNanos));
      return new Peer(
          peerId, roundTripNanos, lastReport, nowNanos - lastResponseNanos > SILENCE_NANOS);
    }
  }
}
