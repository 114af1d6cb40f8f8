package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.Directory.RenameMode;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The phase of a {@link Transaction} that removes the outgoing files. Each is renamed before it is
 * verified, so a write by its path either precedes the verification or creates another file.
 * Idempotent.
 */
final class OutgoingFiles {
  /** Followed by the file's position in the list. Scans skip such a name. */
  private static final String DETACHED_PREFIX = Layout.STAGING_PREFIX + "outgoing-";

  private static final int BATCH_FILE_COUNT = 128;

  private final LockedWorkspace workspace;
  private final Directory intent;

  /** Whether an earlier attempt may have left detached files. */
  private final boolean isResumed;

  private OutgoingFiles(LockedWorkspace workspace, Directory intent, boolean isResumed) {
    this.workspace = workspace;
    this.intent = intent;
    this.isResumed = isResumed;
  }

  /** Throws, having changed nothing, if a file that {@code staging} lists cannot be removed. */
  static void checkRemovable(LockedWorkspace workspace, Directory staging) {
    try (Directory intent = staging.openDirectory(Layout.METADATA);
        IndexReader outgoing = Transaction.openOutgoing(intent);
        DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      RepositoryPath checkedPath = null;
      for (IndexEntry entry; (entry = outgoing.readEntry()) != null; ) {
        Directory parent = cursor.findParent(entry.path());
        FileStatus status = parent == null ? null : parent.findStatus(entry.path().getName());
        if (parent != null && status != null && !status.isDirectory()) {
          WriteAccess.checkNotMounted(parent, entry.path().getName(), status);
          if (!cursor.getPath().equals(checkedPath)) {
            WriteAccess.checkWritable(parent);
            checkedPath = cursor.getPath();
          }
        }
      }
    }
  }

  static void removeFiles(LockedWorkspace workspace, Directory incoming, boolean isRecovery) {
    try (Directory intent = incoming.openDirectory(Layout.METADATA);
        IndexReader outgoing = Transaction.openOutgoing(intent);
        DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot());
        DirectoryCursor incomingCursor = new DirectoryCursor(incoming)) {
      if (intent.findStatus(Transaction.DISCARD_ALL) != null) {
        removeAll(workspace, isRecovery);
      }
      DiscardedFiles.removeFiles(workspace, intent, isRecovery);
      boolean isResumed =
          isRecovery
              || intent.listNames().stream().anyMatch(name -> name.startsWith(DETACHED_PREFIX));
      OutgoingFiles files = new OutgoingFiles(workspace, intent, isResumed);
      for (long position = 0; outgoing.peekEntry() != null; ) {
        Map<RepositoryPath, IndexEntry> batch = new LinkedHashMap<>();
        while (batch.size() < BATCH_FILE_COUNT && outgoing.peekEntry() != null) {
          batch.put(
              RepositoryPath.of(DETACHED_PREFIX + position++),
              requireNonNull(outgoing.readEntry()));
        }
        files.removeBatch(batch, cursor);
        files.removeEmptyParents(batch.values(), incoming, cursor, incomingCursor);
      }
    }
  }

  /** {@code batch} has the entries by their detached names. */
  private void removeBatch(Map<RepositoryPath, IndexEntry> batch, DirectoryCursor cursor) {
    Set<RepositoryPath> detachedNames = new HashSet<>();
    Set<RepositoryPath> removedNames = new HashSet<>();
    Map<RepositoryPath, FileStatus> statuses =
        isResumed
            ? Map.of()
            : FileStatuses.readAll(
                workspace.getRoot(), batch.values().stream().map(IndexEntry::path).toList());
    try (FilePipeline pipeline = intent.openPipeline()) {
      batch.forEach((name, entry) -> {
        FileStatus status = statuses.get(entry.path());
        if (status != null && !status.isDirectory()) {
          pipeline.tryMove(workspace.getRoot(), entry.path(), name, () -> detachedNames.add(name));
        }
      });
      pipeline.flush();
      Map<RepositoryPath, FileStatus> hashedStatuses = new HashMap<>();
      FileStatuses.readAll(intent, detachedNames)
          .forEach((name, status) -> {
            IndexEntry entry = requireNonNull(batch.get(name));
            if (status.isSameContent(findVerified(entry, statuses.get(entry.path())))) {
              removedNames.add(name);
            } else if (entry.hasModeAndSizeOf(status, workspace.getExecutableBit())) {
              pipeline.hashFile(
                  name,
                  status,
                  digest -> {
                    if (digest.equals(entry.version().blob().digest())) {
                      hashedStatuses.put(name, status);
                    }
                  });
            }
          });
      pipeline.flush();
      FileStatuses.readAll(intent, hashedStatuses.keySet())
          .forEach((name, status) -> {
            if (status.equals(hashedStatuses.get(name))) {
              removedNames.add(name);
            }
          });
      removedNames.forEach(pipeline::removeFile);
      pipeline.flush();
    }
    // Whatever is unexpected, or needs more than a rename, is handled one file at a time.
    batch.forEach((name, entry) -> {
      if (!detachedNames.contains(name)) {
        Directory parent = cursor.findParent(entry.path());
        if (isResumed) {
          removeDetached(intent, name.toString(), entry, null);
        }
        if (parent != null) {
          removeEntry(parent, entry, name.toString());
        }
      } else if (!removedNames.contains(name)) {
        removeDetached(intent, name.toString(), entry, null);
      }
    });
  }

  /** Returns {@code status}, which precedes the rename, if it is as {@code entry} expects. */
  private static @Nullable FileStatus findVerified(IndexEntry entry, @Nullable FileStatus status) {
    return status != null && (entry.matchesStatus(status) || entry.version().hasMountStamp(status))
        ? status
        : null;
  }

  /** A directory that gets a new file keeps its inode. */
  private void removeEmptyParents(
      Collection<IndexEntry> entries,
      Directory incoming,
      DirectoryCursor cursor,
      DirectoryCursor incomingCursor) {
    NavigableSet<RepositoryPath> parents = new TreeSet<>();
    entries.forEach(entry -> parents.add(entry.path().getParent()));
    parents.remove(RepositoryPath.ROOT);
    Map<RepositoryPath, FileStatus> staged = FileStatuses.readAll(incoming, parents);
    for (RepositoryPath parent : parents) {
      FileStatus status = staged.get(parent);
      if ((status == null || !status.isDirectory())
          && incomingCursor.findDirectory(parent) == null) {
        cursor.findDirectory(parent);
        RepositoryPath path = cursor.getPath();
        while (path.isBelow(incomingCursor.getPath())
            && removeEmptyDirectory(requireNonNull(cursor.findParent(path)), path)) {
          path = path.getParent();
        }
      }
    }
  }

  /**
   * The request to discard covers the files of that moment, and not those written after a crash.
   */
  private static void removeAll(LockedWorkspace workspace, boolean isRecovery) {
    Directory root = workspace.getRoot();
    PathMarks.removeAll(workspace);
    if (!isRecovery) {
      workspace.tryRemoval(() -> workspace.getMetadata().removeTree(Layout.SAVED));
    }
    for (String name : root.listNames()) {
      if (Layout.isReserved(root, name)) {
        continue;
      }
      if (isRecovery) {
        workspace.tryRemoval(() ->
            WriteAccess.runWritable(
                workspace,
                root,
                RepositoryPath.ROOT,
                () -> workspace.saveFile(root, RepositoryPath.ROOT, name)));
      } else {
        workspace.tryRemoval(() -> workspace.removeTree(root, RepositoryPath.ROOT, name));
      }
    }
  }

  /** Keeps the working directory, and one whose parent is another user's. */
  private boolean removeEmptyDirectory(Directory parent, RepositoryPath path) {
    try {
      return !workspace.holdsWorkingDirectory(path.toString())
          && WriteAccess.callWritable(
              workspace,
              parent,
              path.getParent(),
              () -> parent.removeEmptyDirectory(path.getName()));
    } catch (SystemCallException e) {
      if (!e.isUnsupported()) {
        throw e;
      }
      return false;
    }
  }

  private void removeEntry(Directory parent, IndexEntry entry, String detachedName) {
    RepositoryPath parentPath = entry.path().getParent();
    if (isResumed) {
      WriteAccess.runWritable(
          workspace, parent, parentPath, () -> removeDetached(parent, detachedName, entry, null));
    }
    FileStatus status = parent.findStatus(entry.path().getName());
    if (status != null && status.isDirectory()) {
      removeEmptyDirectory(parent, entry.path());
    } else if (status != null) {
      FileStatus verified = findVerified(entry, status);
      WriteAccess.runWritable(
          workspace, parent, parentPath, () -> removeFile(parent, entry, detachedName, verified));
    }
  }

  private void removeFile(
      Directory parent, IndexEntry entry, String detachedName, @Nullable FileStatus verified) {
    String name = entry.path().getName();
    Directory directory;
    try {
      directory = detachFile(parent, name, detachedName);
    } catch (SystemCallException e) {
      // In a mount, a rename copies the content, which may be redacted. A removal does not.
      if (e.getErrno() != Errno.EIO
          || verified == null
          || !verified.equals(parent.findStatus(name))) {
        throw e;
      }
      parent.removeFile(name);
      return;
    }
    removeDetached(directory, detachedName, entry, verified);
  }

  /** Returns the directory of {@code detachedName}, which below a mount point is {@code parent}. */
  private Directory detachFile(Directory parent, String name, String detachedName) {
    try {
      parent.renameChild(name, intent, detachedName, RenameMode.NO_REPLACE);
    } catch (SystemCallException e) {
      if (e.getErrno() == Errno.EXDEV) {
        parent.renameChild(name, parent, detachedName, RenameMode.NO_REPLACE);
        return parent;
      }
      if (e.getErrno() != Errno.ENOENT) {
        throw e;
      }
    }
    return intent;
  }

  /** {@code verified} is a status at which the file was as {@code entry} expects. */
  private void removeDetached(
      Directory directory, String name, IndexEntry entry, @Nullable FileStatus verified) {
    FileStatus status = directory.findStatus(name);
    if (status == null) {
      return;
    }
    if (status.isSameContent(verified) || hasVersion(directory, name, status, entry.version())) {
      directory.removeFile(name);
    } else {
      workspace.saveFile(directory, name, entry.path().getParent(), entry.path().getName());
    }
  }

  private boolean hasVersion(
      Directory directory, String name, FileStatus status, FileVersion version) {
    try {
      return new IndexEntry(RepositoryPath.of(name), version)
              .matchesFile(directory, status, workspace.getExecutableBit())
          && status.equals(directory.findStatus(name));
    } catch (SystemCallException e) {
      if (e.getErrno() != Errno.EACCES) {
        throw e;
      }
      return false;
    }
  }
}
