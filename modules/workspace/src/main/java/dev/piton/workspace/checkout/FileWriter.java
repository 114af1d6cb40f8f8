package dev.piton.workspace.checkout;

import dev.piton.model.Decoder;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.Manifest;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileBatcher;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.WorkspaceException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Verifies and writes files under a directory that nothing else modifies. Not thread-safe. */
final class FileWriter implements AutoCloseable {
  /** A whole file, one chunk of a file, or a submodule. */
  private record Piece(
      RepositoryPath path, TreeValue value, long offset, @Nullable StoredObject content) {}

  private final FileBatcher<Piece> batcher;

  FileWriter(Directory root) {
    this.batcher = new FileBatcher<>(root, FileWriter::writePiece);
  }

  /** {@code content} is null for a submodule. */
  void writePiece(
      RepositoryPath path, TreeValue value, long offset, @Nullable StoredObject content) {
    batcher.addFile(
        new Piece(path, value, offset, content), content == null ? 0 : content.getSizeBytes());
  }

  /** Waits until every piece is written, and throws the first failure. */
  void flush() {
    batcher.flush();
  }

  private static void writePiece(DirectoryCursor cursor, Piece piece) {
    Directory parent = cursor.ensureParent(piece.path());
    String name = piece.path().getName();
    if (piece.content() == null) {
      parent.createDirectory(name, 0777);
      return;
    }
    byte[] content = piece.content().decode();
    long sizeBytes = piece.value().sizeBytes();
    Decoder.check(
        content.length == Math.min(Manifest.CHUNK_BYTES, sizeBytes - piece.offset()),
        "a file's content does not have the size in its tree entry");
    if (piece.value().mode() == FileMode.SYMLINK) {
      checkSymlinkTarget(piece.path(), content);
      parent.createSymlink(name, content);
      return;
    }
    // The chunks of one file may be written in any order.
    try (OpenFile file =
        parent.createFile(
            name, piece.value().mode() == FileMode.EXECUTABLE, content.length == sizeBytes)) {
      file.writeAt(piece.offset(), content);
    }
  }

  private static void checkSymlinkTarget(RepositoryPath path, byte[] target) {
    if (target.length == 0
        || target.length >= Limits.MAX_PATH_BYTES
        || IntStream.range(0, target.length).anyMatch(index -> target[index] == 0)) {
      throw new WorkspaceException(
          "the symlink at path="
              + PitonException.quoteValue(path.toString())
              + " cannot be created: its target is empty, contains NUL or exceeds 4095 bytes");
    }
  }

  /** Abandons the pieces that were not flushed. No thread uses the root afterwards. */
  @Override
  public void close() {
    batcher.close();
  }
}
