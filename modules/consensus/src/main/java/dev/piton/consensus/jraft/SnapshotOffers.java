package dev.piton.consensus.jraft;

import dev.piton.consensus.storage.SnapshotStore;
import dev.piton.consensus.storage.StoredSnapshot;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The snapshots that this replica keeps for the peers that download from it instead of the leader.
 * Thread-safe.
 */
final class SnapshotOffers {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  private final SnapshotStore store;
  private final Runnable snapshotRequester;
  private final Map<RaftSnapshotReader, Long> lastUseNanos = new HashMap<>();

  SnapshotOffers(SnapshotStore store, Runnable snapshotRequester) {
    this.store = store;
    this.snapshotRequester = snapshotRequester;
  }

  /**
   * Returns the encoded metadata of a snapshot that reaches {@code minIndex}. If there is none yet,
   * requests one and returns no bytes.
   */
  synchronized byte[] offerSnapshot(long minIndex) {
    RaftSnapshotReader offer =
        lastUseNanos.keySet().stream()
            .filter(reader -> getIndex(reader) >= minIndex)
            .findFirst()
            .orElse(null);
    if (offer == null) {
      StoredSnapshot latest = store.acquireLatest();
      if (latest == null || latest.getPosition().index() < minIndex) {
        store.releaseSnapshot(latest);
        snapshotRequester.run();
        return new byte[0];
      }
      offer = new RaftSnapshotReader(store, latest);
    }
    lastUseNanos.put(offer, System.nanoTime());
    return offer.load().toByteArray();
  }

  synchronized void recordRead(long snapshotIndex) {
    lastUseNanos.replaceAll(
        (reader, nanos) -> getIndex(reader) == snapshotIndex ? System.nanoTime() : nanos);
  }

  /** The owner calls it periodically. */
  synchronized void expireOffers() {
    Map.copyOf(lastUseNanos)
        .forEach((reader, nanos) -> {
          if (System.nanoTime() - nanos > IDLE_TIMEOUT.toNanos()) {
            lastUseNanos.remove(reader);
            reader.close();
          }
        });
  }

  private static long getIndex(RaftSnapshotReader reader) {
    return reader.snapshot.getPosition().index();
  }
}
