package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.files.SystemCallException;
import java.util.function.BooleanSupplier;

/**
 * Changes the entries of a read-only directory that the user owns. The directory is writable for
 * one operation, during which a file records its mode for a later command to restore.
 */
final class WriteAccess {
  static final String FILE_NAME = "directory-mode";

  private static final int OWNER_WRITE = 0200;

  private record SavedMode(RepositoryPath path, int permissions) {}

  private WriteAccess() {}

  /** Throws unless {@link #callWritable} can change {@code directory}. */
  static void checkWritable(Directory directory) {
    // A read-only mount rejects even the removal of an absent name.
    String name = Layout.createTemporaryName();
    directory.removeEmptyDirectory(name);
    if (directory.getStatus().ownerId() != directory.getEffectiveUserId()) {
      directory.createDirectory(name, 0700);
      directory.removeEmptyDirectory(name);
    }
  }

  static void checkNotMounted(Directory parent, String name, FileStatus status) {
    if (status.isMountRoot()) {
      throw new SystemCallException("remove", parent.describeChild(name), Errno.EBUSY);
    }
  }

  static void runWritable(
      LockedWorkspace workspace, Directory directory, RepositoryPath path, Runnable operation) {
    callWritable(
        workspace,
        directory,
        path,
        () -> {
          operation.run();
          return true;
        });
  }

  /**
   * {@code directory} is at {@code path}. {@code operation} runs again if it was denied, and does
   * not call this method.
   */
  static boolean callWritable(
      LockedWorkspace workspace,
      Directory directory,
      RepositoryPath path,
      BooleanSupplier operation) {
    int permissions;
    try {
      return operation.getAsBoolean();
    } catch (SystemCallException e) {
      permissions = requireReadOnly(directory, e);
    }
    try (OpenFile file = workspace.getMetadata().createFile(FILE_NAME, false)) {
      file.writeBytes(new Encoder().writePath(path).writeVarint(permissions).toByteArray());
    }
    try {
      return callWithOwnerWrite(directory, permissions, operation);
    } finally {
      workspace.getMetadata().removeFile(FILE_NAME);
    }
  }

  /** As above, for a directory that leaves the workspace, whose mode need not survive a crash. */
  static boolean callWritable(Directory directory, BooleanSupplier operation) {
    try {
      return operation.getAsBoolean();
    } catch (SystemCallException e) {
      return callWithOwnerWrite(directory, requireReadOnly(directory, e), operation);
    }
  }

  /**
   * Returns the permissions of the user's read-only {@code directory}, or throws {@code failure}.
   */
  private static int requireReadOnly(Directory directory, SystemCallException failure) {
    FileStatus status = failure.getErrno() == Errno.EACCES ? directory.getStatus() : null;
    if (status == null || !isOwnedReadOnly(directory, status)) {
      throw failure;
    }
    return status.getPermissions();
  }

  private static boolean isOwnedReadOnly(Directory directory, FileStatus status) {
    return (status.getPermissions() & OWNER_WRITE) == 0
        && status.ownerId() == directory.getEffectiveUserId();
  }

  private static boolean callWithOwnerWrite(
      Directory directory, int permissions, BooleanSupplier operation) {
    try {
      directory.setPermissions(permissions | OWNER_WRITE);
      return operation.getAsBoolean();
    } finally {
      directory.setPermissions(permissions);
    }
  }

  /**
   * As {@link Directory#removeEmptyTree}, though directories at or below {@code name} are
   * read-only.
   */
  static boolean removeEmptyTree(Directory parent, String name) {
    try {
      return parent.removeEmptyTree(name);
    } catch (SystemCallException e) {
      if (e.getErrno() != Errno.EACCES) {
        throw e;
      }
      try (var _ = MemoryCharge.openScope();
          Directory directory = parent.findDirectory(name)) {
        if (directory == null) {
          return false;
        }
        FileStatus status = directory.getStatus();
        BooleanSupplier removal =
            () ->
                directory.listNames().stream().allMatch(child -> removeEmptyTree(directory, child));
        boolean isEmpty =
            isOwnedReadOnly(directory, status)
                ? callWithOwnerWrite(directory, status.getPermissions(), removal)
                : removal.getAsBoolean();
        return isEmpty && parent.removeEmptyDirectory(name);
      }
    }
  }

  static void makeTreeWritable(Directory directory) {
    FileStatus status = directory.getStatus();
    if (isOwnedReadOnly(directory, status)) {
      directory.setPermissions(status.getPermissions() | OWNER_WRITE);
    }
    try (var _ = MemoryCharge.openScope()) {
      for (String name : directory.listNames()) {
        try (Directory child = directory.findDirectory(name)) {
          if (child != null) {
            makeTreeWritable(child);
          }
        }
      }
    }
  }

  static void restoreInterrupted(LockedWorkspace workspace) {
    byte[] bytes = Directories.findContent(workspace.getMetadata(), FILE_NAME);
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      SavedMode saved =
          Decoder.decodeAll(
              bytes == null ? new byte[0] : bytes,
              decoder -> new SavedMode(decoder.readPath(), (int) decoder.readVarint()));
      Directory directory = cursor.findDirectory(saved.path());
      if (directory != null
          && directory.getStatus().getPermissions() == (saved.permissions() | OWNER_WRITE)) {
        directory.setPermissions(saved.permissions());
      }
    } catch (CorruptDataException _) {
      // The command ended while it wrote the record, before it changed the mode.
    }
    workspace.getMetadata().removeFile(FILE_NAME);
  }
}
