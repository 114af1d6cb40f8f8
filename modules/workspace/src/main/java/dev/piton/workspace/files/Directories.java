package dev.piton.workspace.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Operations on a {@link Directory} that take several system calls. */
public final class Directories {
  private static final int OWNER_ACCESS = 0700;

  private Directories() {}

  /**
   * Removes {@code name} and everything beneath it, read-only directories included. Never follows a
   * symlink and never enters a mount.
   */
  public static void removeTree(Directory parent, String name) {
    if (!parent.removeFile(name)) {
      removeDirectory(parent, name);
    }
  }

  private static void removeDirectory(Directory parent, String name) {
    FileStatus status = parent.findStatus(name);
    if (status == null) {
      return;
    }
    if (status.isMountRoot()) {
      throw new SystemCallException("remove", parent.describeChild(name), Errno.EBUSY);
    }
    if (status.isDirectory() && (status.getPermissions() & OWNER_ACCESS) != OWNER_ACCESS) {
      parent.setPermissions(name, status.getPermissions() | OWNER_ACCESS);
    }
    try (Directory directory = parent.openDirectory(name);
        TaskGroup tasks = new TaskGroup()) {
      // Subdirectories go in parallel: removing one may wait for the device to discard its block.
      String deferred = null;
      for (String child : directory.listNames()) {
        if (!directory.removeFile(child)) {
          String previous = deferred;
          if (previous != null) {
            tasks.submitTask(() -> removeDirectory(directory, previous));
          }
          deferred = child;
        }
      }
      if (deferred != null) {
        removeDirectory(directory, deferred);
      }
      tasks.awaitTasks();
    }
    if (!parent.removeEmptyDirectory(name) && parent.findStatus(name) != null) {
      throw new SystemCallException("remove", parent.describeChild(name), Errno.ENOTEMPTY);
    }
  }

  /**
   * Removes every directory at or beneath {@code name} that has only directories beneath it, and
   * returns whether {@code name} was one.
   */
  public static boolean removeEmptyTree(Directory parent, String name) {
    if (parent.removeEmptyDirectory(name)) {
      return true;
    }
    try (Directory directory = parent.findDirectory(name);
        TaskGroup tasks = new TaskGroup()) {
      if (directory == null) {
        return false;
      }
      directory
          .listNames()
          .forEach(child -> tasks.submitTask(() -> removeEmptyTree(directory, child)));
      tasks.awaitTasks();
    }
    return parent.removeEmptyDirectory(name);
  }

  /**
   * Locks {@code directory}, which was opened as {@code name}. Returns false if it is locked, or if
   * its previous holder has renamed or removed it.
   */
  public static boolean tryLockChild(Directory parent, String name, Directory directory) {
    return directory.tryLock() && directory.getStatus().isSameInode(parent.findStatus(name));
  }

  /** Returns the content of a small file, or null if it is absent. */
  public static byte @Nullable [] findContent(Directory directory, String name) {
    try (OpenFile file = directory.findFile(name)) {
      return file == null ? null : file.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates or replaces {@code name} atomically and durably. The caller excludes other writers. */
  public static void replaceFile(Directory directory, String name, byte[] content) {
    String temporaryName = name + ".tmp";
    directory.removeFile(temporaryName);
    try (OpenFile file = directory.createFile(temporaryName, false, true)) {
      file.writeAt(0, content);
      file.sync();
    }
    directory.renameChild(temporaryName, directory, name, Directory.RenameMode.REPLACE);
    directory.sync();
  }
}
