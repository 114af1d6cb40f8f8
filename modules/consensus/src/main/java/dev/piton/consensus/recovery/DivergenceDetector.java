package dev.piton.consensus.recovery;

import dev.piton.consensus.StateHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the states that peers report in probes with this replica's own at the same index. A
 * result stays until the next comparison with that peer. Thread-safe, and free of I/O.
 */
public final class DivergenceDetector {
  private final StateHistory history;
  private final Map<String, StateHistory.Sample> pendingSamples = new HashMap<>();
  private final Map<String, Boolean> agreementByPeerId = new HashMap<>();

  public DivergenceDetector(StateHistory history) {
    this.history = history;
  }

  public StateHistory.Sample getLocalSample() {
    return history.getLatest();
  }

  synchronized void recordSample(String peerId, StateHistory.Sample sample) {
    if (sample.index() == 0) { // The peer was emptied, or runs a release that reports no state.
      pendingSamples.remove(peerId);
      agreementByPeerId.remove(peerId);
    } else {
      compareSamples();
      // A replica that stays behind would never reach the newest sample.
      pendingSamples.putIfAbsent(peerId, sample);
    }
  }

  private void compareSamples() {
    pendingSamples
        .entrySet()
        .removeIf(entry -> {
          StateHistory.Sample sample = entry.getValue();
          if (sample.index() > history.getLatest().index()) {
            return false;
          }
          history
              .findFingerprint(sample.index())
              .ifPresent(local ->
                  agreementByPeerId.put(entry.getKey(), local.equals(sample.fingerprint())));
          return true;
        });
  }

  public synchronized List<String> listDifferingPeers(List<String> voterIds) {
    compareSamples();
    return voterIds.stream().filter(id -> !agreementByPeerId.getOrDefault(id, true)).toList();
  }

  /** Returns whether a voter differs, and no majority is known to have this replica's state. */
  public synchronized boolean isDiverged(List<String> voterIds) {
    return !listDifferingPeers(voterIds).isEmpty()
        && 1 + voterIds.stream().filter(id -> agreementByPeerId.getOrDefault(id, false)).count()
            <= voterIds.size() / 2;
  }
}
