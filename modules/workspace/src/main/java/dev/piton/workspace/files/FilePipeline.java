package dev.piton.workspace.files;

import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Operations on many paths below one directory. They run in batches and in any order, and never
 * follow a symlink. Listeners are called on the caller's thread in the order of submission, at the
 * latest by {@link #flush}. Any method may throw the failure of an earlier operation. Not
 * thread-safe.
 */
public interface FilePipeline extends AutoCloseable {
  /** Writes a piece's bytes, on any thread. */
  interface Content {
    void copyTo(byte[] output, int offset);
  }

  /**
   * A whole file, one chunk of a file, or a submodule. The chunks of a file are submitted in order.
   */
  record Piece(
      RepositoryPath path,
      FileMode mode,
      long fileSizeBytes,
      long offset,
      int sizeBytes,
      Content content) {
    public static Piece ofSubmodule(RepositoryPath path) {
      return new Piece(path, FileMode.SUBMODULE, 0, 0, 0, (_, _) -> {});
    }

    public static Piece ofSymlink(RepositoryPath path, byte[] target) {
      return new Piece(
          path,
          FileMode.SYMLINK,
          target.length,
          0,
          target.length,
          (output, offset) -> System.arraycopy(target, 0, output, offset, target.length));
    }

    public byte[] readContent() {
      byte[] bytes = new byte[sizeBytes];
      content.copyTo(bytes, 0);
      return bytes;
    }

    boolean isLast() {
      return offset + sizeBytes == fileSizeBytes;
    }

    public boolean isWhole() {
      return sizeBytes == fileSizeBytes;
    }
  }

  /**
   * Creates the piece's file and the missing directories above it. If the piece completes a file or
   * a symlink, {@code listener} receives its status.
   */
  void writePiece(Piece piece, Consumer<FileStatus> listener);

  /** Adds a hard link to each of {@code names} in the same {@code directory} of {@code source}. */
  void linkFiles(Directory source, RepositoryPath directory, List<String> names);

  /** Reports the children by name, or none if {@code path} is not a directory. */
  void listDirectory(RepositoryPath path, Consumer<Map<String, FileStatus>> listener);

  /**
   * Reports, in any order, NOT_COMPARED if {@code path} is no readable directory. With {@code
   * access}, a mount point and a directory with another access are DIFFERENT.
   */
  void compareDirectory(
      RepositoryPath path,
      ExpectedChildren expected,
      @Nullable DirectoryAccess access,
      Consumer<ExpectedChildren.Outcome> listener);

  /** Reports nothing if {@code path} is absent. Any other failure is thrown. */
  void readStatus(RepositoryPath path, Consumer<FileStatus> listener);

  /** As {@link #readStatus}, but reports nothing after any failure. */
  void tryReadStatus(RepositoryPath path, Consumer<FileStatus> listener);

  /**
   * Renames {@code sourcePath} in {@code source} to {@code path}, which must be absent in an
   * existing directory. Reports only a success, which a launcher of 0.6.0 never has.
   */
  void tryMove(Directory source, RepositoryPath sourcePath, RepositoryPath path, Runnable listener);

  /** Reports nothing if {@code path} is not a directory. */
  void readAccess(RepositoryPath path, Consumer<DirectoryAccess> listener);

  /**
   * Reports the digest of the regular file or symlink that had {@code status}, if it is readable.
   */
  void hashFile(RepositoryPath path, FileStatus status, Consumer<Digest> listener);

  /** Does nothing if {@code path} is absent or a directory. */
  void removeFile(RepositoryPath path);

  /** Waits until every operation is done, and throws the first failure. */
  void flush();

  /** Abandons the operations that were not flushed. None runs afterwards. */
  @Override
  void close();
}
