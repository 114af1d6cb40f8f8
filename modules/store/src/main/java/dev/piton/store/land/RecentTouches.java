package dev.piton.store.land;

import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The last touch of each path and directory after a lower bound on the sequence, through the
 * speculative tip. It covers the time between a land's check against the index and its turn in the
 * sequencer. Old touches are dropped a generation at a time. Not thread-safe.
 */
final class RecentTouches {
  private static final int MIN_GENERATION_BYTES = 1 << 20;
  private static final int MAX_GENERATION_BYTES = 48 << 20;
  private static final int ENTRY_HEAP_BYTES = 128;

  /** The sorted paths of one land. */
  private record Land(long sequence, List<RepositoryPath> paths) {}

  /** A large land is only listed, since adding its paths to the maps would stall the sequencer. */
  private static final class Generation {
    private final List<Land> lands = new ArrayList<>();
    private final List<Land> largeLands = new ArrayList<>();
    private final long lowerBoundSequence;
    private final Map<RepositoryPath, Long> filesAndDirectories = new HashMap<>();
    private final Map<RepositoryPath, Long> files = new HashMap<>();

    private long heapBytes;

    Generation(long lowerBoundSequence) {
      this.lowerBoundSequence = lowerBoundSequence;
    }

    boolean hasConflict(List<RepositoryPath> paths, long afterSequence) {
      for (Land land : largeLands) {
        if (land.sequence() > afterSequence && SortedPaths.hasOverlap(land.paths(), paths)) {
          return true;
        }
      }
      return paths.stream().anyMatch(path -> hasConflict(path, afterSequence));
    }

    private boolean hasConflict(RepositoryPath path, long afterSequence) {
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

  RecentTouches(long lowerBoundSequence) {
    older = new Generation(lowerBoundSequence);
    newer = new Generation(lowerBoundSequence);
  }

  /** Returns false only if no touch after {@code afterSequence} conflicts with {@code paths}. */
  boolean mayConflict(List<RepositoryPath> paths, long afterSequence) {
    if (afterSequence < older.lowerBoundSequence) {
      return true;
    }
    if (paths.size() > PreparedLand.MAX_SMALL_FILE_COUNT) {
      return streamLandsAfter(afterSequence)
          .anyMatch(land -> SortedPaths.hasOverlap(land.paths(), paths));
    }
    return newer.hasConflict(paths, afterSequence)
        || (afterSequence < newer.lowerBoundSequence && older.hasConflict(paths, afterSequence));
  }

  /** {@code afterSequence} must have passed {@link #mayConflict}. */
  long countPathsAfter(long afterSequence) {
    return streamLandsAfter(afterSequence).mapToLong(land -> land.paths().size()).sum();
  }

  private Stream<Land> streamLandsAfter(long afterSequence) {
    return Stream.concat(newer.lands.reversed().stream(), older.lands.reversed().stream())
        .takeWhile(land -> land.sequence() > afterSequence);
  }

  /**
   * Adds sorted {@code paths}. At the memory limit, discards every touch through {@code sequence}.
   */
  void addPaths(List<RepositoryPath> paths, Long sequence) {
    Land land = new Land(sequence, paths);
    newer.lands.add(land);
    newer.heapBytes += (long) ENTRY_HEAP_BYTES * paths.size();
    if (paths.size() > PreparedLand.MAX_SMALL_FILE_COUNT) {
      newer.largeLands.add(land);
      // Summing the lengths would take time in proportion to the land.
      newer.heapBytes += (long) paths.get(paths.size() / 2).toString().length() * paths.size();
    } else {
      paths.forEach(path -> addFile(path, sequence));
    }
    if (newer.heapBytes >= MAX_GENERATION_BYTES) {
      older = new Generation(sequence);
      newer = new Generation(sequence);
    }
  }

  private void addFile(RepositoryPath path, Long sequence) {
    newer.files.put(path, sequence);
    // The root is its own parent, so the loop ends there at the latest.
    for (RepositoryPath current = path; ; current = current.getParent()) {
      Long previous = newer.filesAndDirectories.put(current, sequence);
      if (previous == null) {
        newer.heapBytes += ENTRY_HEAP_BYTES + current.toString().length();
      } else if (previous.equals(sequence)) {
        return;
      }
    }
  }

  /**
   * Drops the older generation once no land in preparation needs it.
   *
   * @param oldestCheckedSequence the lowest sequence that any land in progress is checked through
   */
  void dropOldTouches(long tipSequence, LongSupplier oldestCheckedSequence) {
    if (newer.heapBytes >= MIN_GENERATION_BYTES
        && oldestCheckedSequence.getAsLong() >= newer.lowerBoundSequence) {
      older = newer;
      newer = new Generation(tipSequence);
    }
  }
}
