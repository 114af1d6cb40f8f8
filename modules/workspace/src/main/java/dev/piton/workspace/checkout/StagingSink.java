package dev.piton.workspace.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.model.Decoder;
import dev.piton.model.FileMode;
import dev.piton.model.Manifest;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.SymlinkTargets;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.EntryCursor;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.IndexWriter;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds a workspace in an empty directory that nothing else modifies: the files, their index and
 * finally the state. Not thread-safe.
 */
public final class StagingSink implements FileSink, AutoCloseable {
  /** Above any speculative download, whose entries must stay in memory to be corrected. */
  private static final int MAX_BUFFERED_ENTRY_COUNT = 2 * Download.MAX_SPECULATIVE_FILE_COUNT;

  /** An index entry, and the status of its file once that is written. */
  private static final class BufferedEntry {
    final IndexEntry entry;
    @Nullable FileStatus status;

    BufferedEntry(IndexEntry entry) {
      this.entry = entry;
    }
  }

  private final Directory root;
  private final Function<StoredObject, byte[]> decoder;
  private final Directory metadata;
  private final long generation = WorkspaceState.createGeneration();
  private final List<BufferedEntry> entries = new ArrayList<>();
  private EntryCursor keptEntries = new EntryCursor(List.of());
  private FilePipeline pipeline;
  private @Nullable IndexWriter index;
  private boolean isIndexComplete;
  private boolean areEntriesSorted = true;

  /** The file system's clock had reached this time before anybody else could write a file. */
  private long clockNanos = Long.MIN_VALUE;

  private @Nullable BufferedEntry current;
  private long offset;

  public StagingSink(Directory root) {
    this(root, StoredObject::decode);
  }

  /** {@code decoder} returns an object's verified content, on any thread. */
  StagingSink(Directory root, Function<StoredObject, byte[]> decoder) {
    this.decoder = decoder;
    this.root = root;
    this.metadata = root.ensureDirectory(Layout.METADATA);
    this.pipeline = root.openPipeline();
  }

  public long getGeneration() {
    return generation;
  }

  /**
   * Sets the index to {@code source} with {@code differences} applied; later files do not alter it.
   */
  public void deriveIndex(IndexReader source, List<TreeDiff.Difference> differences) {
    source.copyEntries(differences, getIndex());
    finishIndex();
  }

  /** Adds entries to the index whose files stay in the workspace. They are in order. */
  void keepEntries(Iterable<IndexEntry> kept) {
    keptEntries = new EntryCursor(kept);
  }

  @Override
  public void beginFile(RepositoryPath path, TreeValue value) {
    if (areEntriesSorted && entries.size() >= MAX_BUFFERED_ENTRY_COUNT) {
      writeEntries();
    }
    current = new BufferedEntry(new IndexEntry(path, FileVersion.of(value)));
    offset = 0;
    if (!isIndexComplete) {
      MemoryCharge.addFile(path);
      entries.add(current);
    }
    if (value instanceof TreeValue.Submodule) {
      pipeline.writePiece(FilePipeline.Piece.ofSubmodule(path), _ -> {});
    }
  }

  @Override
  public void appendContent(StoredObject content) {
    BufferedEntry file = requireNonNull(current);
    FileVersion version = file.entry.version();
    Decoder.check(
        content.getSizeBytes() == Math.min(Manifest.CHUNK_BYTES, version.sizeBytes() - offset),
        "a file's content does not have the size in its tree entry");
    pipeline.writePiece(
        new FilePipeline.Piece(
            file.entry.path(),
            version.mode() == FileMode.SYMLINK && !isValidTarget(content, version.sizeBytes())
                ? FileMode.FILE
                : version.mode(),
            version.sizeBytes(),
            offset,
            content.getSizeBytes(),
            () -> decoder.apply(content)),
        status -> recordStatus(file, status));
    offset += content.getSizeBytes();
  }

  private boolean isValidTarget(StoredObject content, long fileSizeBytes) {
    return SymlinkTargets.isValidSize(fileSizeBytes)
        && SymlinkTargets.isValidTarget(decoder.apply(content));
  }

  private void recordStatus(BufferedEntry file, FileStatus status) {
    file.status = status;
    clockNanos = Math.max(clockNanos, status.changedNanos());
  }

  @Override
  public void flush() {
    pipeline.flush();
  }

  @Override
  public void applyDifferences(List<TreeDiff.Difference> differences) {
    Set<RepositoryPath> paths = FileSink.collectPaths(differences);
    entries.removeIf(file -> paths.contains(file.entry.path()));
    areEntriesSorted = false;
    for (TreeDiff.Difference difference : differences) {
      if (difference.oldValue() instanceof TreeValue.File) {
        pipeline.removeFile(difference.path());
      }
    }
    pipeline.flush();
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      for (TreeDiff.Difference difference : differences) {
        if (difference.oldValue() instanceof TreeValue.Submodule) {
          cursor.ensureParent(difference.path()).removeTree(difference.path().getName());
        }
        if (difference.newValue() == null) {
          cursor.removeEmptyParents(difference.path(), RepositoryPath.ROOT);
        }
      }
    }
  }

  @Override
  public void clear() {
    pipeline.close();
    pipeline = root.openPipeline();
    closeIndex();
    clearEntries();
    areEntriesSorted = true;
    metadata.removeFile(Layout.INDEX);
    for (String name : root.listNames()) {
      if (!name.equals(Layout.METADATA)) {
        root.removeTree(name);
      }
    }
  }

  /** Completes the index, and writes {@code state}, which has this sink's generation. */
  public void writeState(WorkspaceState state) {
    if (!isIndexComplete) {
      writeEntries();
      keptEntries.forEachRemaining(getIndex()::appendEntry);
      finishIndex();
    }
    writeFile(Layout.STATE, state.encode());
  }

  /** As {@link #writeState}, for a base that holds none of the workspace's own work. */
  void writeCheckedOutState(Base base, List<RepositoryPath> paths) {
    if (base.isDraft()) {
      writeFile(Layout.CHECKED_OUT_DRAFT, base.changeset().toString().getBytes(UTF_8));
    }
    writeState(WorkspaceState.of(base, paths, generation));
  }

  private void writeFile(String name, byte[] content) {
    try (OpenFile file = metadata.createFile(name, false)) {
      file.writeBytes(content);
    }
  }

  /** Completes the files so far and moves their entries to the index, so none can be corrected. */
  void writeEntries() {
    pipeline.flush();
    // A correction follows the walk, and a fetch begins a submodule before earlier files.
    entries.sort(Comparator.comparing(file -> file.entry.path()));
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      for (BufferedEntry file : entries) {
        IndexEntry entry = file.entry;
        FileStatus status = file.status;
        if (entry.version().sizeBytes() > Manifest.CHUNK_BYTES
            && entry.fingerprint() == IndexEntry.NO_FINGERPRINT) {
          Directory parent = cursor.findParent(entry.path());
          status = parent == null ? null : parent.findStatus(entry.path().getName());
        }
        keptEntries.advanceTo(entry.path(), getIndex()::appendEntry);
        getIndex().appendEntry(status == null ? entry : entry.withStatus(status, clockNanos));
      }
    }
    clearEntries();
  }

  private void clearEntries() {
    if (areEntriesSorted) {
      entries.forEach(
          file -> MemoryCharge.addBytes(-MemoryCharge.estimateFileBytes(file.entry.path())));
    }
    entries.clear();
  }

  private IndexWriter getIndex() {
    if (index == null) {
      index = new IndexWriter(metadata, Layout.INDEX, generation);
    }
    return index;
  }

  private void finishIndex() {
    getIndex().finishIndex();
    closeIndex();
    isIndexComplete = true;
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
    pipeline.close();
    try (metadata) {
      closeIndex();
    }
  }
}
