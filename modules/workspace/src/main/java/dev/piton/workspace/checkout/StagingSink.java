package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.IndexWriter;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.WorkspaceState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a workspace in an empty directory: the files, their index and finally the state. Not
 * thread-safe.
 */
public final class StagingSink implements FileSink, AutoCloseable {
  private final Directory root;
  private final Directory metadata;
  private final long generation = WorkspaceState.createGeneration();
  private FileWriter writer;

  /** Lists the files of the first walk; null before it and once the index is complete. */
  private @Nullable IndexWriter index;

  private boolean isIndexComplete;
  private RepositoryPath path = RepositoryPath.ROOT;
  private @Nullable TreeValue value;
  private long offset;

  public StagingSink(Directory root) {
    this.root = root;
    this.metadata = root.ensureDirectory(Layout.METADATA);
    this.writer = new FileWriter(root);
  }

  public long getGeneration() {
    return generation;
  }

  /**
   * Sets the index to {@code source} with {@code differences} applied; later files do not alter it.
   */
  public void deriveIndex(IndexReader source, List<TreeDiff.Difference> differences) {
    metadata.removeFile(Layout.INDEX);
    try (IndexWriter derived = new IndexWriter(metadata, Layout.INDEX, generation)) {
      source.copyEntries(differences, derived);
      derived.finishIndex();
    }
    isIndexComplete = true;
  }

  @Override
  public void beginFile(RepositoryPath filePath, TreeValue fileValue) {
    path = filePath;
    value = fileValue;
    offset = 0;
    if (!isIndexComplete) {
      getIndex().appendEntry(new IndexEntry(filePath, FileVersion.of(fileValue)));
    }
    if (fileValue instanceof TreeValue.Submodule) {
      writer.writePiece(filePath, fileValue, 0, null);
    }
  }

  @Override
  public void appendContent(StoredObject content) {
    writer.writePiece(path, requireNonNull(value), offset, content);
    offset += content.getSizeBytes();
  }

  @Override
  public void flush() {
    if (!isIndexComplete) {
      getIndex().finishIndex();
      closeIndex();
      isIndexComplete = true;
    }
    writer.flush();
  }

  @Override
  public void applyDifferences(List<TreeDiff.Difference> differences) {
    try (IndexReader source = new IndexReader(metadata, Layout.INDEX, generation)) {
      deriveIndex(source, differences);
    }
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      for (TreeDiff.Difference difference : differences) {
        if (difference.oldValue() != null) {
          Directories.removeTree(
              cursor.ensureParent(difference.path()), difference.path().getName());
          if (difference.newValue() == null) {
            cursor.removeEmptyParents(difference.path(), RepositoryPath.ROOT);
          }
        }
      }
    }
  }

  @Override
  public void clear() {
    writer.close();
    writer = new FileWriter(root);
    closeIndex();
    isIndexComplete = false;
    metadata.removeFile(Layout.INDEX);
    for (String name : root.listNames()) {
      if (!name.equals(Layout.METADATA)) {
        Directories.removeTree(root, name);
      }
    }
  }

  /** {@code state} has this sink's generation. */
  public void writeState(WorkspaceState state) {
    try (OpenFile file = metadata.createFile(Layout.STATE, false, true)) {
      file.writeAt(0, state.encode());
    }
  }

  private IndexWriter getIndex() {
    if (index == null) {
      index = new IndexWriter(metadata, Layout.INDEX, generation);
    }
    return index;
  }

  private void closeIndex() {
    IndexWriter open = index;
    index = null;
    if (open != null) {
      open.close();
    }
  }

  @Override
  public void close() {
    writer.close();
    try (metadata) {
      closeIndex();
    }
  }
}
