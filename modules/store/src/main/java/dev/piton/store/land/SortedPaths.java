package dev.piton.store.land;

import dev.piton.model.RepositoryPath;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Searches sorted lists for paths that overlap: that are equal, or of which one contains the other.
 */
final class SortedPaths {
  private SortedPaths() {}

  /** Returns the union. */
  static List<RepositoryPath> mergePaths(List<RepositoryPath> left, List<RepositoryPath> right) {
    return right.isEmpty()
        ? left
        : Stream.concat(left.stream(), right.stream()).sorted().distinct().toList();
  }

  /** Takes time in proportion to the shorter list. */
  static boolean hasOverlap(List<RepositoryPath> left, List<RepositoryPath> right) {
    return left.size() > right.size()
        ? hasOverlap(right, left)
        : left.stream().anyMatch(path -> hasOverlap(right, path));
  }

  static boolean hasOverlap(List<RepositoryPath> paths, RepositoryPath path) {
    int index = Collections.binarySearch(paths, path);
    int nextIndex = -index - 1;
    if (index >= 0 || (nextIndex < paths.size() && paths.get(nextIndex).isBelow(path))) {
      return true;
    }
    if (nextIndex == 0) {
      return false;
    }
    // A directory's paths are contiguous, so a listed ancestor also contains the previous path.
    RepositoryPath previous = paths.get(nextIndex - 1);
    for (RepositoryPath ancestor = path; !ancestor.isRoot(); ) {
      ancestor = ancestor.getParent();
      if (previous.isWithin(ancestor) && Collections.binarySearch(paths, ancestor) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Sets the index of each of {@code paths} that overlaps {@code path}. */
  static void markOverlaps(List<RepositoryPath> paths, RepositoryPath path, BitSet indexes) {
    int index = Collections.binarySearch(paths, path);
    for (int next = index < 0 ? -index - 1 : index;
        next < paths.size() && paths.get(next).isWithin(path);
        next++) {
      indexes.set(next);
    }
    for (RepositoryPath ancestor = path; !ancestor.isRoot(); ) {
      ancestor = ancestor.getParent();
      int ancestorIndex = Collections.binarySearch(paths, ancestor);
      if (ancestorIndex >= 0) {
        indexes.set(ancestorIndex);
      }
    }
  }
}
