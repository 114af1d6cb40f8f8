package dev.piton.consensus;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Fingerprints of a state machine's recent states. Replicas that applied the same entries have the
 * same fingerprint at each index, in every release. Thread-safe.
 */
public final class StateHistory {
  private static final int MAX_CHANGE_COUNT = 16_384;

  /** The fingerprint of the state after the entry {@code index}. */
  public record Sample(long index, String fingerprint) {
    public static final Sample EMPTY = new Sample(0, "");
  }

  private final NavigableMap<Long, String> changes = new TreeMap<>();
  private Sample latest = Sample.EMPTY;

  /** The machine calls it after every entry. */
  public synchronized void recordState(long index, String fingerprint) {
    if (changes.isEmpty() || !fingerprint.equals(latest.fingerprint())) {
      changes.put(index, fingerprint);
    }
    if (changes.size() > MAX_CHANGE_COUNT) {
      changes.pollFirstEntry();
    }
    latest = new Sample(index, fingerprint);
  }

  /** Records a state that does not follow from the previous one, such as a loaded snapshot. */
  public synchronized void resetState(long index, String fingerprint) {
    changes.clear();
    recordState(index, fingerprint);
  }

  public synchronized Sample getLatest() {
    return latest;
  }

  /** Returns nothing for an index that is not applied yet, or is no longer recorded. */
  public synchronized Optional<String> findFingerprint(long index) {
    return index > latest.index()
        ? Optional.empty()
        : Optional.ofNullable(changes.floorEntry(index)).map(Map.Entry::getValue);
  }
}
