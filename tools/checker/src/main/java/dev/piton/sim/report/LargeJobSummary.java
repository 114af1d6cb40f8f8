package dev.piton.sim.report;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Peer;
import dev.piton.sim.report.Report.Latency;
import dev.piton.sim.report.Report.PeerRatio;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Compares large jobs with their repetitions by {@code tar x}. Not thread-safe. */
final class LargeJobSummary {
  /** What tar is given for the read of main that it does not make. */
  private static final double ALLOWANCE_MILLIS = 100;

  private final Map<String, List<Peer>> peersByKind = new TreeMap<>();

  void addPeer(Peer peer, boolean isOnNewHost) {
    String kind = peer.plan().describeKind() + (isOnNewHost ? "/new_host" : "");
    peersByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(peer);
  }

  Map<String, PeerRatio> toRatios() {
    Map<String, PeerRatio> ratios = new TreeMap<>();
    peersByKind.forEach((kind, peers) ->
        ratios.put(
            kind,
            new PeerRatio(
                peers.size(),
                getMedian(peers, peer -> getMillis(peer.job())),
                getMedian(peers, peer -> peer.tarMicros() / 1000.0),
                getMedian(
                    peers,
                    peer ->
                        getMillis(peer.job()) / (peer.tarMicros() / 1000.0 + ALLOWANCE_MILLIS)))));
    return ratios;
  }

  private static double getMillis(Call call) {
    return call.outcome().hasResult()
        ? (call.endMicros() - call.dueMicros()) / 1000.0
        : Latency.INFINITE_MS;
  }

  private static double getMedian(List<Peer> peers, ToDoubleFunction<Peer> value) {
    return TierCounters.round(
        peers.stream().mapToDouble(value).sorted().toArray()[peers.size() / 2]);
  }
}
