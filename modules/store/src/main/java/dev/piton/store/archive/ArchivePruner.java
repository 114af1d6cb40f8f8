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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what only restores to expired sequences need. The <em>base</em> is the newest checkpoint
 * that is older than the retention and intact; it stays, with everything after it. Every deleted
 * key has a log index below the base's, and no leader writes such a key again. Packs are never
 * deleted.
 *
 * <p>Not thread-safe.
 */
final class ArchivePruner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchivePruner.class);
  private static final int CONCURRENT_DELETION_COUNT = 16;
  private static final int BATCH_KEY_COUNT = 1000;

  private final ArchivedHistory history;
  private final ArchiveScrubber scrubber;
  private final Duration retention;

  /** Kept so that each pass does not download a damaged checkpoint again. */
  private final Set<Long> damagedIndexes = new HashSet<>();

  /** The index of the last base before which everything was deleted. */
  private long prunedIndex;

  ArchivePruner(ArchivedHistory history, ArchiveScrubber scrubber, Duration retention) {
    this.scrubber = scrubber;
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
      if (checkpoint.timeMillis() <= expiryMillis && !damagedIndexes.contains(checkpoint.index())) {
        if (checkpoint.index() > prunedIndex) {
          try {
            if (!verifyFiles(checkpoint, isPreempted)) {
              return;
            }
          } catch (CorruptDataException e) {
            LOGGER.error(
                "the checkpoint of sequence={} is damaged, so pruning keeps what precedes it: {}",
                checkpoint.sequence(),
                e.getMessage());
            damagedIndexes.add(checkpoint.index());
            continue;
          }
          List<String> expiredKeys = checkpointKeys.subList(position + 1, checkpointKeys.size());
          deleteObjects(
              expiredKeys.stream()
                  .map(key -> history.formatTipKey(ArchivedHistory.parseNumber(key)))
                  .toList());
          deleteObjects(expiredKeys);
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

  /**
   * Checks the files' hashes as a restore does, but for packs that the scrub has verified. Returns
   * false once {@code isPreempted} holds, and throws {@link CorruptDataException} at any damage.
   */
  private boolean verifyFiles(ArchivedHistory.Checkpoint checkpoint, BooleanSupplier isPreempted)
      throws IOException {
    for (ArchivedHistory.ArchivedFile item : checkpoint.files()) {
      if (isPreempted.getAsBoolean()) {
        return false;
      }
      if (!item.isPack() || !scrubber.isIntact(item)) {
        history.locateFile(item).verifyFile(item.file());
      }
    }
    return true;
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
