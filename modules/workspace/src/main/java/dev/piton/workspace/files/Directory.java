package dev.piton.workspace.files;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open directory, in this process or in a job's. Every method takes one name and never follows a
 * symlink, so nothing reached through an instance lies outside it.
 *
 * <p>Failures throw {@link SystemCallException}. In a job's process, a method that cannot report an
 * outcome does not wait: a later one throws its failure, and nothing between them has run. A local
 * directory is thread-safe except for {@link #listNames} and {@link #close}; a job's is not.
 */
public abstract sealed class Directory implements AutoCloseable
    permits NativeDirectory, RemoteDirectory {
  /** What {@link #renameChild} does if the new name exists. */
  public enum RenameMode {
    REPLACE(0),
    NO_REPLACE(1),
    EXCHANGE(2);

    final int flags;

    RenameMode(int flags) {
      this.flags = flags;
    }
  }

  final @Nullable Directory parent;
  final String ownName;

  Directory(@Nullable Directory parent, String ownName) {
    this.parent = parent;
    this.ownName = ownName;
  }

  /**
   * Opens the absolute {@code path}, following symlinks, or returns null if it is absent. The
   * result gives access to children only, which needs no read permission.
   */
  public static @Nullable Directory findPath(SystemCalls calls, Path path) {
    return NativeDirectory.openPath(calls, path);
  }

  /** Returns null if {@code name} is absent or is anything but a directory. */
  public abstract @Nullable Directory findDirectory(String name);

  public abstract Directory openDirectory(String name);

  /** Returns false if {@code name} exists. The umask applies to {@code permissions}. */
  public final boolean createDirectory(String name, int permissions) {
    return checkResultExcept(Errno.EEXIST, "create", name, invokeMkdir(name, permissions));
  }

  public abstract Directory ensureDirectory(String name);

  /** Creates {@code name}, which must not exist, for writing. */
  public abstract OpenFile createFile(String name, boolean isExecutable);

  /** Opens {@code name} for reading; returns null if it is absent or a symlink. */
  public abstract @Nullable OpenFile findFile(String name);

  public final OpenFile openFile(String name) {
    OpenFile file = findFile(name);
    if (file == null) {
      throw new SystemCallException("open", describeChild(name), Errno.ENOENT);
    }
    return file;
  }

  public abstract byte[] readSymlink(String name);

  /** Returns null if {@code name} is absent. */
  public abstract @Nullable FileStatus findStatus(String name);

  public final FileStatus getChildStatus(String name) {
    FileStatus status = findStatus(name);
    if (status == null) {
      throw new SystemCallException("stat", describeChild(name), Errno.ENOENT);
    }
    return status;
  }

  public final FileStatus getStatus() {
    return requireNonNull(findStatus(""), "an open directory has no status");
  }

  /** Returns the children's names in the order of a tree. */
  public abstract List<String> listNames();

  /** Returns false if {@code newName} exists and cannot be replaced under {@code mode}. */
  public final boolean renameChild(
      String name, Directory destination, String newName, RenameMode mode) {
    int result = invokeRename(name, destination, newName, mode);
    if (result == -Errno.EINVAL && mode == RenameMode.NO_REPLACE) {
      // NFS supports no flags.
      return destination.findStatus(newName) == null
          && renameChild(name, destination, newName, RenameMode.REPLACE);
    }
    return result != -Errno.ENOTEMPTY
        && destination.checkResultExcept(Errno.EEXIST, "rename to", newName, result);
  }

  /** Moves {@code name} to {@code destination} unless it exists there, whatever the outcome. */
  public void tryMoveChild(String name, Directory destination) {
    var _ = invokeRename(name, destination, name, RenameMode.NO_REPLACE);
  }

  /** Returns false if {@code name} is a directory. An absent name counts as removed. */
  public final boolean removeFile(String name) {
    int result = invokeUnlink(name, false);
    return result == -Errno.ENOENT || checkResultExcept(Errno.EISDIR, "remove", name, result);
  }

  /** Returns whether {@code name} was an empty directory and is now removed. */
  public final boolean removeEmptyDirectory(String name) {
    return checkRemoval(name, invokeUnlink(name, true));
  }

  /** As {@link #removeEmptyDirectory}, whatever the outcome. */
  public void discardEmptyDirectory(String name) {
    var _ = invokeUnlink(name, true);
  }

  /**
   * Removes {@code name} and everything beneath it, read-only directories included, but no mount.
   */
  public abstract void removeTree(String name);

  /**
   * Removes every directory at or beneath {@code name} that has only directories beneath it, and
   * returns whether {@code name} was one.
   */
  public abstract boolean removeEmptyTree(String name);

  public abstract void setPermissions(int permissions);

  /**
   * Locks {@code child}, which was opened as {@code name}, until it is closed or its process ends.
   * Returns false if it is locked, or if its previous holder has renamed or removed it.
   */
  public abstract boolean tryLockChild(String name, Directory child);

  /**
   * Tells ext4 that the subdirectories are unrelated, as {@code chattr +T} does, so that it spreads
   * them over its block groups. It is only a hint, so a rejection is ignored.
   */
  public abstract void markTopDirectory();

  public final DirectoryAccess readAccess() {
    return DirectoryAccess.of(getStatus(), readAttributes());
  }

  /**
   * Names the staged tree {@code name/childName}, for a job's process to remove if it is cancelled
   * or loses its host before {@link #beginCommit}. A local command unwinds instead.
   */
  public void setCleanup(String name, String childName) {}

  /** From here on, a signal lets the command finish. */
  public void beginCommit() {}

  public abstract FilePipeline openPipeline();

  public final boolean canSync() {
    return this instanceof NativeDirectory;
  }

  /** Local directories only: a hosted command stores nothing that the server lacks. */
  public void sync() {
    throw new UnsupportedOperationException("a job's directory cannot be synced");
  }

  /**
   * Makes each sync at or below this directory use {@code view}, which shows the same files, and
   * which this directory then closes. Local directories only.
   */
  public void setSyncView(Directory view) {
    throw new UnsupportedOperationException("a job's directory cannot be synced");
  }

  /**
   * Returns the paths of the caller's mount points below this directory, relative to it. It is
   * empty without {@code /proc}, and for a launcher of 0.7.0.
   */
  public abstract List<String> listMountPoints();

  public abstract int getEffectiveUserId();

  /** Returns the path at which {@code name} was reached, for messages. */
  public final String describeChild(String name) {
    Deque<String> names = new ArrayDeque<>(name.isEmpty() ? List.of() : List.of(name));
    for (Directory ancestor = this; ancestor != null; ancestor = ancestor.parent) {
      names.addFirst(ancestor.ownName);
    }
    return String.join("/", names).replace("//", "/");
  }

  @Override
  public abstract void close();

  /** This and the next two return a negated errno on failure. */
  abstract int invokeMkdir(String name, int permissions);

  abstract int invokeRename(String name, Directory destination, String newName, RenameMode mode);

  abstract int invokeUnlink(String name, boolean isDirectory);

  /** Returns the flags and the project as little-endian integers, then the extended attributes. */
  abstract byte[] readAttributes();

  static boolean isNoDirectory(int openResult) {
    return openResult == -Errno.ENOENT
        || openResult == -Errno.ENOTDIR
        || openResult == -Errno.ELOOP;
  }

  static boolean isNoFile(int openResult) {
    return openResult == -Errno.ENOENT || openResult == -Errno.ELOOP;
  }

  final int checkResult(String operation, String name, int result) {
    if (result < 0) {
      throw new SystemCallException(operation, describeChild(name), -result);
    }
    return result;
  }

  final boolean checkResultExcept(int expectedErrno, String operation, String name, int result) {
    return result != -expectedErrno && checkResult(operation, name, result) >= 0;
  }

  final boolean checkRemoval(String name, int rmdirResult) {
    return !isNoDirectory(rmdirResult)
        && rmdirResult != -Errno.EBUSY
        && checkResultExcept(Errno.ENOTEMPTY, "remove", name, rmdirResult);
  }
}
