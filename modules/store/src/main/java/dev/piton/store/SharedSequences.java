package dev.piton.store;

import dev.piton.model.Description;
import dev.piton.store.storage.Storage;
import java.util.OptionalLong;

/** Finds the last sequence that no restore has reused. */
final class SharedSequences {
  private SharedSequences() {}

  /** Returns {@link Long#MAX_VALUE} if the history was never restored. */
  static long findLastSharedSequence(Storage storage) {
    OptionalLong recorded = storage.getMain().findRestoredSequence();
    long restoreTimeMillis = storage.getMain().readHistoryId().restoreTimeMillis();
    if (recorded.isPresent() || restoreTimeMillis == 0) {
      return recorded.orElse(Long.MAX_VALUE);
    }
    // Releases before 0.7.0 recorded only the time. The steps do not depend on the tip, so every
    // store finds the same land from before the restore. An imported changeset can have any time.
    long tipSequence = storage.getMain().readTip().sequence();
    long sequence = 0;
    for (long step = Long.highestOneBit(tipSequence); step > 0; step >>= 1) {
      if (sequence + step <= tipSequence) {
        Description description =
            storage
                .getObjects()
                .readChangeset(storage.getMain().readChangesetId(sequence + step))
                .description();
        if (description.gitCommit() == null
            && description.time().toInstant().toEpochMilli() < restoreTimeMillis) {
          sequence += step;
        }
      }
    }
    return sequence;
  }
}
