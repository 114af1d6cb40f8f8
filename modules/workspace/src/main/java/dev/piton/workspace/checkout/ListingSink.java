package dev.piton.workspace.checkout;

import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.MemoryCharge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Lists the files of a checkout without their content. Not thread-safe. */
final class ListingSink implements FileSink {
  record File(RepositoryPath path, TreeValue value) {}

  private final List<File> files = new ArrayList<>();

  /** Returns the files and submodules in order. */
  List<File> getFiles() {
    files.sort(Comparator.comparing(File::path));
    return files;
  }

  @Override
  public boolean needsContent() {
    return false;
  }

  @Override
  public void beginFile(RepositoryPath path, TreeValue value) {
    MemoryCharge.addFile(path);
    files.add(new File(path, value));
  }

  @Override
  public void appendContent(StoredObject content) {
    throw new IllegalStateException("a listing received content");
  }

  @Override
  public void flush() {}

  @Override
  public void applyDifferences(List<TreeDiff.Difference> differences) {
    Set<RepositoryPath> paths = FileSink.collectPaths(differences);
    files.removeIf(file -> paths.contains(file.path()));
  }

  @Override
  public void clear() {
    files.clear();
  }
}
