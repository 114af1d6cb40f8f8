package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import dev.piton.consensus.quorum.ReportClient;
import dev.piton.consensus.storage.RecordCodec;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses where a snapshot comes from. Every snapshot holds only committed entries, so a near
 * peer's can replace that of a distant leader if it reaches at least as far. Thread-safe.
 */
final class SnapshotSources {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSources.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_POLL_COUNT = 300;

  /** Another store has other files, so one failure does not discard what was downloaded. */
  private static final int MAX_FAILURE_COUNT = 3;

  private final String nodeId;
  private final ReplicaStorage storage;
  private final TransportClient client;
  private final AtomicInteger failureCount = new AtomicInteger();

  SnapshotSources(String nodeId, ReplicaStorage storage, TransportClient client) {
    this.nodeId = nodeId;
    this.storage = storage;
    this.client = client;
  }

  /** Returns {@code request} with the source's snapshot and address. It may wait for peers. */
  InstallSnapshotRequest addressRequest(InstallSnapshotRequest request) {
    String leaderId = PeerId.parsePeer(request.getServerId()).getIp();
    String peerId = findNearPeer(leaderId, request.getMeta().getLastIncludedIndex());
    SnapshotMeta offer = peerId == null ? null : requestOffer(peerId, request.getMeta());
    // A replica's log must not end in a later term than its own.
    if (peerId == null || offer == null || offer.getLastIncludedTerm() > request.getTerm()) {
      return withSource(request, leaderId, request.getMeta());
    }
    return withSource(request, peerId, offer);
  }

  void recordInstall(boolean isSuccessful) {
    failureCount.updateAndGet(count -> isSuccessful ? 0 : Math.min(count + 1, MAX_FAILURE_COUNT));
  }

  private @Nullable String findNearPeer(String leaderId, long snapshotIndex) {
    if (failureCount.get() >= MAX_FAILURE_COUNT
        || storage.getSnapshotPosition().index() >= snapshotIndex) {
      return null;
    }
    List<String> peerIds =
        client.listKnownNodeIds().stream()
            .filter(id -> !id.equals(nodeId) && !id.equals(leaderId))
            .toList();
    return new ReportClient(client).findNearPeer(peerIds, leaderId).orElse(null);
  }

  private @Nullable SnapshotMeta requestOffer(String peerId, SnapshotMeta required) {
    byte[] request =
        RecordCodec.encode(output -> output.writeLong(required.getLastIncludedIndex()));
    try {
      for (int pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
        byte[] response =
            client.callPeer(peerId, MessageType.OFFER_SNAPSHOT, request, CALL_TIMEOUT).get();
        if (response.length > 0) {
          return SnapshotMeta.parseFrom(response);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (ExecutionException | IOException e) {
      LOG.info("peerId={} offers no snapshot: {}", peerId, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return null;
  }

  private static InstallSnapshotRequest withSource(
      InstallSnapshotRequest request, String sourceId, SnapshotMeta snapshot) {
    return request.toBuilder()
        .setMeta(snapshot)
        .setUri(RaftSnapshotStorage.createDownloadUri(sourceId, snapshot.getLastIncludedIndex()))
        .build();
  }
}
