package dev.piton.store.archive;

import dev.piton.model.CorruptDataException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Deletes what only restores to expired sequences need. The <em>base</em> is the newest checkpoint
 * that is older than the retention; it stays, with everything after it. Every deleted key has a log
 * index below the base's, and no leader writes such a key again. Packs are never deleted.
 *
 * <p>Not thread-safe.
 */
final class ArchivePruner {
  private static final int CONCURRENT_DELETION_COUNT = 16;
  private static final int BATCH_KEY_COUNT = 1000;

  private final ArchivedHistory history;
  private final Duration retention;

  /** The index of the last base before which everything was deleted. */
  private long prunedIndex;

  ArchivePruner(ArchivedHistory history, Duration retention) {
    this.history = history;
    this.retention = retention;
  }

  /**
   * Ends early, and continues in the next call, once {@code isPreempted} holds.
   *
   * @param now confirmed by a majority of the stores, since no deletion can be undone
   */
  void pruneHistory(Instant now, BooleanSupplier isPreempted) throws IOException {
    long expiryMillis = now.minus(retention).toEpochMilli();
    List<String> checkpointKeys = history.listCheckpointKeys();
    Set<String> retainedKeys = new HashSet<>();
    for (int position = 0; position < checkpointKeys.size(); position++) {
      ArchivedHistory.Checkpoint checkpoint;
      try {
        checkpoint = history.readCheckpoint(checkpointKeys.get(position));
      } catch (CorruptDataException _) {
        continue; // No restore can use it.
      }
      checkpoint.files().forEach(item -> retainedKeys.add(history.formatKey(item)));
      if (checkpoint.timeMillis() <= expiryMillis) {
        if (checkpoint.index() > prunedIndex) {
          deleteObjects(checkpointKeys.subList(position + 1, checkpointKeys.size()));
          String firstExpiredKey = history.formatUploadPrefix(checkpoint.index() - 1);
          deleteObjects(
              history.listUploadKeys().stream()
                  .filter(key -> key.compareTo(firstExpiredKey) >= 0 && !retainedKeys.contains(key))
                  .toList());
          deleteSegments(checkpoint.index(), isPreempted);
        }
        return;
      }
    }
  }

  private void deleteSegments(long baseIndex, BooleanSupplier isPreempted) throws IOException {
    List<String> keys = new ArrayList<>();
    history.visitSegments(segment -> {
      if (segment.lastIndex() < baseIndex) {
        keys.add(history.formatKey(segment));
      }
      if (keys.size() == BATCH_KEY_COUNT) {
        deleteObjects(keys);
        keys.clear();
      }
      return !isPreempted.getAsBoolean();
    });
    deleteObjects(keys);
    if (!isPreempted.getAsBoolean()) {
      prunedIndex = baseIndex;
    }
  }

  private void deleteObjects(List<String> keys) {
    Transfers.streamResults(
            keys,
            CONCURRENT_DELETION_COUNT,
            key -> {
              history.bucket().deleteObject(key);
              return key;
            })
        .forEach(_ -> {});
  }
}
