package dev.piton.consensus.quorum;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** Asks peers for their reports. Thread-safe. */
public record ReportClient(TransportClient client) implements OverlappedReads.ReportSource {
  static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MIN_DISTANCE = Duration.ofMillis(20);
  private static final byte[] NO_BODY = {};

  @Override
  public CompletableFuture<VoterReport> requestReport(String peerId) {
    return client
        .callPeer(peerId, MessageType.READ_REPORT, NO_BODY, TIMEOUT)
        .thenApply(this::decodeReport);
  }

  @Override
  public CompletableFuture<VoterReport> requestReportOnAlternateConnection(String peerId) {
    return client
        .callPeerOnAlternateConnection(peerId, MessageType.READ_REPORT, NO_BODY, TIMEOUT)
        .thenApply(this::decodeReport);
  }

  private VoterReport decodeReport(byte[] response) {
    try {
      return VoterReport.decode(response, client.getIncarnations());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns a fit peer that responds in under half of the time of {@code leaderId}, and clearly
   * sooner. Of several it is the first by name, so that a repeated search finds the same.
   */
  public Optional<String> findNearPeer(Collection<String> peerIds, String leaderId) {
    long startNanos = System.nanoTime();
    Map<String, Long> roundTripNanos = new ConcurrentSkipListMap<>();
    for (String peerId : peerIds) {
      var _ =
          requestReport(peerId)
              .thenAccept(report -> {
                if (report.preference() != LeaderPreference.UNFIT) {
                  roundTripNanos.put(peerId, System.nanoTime() - startNanos);
                }
              });
    }
    long leaderNanos =
        requestReport(leaderId).handle((_, _) -> System.nanoTime() - startNanos).join();
    return roundTripNanos.entrySet().stream()
        .filter(peer -> 2 * peer.getValue() + MIN_DISTANCE.toNanos() < leaderNanos)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  @Override
  public boolean isCurrentProcess(String nodeId, long processId) {
    return client.getIncarnations().isCurrent(nodeId, processId);
  }
}
