package dev.piton.consensus.quorum;

import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks peers for their reports. Thread-safe, and never blocks. */
public record ReportClient(TransportClient client) {
  static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final byte[] NO_BODY = {};

  /** Fails at once for a peer that is not known to accept the request. */
  CompletableFuture<VoterReport> requestReport(String peerId) {
    return client
        .callPeer(peerId, MessageType.READ_REPORT, NO_BODY, TIMEOUT)
        .thenApply(response -> {
          try {
            return VoterReport.decode(response, client.getIncarnations());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  boolean isCurrentProcess(String nodeId, long processId) {
    return client.getIncarnations().isCurrent(nodeId, processId);
  }
}
