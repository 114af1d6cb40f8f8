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
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies and writes files under a directory that nothing else modifies. With several cores,
 * batches of consecutive files go to a shared pool while the caller reads on. Not thread-safe.
 */
final class FileWriter implements AutoCloseable {
  private static final int THREAD_COUNT = Math.min(Runtime.getRuntime().availableProcessors(), 8);
  private static final int BATCH_FILE_COUNT = 16;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int MAX_PENDING_BATCH_COUNT = 4 * THREAD_COUNT;

  /** Platform threads, since a native call would pin a virtual thread's carrier. */
  private static final Executor POOL =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("file-writer-", 0).factory());

  /** A whole file, one chunk of a file, or a submodule. */
  private record Piece(
      RepositoryPath path, TreeValue value, long offset, @Nullable StoredObject content) {}

  private final Directory root;
  private final DirectoryCursor cursor;
  private final Semaphore batchPermits = new Semaphore(MAX_PENDING_BATCH_COUNT);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private List<Piece> batch = new ArrayList<>();
  private int batchBytes;

  FileWriter(Directory root) {
    this.root = root;
    this.cursor = new DirectoryCursor(root);
  }

  /** {@code content} is null for a submodule. */
  void writePiece(
      RepositoryPath path, TreeValue value, long offset, @Nullable StoredObject content) {
    Piece piece = new Piece(path, value, offset, content);
    if (THREAD_COUNT == 1) {
      writePiece(cursor, piece);
      return;
    }
    batch.add(piece);
    batchBytes += content == null ? 0 : content.getSizeBytes();
    if (batch.size() >= BATCH_FILE_COUNT || batchBytes >= BATCH_BYTES) {
      throwFailure();
      List<Piece> pieces = takeBatch();
      batchPermits.acquireUninterruptibly();
      POOL.execute(() -> {
        try {
          writeBatch(pieces);
        } finally {
          batchPermits.release();
        }
      });
    }
  }

  /** Waits until every piece is written, and throws the first failure. */
  void flush() {
    writeBatch(takeBatch());
    close();
    throwFailure();
  }

  private List<Piece> takeBatch() {
    List<Piece> pieces = batch;
    batch = new ArrayList<>();
    batchBytes = 0;
    return pieces;
  }

  private void writeBatch(List<Piece> pieces) {
    try (DirectoryCursor batchCursor = new DirectoryCursor(root)) {
      for (Piece piece : pieces) {
        if (failure.get() == null) {
          writePiece(batchCursor, piece);
        }
      }
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
    }
  }

  private void throwFailure() {
    if (failure.get() instanceof Error error) {
      throw error;
    }
    if (failure.get() instanceof RuntimeException exception) {
      throw exception;
    }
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

  /** Waits for the pool, so that no thread uses the root afterwards. The writer stays usable. */
  @Override
  public void close() {
    batchPermits.acquireUninterruptibly(MAX_PENDING_BATCH_COUNT);
    batchPermits.release(MAX_PENDING_BATCH_COUNT);
    cursor.close();
  }
}
