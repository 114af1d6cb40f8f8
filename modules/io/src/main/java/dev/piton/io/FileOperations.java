package dev.piton.io;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** File system operations that {@link Files} lacks. */
public final class FileOperations {
  private FileOperations() {}

  /** Syncs a file, or a directory's entries. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Syncs the directory entry of {@code path}. */
  public static void syncParent(Path path) throws IOException {
    syncPath(path.toAbsolutePath().resolveSibling("."));
  }

  /**
   * Creates {@code directory} if it is absent, and syncs it and its entry. A previous process may
   * have ended between a change of either and its sync.
   */
  public static void createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    syncPath(directory);
    syncParent(directory);
  }

  /**
   * Writes the bytes of {@code file} again, without a sync. After a failed writeback Linux keeps
   * the pages readable but marks them clean, so that a later sync succeeds without writing them.
   * Verify the content afterwards: such a page can be evicted at any time.
   */
  public static void rewriteFile(Path file) throws IOException {
    try (var content = new RandomAccessFile(file.toFile(), "rw")) {
      byte[] buffer = new byte[1 << 20];
      for (int count = content.read(buffer); count > 0; count = content.read(buffer)) {
        content.seek(content.getFilePointer() - count);
        content.write(buffer, 0, count);
      }
    }
  }

  /**
   * Locks {@code file} until the returned channel is closed. Returns null if this process or
   * another holds a conflicting lock. An exclusive lock creates the file if it is absent.
   */
  public static @Nullable FileChannel tryLockFile(Path file, boolean isShared) throws IOException {
    return tryLockRange(file, 0, Long.MAX_VALUE, isShared);
  }

  /** As {@link #tryLockFile}, for a range of bytes, which may lie past the end of the file. */
  public static @Nullable FileChannel tryLockRange(
      Path file, long offset, long lengthBytes, boolean isShared) throws IOException {
    FileChannel channel =
        isShared
            ? FileChannel.open(file)
            : FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean isLocked = false;
    try {
      isLocked = channel.tryLock(offset, lengthBytes, isShared) != null;
      return isLocked ? channel : null;
    } catch (OverlappingFileLockException _) {
      return null;
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
  }

  /** Returns the children in name order. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.sorted().toList();
    }
  }

  /** Never follows a symlink. An absent entry counts as deleted, and so does an absent path. */
  public static void deleteRecursively(Path path) throws IOException {
    deleteRecursively(path, () -> {});
  }

  /** As {@link #deleteRecursively(Path)}, and runs {@code beforeEntry} before each entry. */
  public static void deleteRecursively(Path path, Runnable beforeEntry) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      try {
        for (Path child : listDirectory(path)) {
          beforeEntry.run();
          deleteRecursively(child, beforeEntry);
        }
      } catch (NoSuchFileException _) {
        return;
      }
    }
    Files.deleteIfExists(path);
  }
}
