package dev.piton.consensus.recovery;

import dev.piton.consensus.storage.RecordCodec;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.OutdatedPeerException;
import dev.piton.consensus.transport.TransportClient;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends probes. Thread-safe. */
final class Prober {
  private static final Logger LOG = LoggerFactory.getLogger(Prober.class);
  static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofMillis(250);

  private final String nodeId;

  private final LossDeclarations declarations;
  private final TransportClient client;
  private final PeerClocks clocks;
  private final DivergenceDetector divergence;
  private final Set<String> unreachablePeerIds = ConcurrentHashMap.newKeySet();
  private final Set<String> outdatedPeerIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> releases = new ConcurrentHashMap<>();
  private volatile boolean starting = true;

  Prober(
      String nodeId,
      TransportClient client,
      PeerClocks clocks,
      LossDeclarations declarations,
      DivergenceDetector divergence) {
    this.nodeId = nodeId;
    this.declarations = declarations;
    this.clocks = clocks;
    this.divergence = divergence;
    this.client = client;
  }

  /**
   * @param responderIds if not empty, the peer fences all other nodes before it responds
   */
  CompletableFuture<PeerState> probePeer(String peerId, Set<String> responderIds) {
    byte[] request =
        RecordCodec.encode(output -> {
          RecordCodec.writeList(output, responderIds, output::writeUTF);
          output.writeUTF(nodeId);
          output.writeLong(client.getIncarnations().getProcessId());
          output.writeBoolean(starting);
          output.writeBoolean(client.getIncarnations().isRegistered());
          client.getIncarnations().writeTo(output);
          declarations.writeTo(output);
        });
    long startNanos = System.nanoTime();
    return client
        .callPeer(peerId, MessageType.PROBE, request, TIMEOUT)
        .thenApply(response -> {
          PeerState state = receiveResponse(peerId, response);
          clocks.recordSample(peerId, state.timeMillis(), startNanos, System.nanoTime());
          releases.put(peerId, state.release());
          divergence.recordSample(peerId, state.sample());
          return state;
        })
        .whenComplete((_, error) -> recordReachability(peerId, error));
  }

  private void recordReachability(String peerId, @Nullable Throwable error) {
    if (error == null) {
      if (unreachablePeerIds.remove(peerId)) {
        LOG.info("Raft peerId={} is reachable", peerId);
      }
      outdatedPeerIds.remove(peerId);
      return;
    }
    releases.remove(peerId); // It may return with another release.
    if (unreachablePeerIds.add(peerId)) {
      LOG.info("Raft peerId={} is unreachable: {}", peerId, error.getMessage());
    }
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof OutdatedPeerException && outdatedPeerIds.add(peerId)) {
        LOG.error("{}", cause.getMessage());
      }
    }
  }

  /** Returns the release in the last response of {@code peerId}, or 0 if its last probe failed. */
  int getRelease(String peerId) {
    return releases.getOrDefault(peerId, 0);
  }

  /** Returns the request's {@code responderIds}. An anonymous one has nothing else. */
  Set<String> receiveRequest(byte[] request) throws IOException {
    var input = RecordCodec.openInput(request);
    Set<String> responderIds = Set.copyOf(RecordCodec.readList(input, input::readUTF));
    if (input.available() > 0) {
      String peerId = input.readUTF();
      long processId = input.readLong();
      boolean isStarting = input.readBoolean();
      boolean isRegistered = input.readBoolean();
      // Otherwise a restart of a replaced machine would supersede its replacement.
      if (!isRegistered && client.reachesOtherProcess(peerId, processId)) {
        // A call that times out closes a connection whose process has ended.
        var _ = client.callPeer(peerId, MessageType.PROBE, encodeAnonymousRequest(), TIMEOUT);
        throw new IOException(
            "nodeId=%s reaches another process at its address for peerId=%s"
                .formatted(nodeId, peerId));
      }
      client.getIncarnations().mergeFrom(input);
      if (isStarting && isRegistered) {
        client.getIncarnations().confirmRegistration(peerId);
      }
      declarations.recordContact(peerId, input);
    }
    return responderIds;
  }

  /** Returns a request without any effect on its receiver. */
  static byte[] encodeAnonymousRequest() {
    return RecordCodec.encode(output -> output.writeInt(0));
  }

  /** From now on, peers respond without first syncing this process's registration. */
  void finishStart() {
    starting = false;
  }

  byte[] encodeResponse(PeerState state) {
    return RecordCodec.encode(output -> {
      output.write(state.encode());
      client.getIncarnations().writeTo(output);
      declarations.writeTo(output);
      output.writeBoolean(true); // Keeps an empty store of release 0.6.0 from beginning a log.
      output.writeBoolean(true); // To release 0.6.0: no voter runs an earlier release.
    });
  }

  PeerState receiveResponse(String peerId, byte[] response) {
    try {
      var input = RecordCodec.openInput(response);
      PeerState state = PeerState.readFrom(input);
      client.getIncarnations().mergeFrom(input);
      declarations.recordContact(peerId, input);
      var _ = input.readBoolean(); // Only the response of a release before 0.6.0 lacks it.
      return state;
    } catch (EOFException e) {
      throw new UncheckedIOException(new OutdatedPeerException(peerId, e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Probes {@code peerIds} concurrently. Completes with the responses once every probe has ended,
   * or shortly after they satisfy {@code isComplete}.
   */
  CompletableFuture<Map<String, PeerState>> probePeers(
      Set<String> peerIds, Set<String> responderIds, Predicate<Map<String, PeerState>> isComplete) {
    Map<String, PeerState> states = new ConcurrentHashMap<>();
    var result = new CompletableFuture<Map<String, PeerState>>();
    CompletableFuture<?>[] probes =
        peerIds.stream()
            .map(peerId ->
                probePeer(peerId, responderIds)
                    .thenAccept(state -> {
                      states.put(peerId, state);
                      Map<String, PeerState> responses = Map.copyOf(states);
                      if (isComplete.test(responses)) {
                        // A peer that is left out gets fenced, so a slightly slower one is awaited.
                        var _ =
                            result.completeOnTimeout(
                                responses, STRAGGLER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(probes).whenComplete((_, _) -> result.complete(Map.copyOf(states)));
    return result;
  }
}
