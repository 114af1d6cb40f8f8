package dev.piton.workspace.state;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.Directory.RenameMode;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.files.SystemCallException;
import java.util.function.BooleanSupplier;

/** Moves files within a workspace, which may span several mounts. */
final class FileMoves {
  /** Scans skip this name. The repetition of an interrupted move replaces it. */
  private static final String COPY_NAME = Layout.STAGING_PREFIX + "copy";

  private static final int BUFFER_BYTES = 256 << 10;

  private FileMoves() {}

  /** Returns false if {@code newName} exists. Across mounts, each file still appears whole. */
  static boolean moveChild(Directory source, String name, Directory destination, String newName) {
    try {
      return renameChild(source, name, destination, newName);
    } catch (SystemCallException e) {
      if (e.getErrno() != Errno.EXDEV) {
        throw e;
      }
    }
    FileStatus status = source.findStatus(name);
    if (status != null && status.isDirectory()) {
      return moveDirectory(source, name, destination, newName);
    }
    // A socket or a pipe has no content.
    if (status != null
        && status.getFileMode() != null
        && !copyFile(source, name, status, destination, newName)) {
      return false;
    }
    return source.removeFile(name);
  }

  /** The rename of a directory changes its ".." entry, which needs write permission. */
  private static boolean renameChild(
      Directory source, String name, Directory destination, String newName) {
    BooleanSupplier rename =
        () -> source.renameChild(name, destination, newName, RenameMode.NO_REPLACE);
    try {
      return rename.getAsBoolean();
    } catch (SystemCallException e) {
      try (Directory child = e.getErrno() == Errno.EACCES ? source.findDirectory(name) : null) {
        if (child == null) {
          throw e;
        }
        return WriteAccess.callWritable(child, rename);
      }
    }
  }

  private static boolean moveDirectory(
      Directory source, String name, Directory destination, String newName) {
    if (!destination.createDirectory(newName, 0777)) {
      return false;
    }
    try (Directory from = source.openDirectory(name);
        Directory to = destination.openDirectory(newName)) {
      from.listNames()
          .forEach(
              child -> WriteAccess.callWritable(from, () -> moveChild(from, child, to, child)));
    }
    return source.removeEmptyDirectory(name);
  }

  private static boolean copyFile(
      Directory source, String name, FileStatus status, Directory destination, String newName) {
    destination.removeFile(COPY_NAME);
    FileStatus existing = destination.findStatus(newName);
    if (existing != null) {
      // An interrupted move may have completed its copy.
      return existing.getFileMode() == status.getFileMode()
          && FileVersion.compute(destination, newName, existing)
              .equals(FileVersion.compute(source, name, status));
    }
    if (status.getFileMode() == FileMode.SYMLINK) {
      try (FilePipeline pipeline = destination.openPipeline()) {
        pipeline.writePiece(
            FilePipeline.Piece.ofSymlink(RepositoryPath.of(COPY_NAME), source.readSymlink(name)),
            _ -> {});
        pipeline.flush();
      }
    } else {
      try (OpenFile input = source.openFile(name);
          OpenFile output =
              destination.createFile(COPY_NAME, status.getFileMode() == FileMode.EXECUTABLE)) {
        for (byte[] bytes = input.readUpTo(BUFFER_BYTES);
            bytes.length > 0;
            bytes = input.readUpTo(BUFFER_BYTES)) {
          output.writeBytes(bytes);
        }
        if (destination.canSync()) {
          output.sync();
        }
      }
    }
    if (!destination.renameChild(COPY_NAME, destination, newName, RenameMode.NO_REPLACE)) {
      return false;
    }
    // The source may be the only durable copy of a local edit.
    if (destination.canSync()) {
      destination.sync();
    }
    return true;
  }
}
