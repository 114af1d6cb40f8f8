package dev.piton.workspace;

import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.checkout.FileSink;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Verifies a checkout and lists its files without writing them, for load tests. Not thread-safe.
 */
final class VerifyingSink implements FileSink {
  private final NavigableMap<RepositoryPath, TreeValue> files = new TreeMap<>();

  /** Returns the files and submodules. Their content was checked against these values. */
  public NavigableMap<RepositoryPath, TreeValue> getFiles() {
    return Collections.unmodifiableNavigableMap(files);
  }

  @Override
  public void beginFile(RepositoryPath path, TreeValue value) {
    files.put(path, value);
  }

  @Override
  public void appendContent(StoredObject content) {
    content.decode();
  }

  @Override
  public void flush() {}

  @Override
  public void applyDifferences(List<TreeDiff.Difference> differences) {
    differences.forEach(difference -> files.remove(difference.path()));
  }

  @Override
  public void clear() {
    files.clear();
  }
}
