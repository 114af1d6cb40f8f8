package dev.piton.consensus.recovery;

import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.Voter;
import dev.piton.consensus.storage.RecordCodec;
import dev.piton.consensus.transport.AddressBook;
import dev.piton.consensus.transport.Incarnations;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.MutualTls;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Probes the configured peers on behalf of a store whose own log may not open. */
public final class PeerSurvey {
  /** A peer may have to open its database and scan its log. */
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(10);

  private PeerSurvey() {}

  /** Returns the responses by node id, within a few seconds. */
  public static Map<String, PeerState> probePeers(ReplicatedLogOptions options)
      throws IOException, InterruptedException {
    Map<String, PeerState> states = new HashMap<>();
    for (var response :
        callPeers(options, MessageType.PROBE, Prober.encodeAnonymousRequest(), Prober.TIMEOUT)
            .entrySet()) {
      states.put(response.getKey(), PeerState.readFrom(RecordCodec.openInput(response.getValue())));
    }
    return states;
  }

  /** Returns the values that peers have for the record {@code key}. */
  public static List<byte[]> readRecords(ReplicatedLogOptions options, byte[] key)
      throws IOException, InterruptedException {
    return List.copyOf(callPeers(options, MessageType.READ_RECORD, key, RECORD_TIMEOUT).values());
  }

  private static Map<String, byte[]> callPeers(
      ReplicatedLogOptions options, MessageType type, byte[] request, Duration timeout)
      throws IOException, InterruptedException {
    Set<String> peerIds =
        options.voters().stream()
            .map(Voter::nodeId)
            .filter(id -> !id.equals(options.nodeId()))
            .collect(Collectors.toSet());
    try (var client =
        new TransportClient(
            options.nodeId(),
            new MutualTls(options.tls()),
            new AddressBook(null, options.voters()),
            new Incarnations(options.nodeId(), null, _ -> {}))) {

      Map<String, CompletableFuture<byte[]>> calls = new HashMap<>();
      peerIds.forEach(id -> calls.put(id, client.callPeer(id, type, request, timeout)));
      Map<String, byte[]> responses = new HashMap<>();
      for (var call : calls.entrySet()) {
        while (!call.getValue().isDone()) {
          Thread.sleep(10);
          client.expireCalls();
        }
        if (!call.getValue().isCompletedExceptionally()) {
          responses.put(call.getKey(), call.getValue().resultNow());
        }
      }
      return responses;
    }
  }
}
