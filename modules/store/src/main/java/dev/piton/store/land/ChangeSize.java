package dev.piton.store.land;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import java.util.List;

/**
 * Measures the work of a change or a stack. Every directory above a path needs a tree, a history
 * record and a conflict lookup, so a small request with deep paths can cost more than the largest
 * shallow one. Not thread-safe.
 */
final class ChangeSize {
  /** Paths of this total length take about as much memory as one more file. */
  private static final int PATH_LENGTH_PER_FILE = 128;

  private long pathCount;
  private long pathLength;
  private long directoryCount;
  private long directoryPathLength;

  /** Throws TOO_LARGE as {@link #addPaths} does. */
  static ChangeSize measureChange(Change change) {
    return new ChangeSize().addPaths(listPaths(change));
  }

  /** Returns the sorted paths of the conflict rule. */
  static List<RepositoryPath> listPaths(Change change) {
    return SortedPaths.mergePaths(
        change.files().stream().map(FileEdit::path).toList(), change.requireUnchanged());
  }

  /** Adds sorted {@code paths}. Throws TOO_LARGE as soon as their directories pass a limit. */
  ChangeSize addPaths(Iterable<RepositoryPath> paths) {
    String previous = "";
    for (RepositoryPath path : paths) {
      String text = path.toString();
      pathCount++;
      pathLength += text.length();
      int sharedLength = 0;
      int maxLength = Math.min(text.length(), previous.length());
      while (sharedLength < maxLength
          && text.charAt(sharedLength) == previous.charAt(sharedLength)) {
        sharedLength++;
      }
      for (int index = text.indexOf('/', sharedLength);
          index >= 0;
          index = text.indexOf('/', index + 1)) {
        directoryCount++;
        directoryPathLength += index;
      }
      Limits.checkLimit("directories count", directoryCount, Limits.MAX_CHANGE_DIRECTORY_COUNT);
      Limits.checkLimit(
          "directories total_path_length", directoryPathLength, Limits.MAX_REQUEST_BYTES);
      previous = text;
    }

    return this;
  }

  long getDirectoryCount() {
    return directoryCount;
  }

  /** Returns the number of files in a shallow change that costs about as much. */
  long getWeight() {
    return Math.max(
        Math.max(pathCount, directoryCount),
        (pathLength + directoryPathLength) / PATH_LENGTH_PER_FILE);
  }
}
