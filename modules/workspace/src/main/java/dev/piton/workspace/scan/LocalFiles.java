package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.FileEdit;
import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.ExecutableBit;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Reads the content of local changes. Not thread-safe. */
public final class LocalFiles implements AutoCloseable {
  private final DirectoryCursor cursor;

  public LocalFiles(Directory root) {
    cursor = new DirectoryCursor(root);
  }

  /** Returns whether anything is on disk at {@code path}. */
  public boolean hasPath(RepositoryPath path) {
    return path.isRoot() || findStatus(path) != null;
  }

  /** Returns whether anything but a directory is on disk at {@code path}. */
  public boolean hasFile(RepositoryPath path) {
    FileStatus status = findStatus(path);
    return status != null && !status.isDirectory();
  }

  @Nullable FileStatus findStatus(RepositoryPath path) {
    Directory parent = path.isRoot() ? null : cursor.findParent(path);
    return parent == null ? null : parent.findStatus(path.getName());
  }

  /** Returns the deepest directory on disk above {@code path}. */
  RepositoryPath findDeepestDirectory(RepositoryPath path) {
    cursor.findParent(path);
    return cursor.getPath();
  }

  /** Returns the status of {@link #findDeepestDirectory}. */
  FileStatus getParentStatus(RepositoryPath path) {
    cursor.findParent(path);
    return cursor.getDirectory().getStatus();
  }

  /** Returns whether the file of {@code entry} is on disk, and unchanged. */
  public boolean matchesEntry(IndexEntry entry, ExecutableBit executableBit) {
    FileStatus status = findStatus(entry.path());
    return status != null && entry.matchesFile(cursor.getDirectory(), status, executableBit);
  }

  /** Returns whether the disk has the result of {@code edit}. */
  public boolean matchesEdit(FileEdit edit, ExecutableBit executableBit) {
    FileStatus status = findStatus(edit.path());
    FileMode mode = status == null || status.isDirectory() ? null : status.getFileMode();
    if (!(edit instanceof FileEdit.Write write)) {
      return mode == null;
    }
    if (status == null
        || mode == null
        || (write.mode() != null
            && executableBit.resolveMode(mode, write.mode()) != write.mode())) {
      return false;
    }
    BlobId blob =
        computeVersion(new LocalChange(edit.path(), null, mode, status.sizeBytes(), 0)).blob();
    return write.content() instanceof FileEdit.Inline(byte[] bytes)
        ? Digest.compute(bytes).equals(blob.digest())
        : write.content().equals(new FileEdit.Uploaded(blob));
  }

  /** {@code change} is not a deletion. */
  public FileVersion computeVersion(LocalChange change) {
    Directory parent = cursor.findParent(change.path());
    FileStatus status = parent == null ? null : parent.findStatus(change.path().getName());
    FileMode mode = requireNonNull(change.mode());
    if (parent == null
        || status == null
        || status.getFileMode() == null
        || status.isDirectory()
        || (status.getFileMode() == FileMode.SYMLINK) != (mode == FileMode.SYMLINK)) {
      throw createChangedError(change);
    }
    return FileVersion.compute(parent, change.path().getName(), status).withMode(mode);
  }

  /** {@code change} is a regular file. */
  public OpenFile openFile(LocalChange change) {
    return requireParent(change).openFile(change.path().getName());
  }

  /** Returns a file's content or a symlink's target. The caller bounds the size. */
  public byte[] readContent(LocalChange change) {
    if (change.mode() == FileMode.SYMLINK) {
      return requireParent(change).readSymlink(change.path().getName());
    }
    try (OpenFile file = openFile(change)) {
      byte[] content = file.readUpTo(Math.toIntExact(change.sizeBytes() + 1));
      if (content.length != change.sizeBytes()) {
        throw createChangedError(change);
      }
      return content;
    }
  }

  /** Streams a regular file of any size. */
  void copyContent(LocalChange change, OutputStream output) throws IOException {
    try (OpenFile file = openFile(change)) {
      if (file.transferTo(output) != change.sizeBytes()) {
        throw createChangedError(change);
      }
    }
  }

  private Directory requireParent(LocalChange change) {
    Directory parent = cursor.findParent(change.path());
    if (parent == null) {
      throw createChangedError(change);
    }
    return parent;
  }

  private static WorkspaceException createChangedError(LocalChange change) {
    return new WorkspaceException(
        "path="
            + PitonException.quoteValue(change.path().toString())
            + " changed while it was being read");
  }

  @Override
  public void close() {
    cursor.close();
  }
}
