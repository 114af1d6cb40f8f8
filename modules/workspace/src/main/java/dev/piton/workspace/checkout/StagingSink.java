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
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Inode;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.WorkspaceState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a workspace in an empty directory that nothing else modifies: the files, their index and
 * finally the state. Not thread-safe.
 */
public final class StagingSink implements FileSink, AutoCloseable {
  /** Writes an object's verified content, on any thread. */
  interface ContentDecoder {
    void decodeContent(StoredObject object, byte[] output, int offset);
  }

  private final Directory root;
  private final ContentDecoder decoder;
  private final Directory metadata;
  private final long generation = WorkspaceState.createGeneration();
  private FilePipeline pipeline;
  private StagedIndex index;
  private @Nullable Runnable indexDerivation;
  private @Nullable IndexEntry current;
  private Consumer<@Nullable FileStatus> statusListener = _ -> {};
  private long offset;

  public StagingSink(Directory root) {
    this(root, StoredObject::decode);
  }

  StagingSink(Directory root, ContentDecoder decoder) {
    this.decoder = decoder;
    this.root = root;
    this.metadata = root.ensureDirectory(Layout.METADATA);
    this.pipeline = root.openPipeline();
    this.index = new StagedIndex(metadata, generation);
  }

  public long getGeneration() {
    return generation;
  }

  /**
   * Makes the index that of {@code source} with {@code differences} applied, whichever files
   * follow. Each new entry has the inode of its staged file, or else of that in {@code
   * workspaceRoot}.
   */
  public void deriveIndex(
      IndexReader source, List<TreeDiff.Difference> differences, Directory workspaceRoot) {
    indexDerivation =
        () -> {
          try (DirectoryCursor staged = new DirectoryCursor(root);
              DirectoryCursor present = new DirectoryCursor(workspaceRoot)) {
            source.copyEntries(
                differences,
                path -> {
                  Inode inode = findInode(staged, path);
                  return inode != null ? inode : findInode(present, path);
                },
                index.getWriter());
          }
        };
  }

  private static @Nullable Inode findInode(DirectoryCursor cursor, RepositoryPath path) {
    try {
      Directory parent = cursor.findParent(path);
      FileStatus status = parent == null ? null : parent.findStatus(path.getName());
      return status == null || status.isDirectory() ? null : Inode.of(status);
    } catch (SystemCallException _) {
      return null; // The next scan that can read the directory records it.
    }
  }

  /**
   * Adds entries to the index whose files stay in the workspace. They are in order, and {@code
   * subtreeSource} has the files of those that are subtrees.
   */
  void keepEntries(Iterable<IndexEntry> kept, @Nullable IndexReader subtreeSource) {
    index.keepEntries(kept);
    index.getWriter().setSubtreeSource(subtreeSource);
  }

  @Override
  public void beginFile(RepositoryPath path, TreeValue value) {
    current = new IndexEntry(path, FileVersion.of(value));
    offset = 0;
    statusListener = indexDerivation != null ? _ -> {} : index.addEntry(current);
    if (value instanceof TreeValue.Submodule) {
      pipeline.writePiece(FilePipeline.Piece.ofSubmodule(path), _ -> {});
      statusListener.accept(null);
    }
  }

  @Override
  public void appendContent(StoredObject content) {
    IndexEntry file = requireNonNull(current);
    FileVersion version = file.version();
    Decoder.check(
        content.getSizeBytes() == Math.min(Manifest.CHUNK_BYTES, version.sizeBytes() - offset),
        "a file's content does not have the size in its tree entry");
    pipeline.writePiece(
        new FilePipeline.Piece(
            file.path(),
            version.mode() == FileMode.SYMLINK && !isValidTarget(content, version.sizeBytes())
                ? FileMode.FILE
                : version.mode(),
            version.sizeBytes(),
            offset,
            content.getSizeBytes(),
            (output, outputOffset) -> decoder.decodeContent(content, output, outputOffset)),
        statusListener);
    offset += content.getSizeBytes();
  }

  private boolean isValidTarget(StoredObject content, long fileSizeBytes) {
    if (!SymlinkTargets.isValidSize(fileSizeBytes)) {
      return false;
    }
    byte[] target = new byte[content.getSizeBytes()];
    decoder.decodeContent(content, target, 0);
    return SymlinkTargets.isValidTarget(target);
  }

  @Override
  public void flush() {
    pipeline.flush();
  }

  @Override
  public void applyDifferences(List<TreeDiff.Difference> differences) {
    pipeline.flush();
    index.removeEntries(FileSink.collectPaths(differences));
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
    index.close();
    index = new StagedIndex(metadata, generation);
    metadata.removeFile(Layout.INDEX);
    for (String name : root.listNames()) {
      if (!name.equals(Layout.METADATA)) {
        root.removeTree(name);
      }
    }
  }

  /** Completes the index, and writes {@code state}, which has this sink's generation. */
  public void writeState(WorkspaceState state) {
    pipeline.flush();
    if (indexDerivation != null) {
      indexDerivation.run();
    }
    index.finishIndex();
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

  @Override
  public void close() {
    pipeline.close();
    try (metadata) {
      index.close();
    }
  }
}
