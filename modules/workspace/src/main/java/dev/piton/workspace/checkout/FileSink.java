package dev.piton.workspace.checkout;

import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Receives the files of a checkout, on one thread. */
public interface FileSink {
  /** If this returns false, {@link #appendContent} is never called. */
  default boolean needsContent() {
    return true;
  }

  /**
   * Starts a file or a submodule. Paths ascend, until {@link #applyDifferences} or {@link #clear}.
   */
  void beginFile(RepositoryPath path, TreeValue value);

  /** Receives the last begun file's object, or its next chunk. The sink verifies it. */
  void appendContent(StoredObject content);

  /** Completes every begun file, or throws. */
  void flush();

  /**
   * Removes the old side of each of {@code differences}. The new sides follow through {@link
   * #beginFile}.
   */
  void applyDifferences(List<TreeDiff.Difference> differences);

  /** Discards everything received so far, and any failure. */
  void clear();

  static Set<RepositoryPath> collectPaths(List<TreeDiff.Difference> differences) {
    return differences.stream().map(TreeDiff.Difference::path).collect(Collectors.toSet());
  }
}
