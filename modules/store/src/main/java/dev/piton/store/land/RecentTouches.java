package dev.piton.store.land;

import dev.piton.model.RepositoryPath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The last touch of each path and directory after a floor sequence, through the speculative tip. It
 * covers the time between a land's check against the index and its turn in the sequencer. Old
 * touches are dropped a generation at a time. Not thread-safe.
 */
final class RecentTouches {
  private static final int MIN_GENERATION_SIZE = 4096;
  private static final int MAX_GENERATION_SIZE = 300_000;

  private static final class Generation {
    private final long floorSequence;
    private final Map<RepositoryPath, Long> filesAndDirectories = new HashMap<>();
    private final Map<RepositoryPath, Long> files = new HashMap<>();

    Generation(long floorSequence) {
      this.floorSequence = floorSequence;
    }

    boolean hasConflict(RepositoryPath path, long afterSequence) {
      if (filesAndDirectories.getOrDefault(path, 0L) > afterSequence) {
        return true;
      }
      for (RepositoryPath parent = path.getParent();
          !parent.isRoot();
          parent = parent.getParent()) {
        if (files.getOrDefault(parent, 0L) > afterSequence) {
          return true;
        }
      }
      return false;
    }
  }

  private Generation older;
  private Generation newer;

  RecentTouches(long floorSequence) {
    older = new Generation(floorSequence);
    newer = new Generation(floorSequence);
  }

  /** Returns false only if no touch after {@code afterSequence} conflicts with {@code paths}. */
  boolean mayConflict(List<RepositoryPath> paths, long afterSequence) {
    if (afterSequence < older.floorSequence) {
      return true;
    }
    for (RepositoryPath path : paths) {
      if (newer.hasConflict(path, afterSequence)
          || (afterSequence < newer.floorSequence && older.hasConflict(path, afterSequence))) {
        return true;
      }
    }
    return false;
  }

  void addFile(RepositoryPath path, Long sequence) {
    newer.files.put(path, sequence);
    RepositoryPath current = path;
    // The root is its own parent, so the loop ends there at the latest.
    while (!sequence.equals(newer.filesAndDirectories.put(current, sequence))) {
      current = current.getParent();
    }
  }

  /**
   * Drops the older generation once no land in preparation needs it, or at the memory limit.
   *
   * @param oldestCheckedSequence the lowest sequence that a present or future land is checked
   *     through
   */
  void dropOldTouches(long tipSequence, LongSupplier oldestCheckedSequence) {
    int size = newer.filesAndDirectories.size();
    if (size >= MAX_GENERATION_SIZE
        || (size >= MIN_GENERATION_SIZE
            && oldestCheckedSequence.getAsLong() >= newer.floorSequence)) {
      older = newer;
      newer = new Generation(tipSequence);
    }
  }
}
