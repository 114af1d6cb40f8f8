package dev.piton.consensus.recovery;

import dev.piton.consensus.storage.RecordCodec;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends probes. Thread-safe. */
final class Prober {
  private static final Logger LOG = LoggerFactory.getLogger(Prober.class);
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final String nodeId;
  private final LossDeclarations declarations;
  private final TransportClient client;
  private final PeerClocks clocks;
  private final DivergenceDetector divergence;
  private final Set<String> unreachablePeerIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> releases = new ConcurrentHashMap<>();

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
          declarations.writeTo(output);
        });
    long startNanos = System.nanoTime();
    return client
        .callPeer(peerId, MessageType.PROBE, request, TIMEOUT)
        .whenComplete((_, error) -> {
          if (error == null && unreachablePeerIds.remove(peerId)) {
            LOG.info("Raft peerId={} is reachable", peerId);
          } else if (error != null && unreachablePeerIds.add(peerId)) {
            LOG.info("Raft peerId={} is unreachable: {}", peerId, error.getMessage());
          }
        })
        .thenApply(response -> {
          PeerState state = receiveResponse(peerId, response);
          clocks.recordSample(peerId, state.timeMillis(), startNanos, System.nanoTime());
          releases.put(peerId, state.release());
          divergence.recordSample(peerId, state.sample());
          return state;
        });
  }

  /** Returns the release in the last response of {@code peerId}, or 0 if it has not responded. */
  int getRelease(String peerId) {
    return releases.getOrDefault(peerId, 0);
  }

  /**
   * Returns the request's {@code responderIds}. Those of releases before 0.3.0 have nothing else.
   */
  Set<String> receiveRequest(byte[] request) throws IOException {
    var input = RecordCodec.openInput(request);
    Set<String> responderIds = Set.copyOf(RecordCodec.readList(input, input::readUTF));
    if (input.available() > 0) {
      declarations.recordContact(input.readUTF(), input);
    }
    return responderIds;
  }

  byte[] encodeResponse(PeerState state) {
    return RecordCodec.encode(output -> {
      output.write(state.encode());
      declarations.writeTo(output);
    });
  }

  private PeerState receiveResponse(String peerId, byte[] response) {
    try {
      var input = RecordCodec.openInput(response);
      PeerState state = PeerState.readFrom(input);
      declarations.recordContact(peerId, input);
      return state;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Probes {@code peerIds} concurrently. Completes with the responses once every probe has ended,
   * or as soon as they satisfy {@code isComplete}.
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
                        result.complete(responses);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(probes).whenComplete((_, _) -> result.complete(Map.copyOf(states)));
    return result;
  }
}
