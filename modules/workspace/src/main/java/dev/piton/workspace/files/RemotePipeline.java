package dev.piton.workspace.files;

import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.JobChannel.Reply;
import dev.piton.workspace.files.JobChannel.Request;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Runs a {@link FilePipeline} in a job's process. */
final class RemotePipeline implements FilePipeline {
  /** A larger file is hashed in parts, one round trip each. */
  private static final int MAX_BATCHED_READ_BYTES = 256 << 10;

  private final JobChannel channel;
  private final RemoteDirectory root;

  /** For the files that are too large for one operation. */
  private final DirectoryCursor cursor;

  private @Nullable OpenFile chunkedFile;
  private @Nullable RuntimeException failure;
  private boolean isClosed;

  RemotePipeline(JobChannel channel, RemoteDirectory root) {
    this.channel = channel;
    this.root = root;
    this.cursor = new DirectoryCursor(root);
  }

  @Override
  public void writePiece(Piece piece, Consumer<FileStatus> listener) {
    String path = piece.path().toString();
    if (piece.mode() == FileMode.SUBMODULE) {
      submitRequest(
          JobOperation.CREATE_DIRECTORY,
          path,
          0,
          0777,
          JobChannel.NO_DATA,
          result -> result == -Errno.EEXIST,
          _ -> {});
    } else if (piece.isWhole()) {
      submitRequest(
          piece.mode() == FileMode.SYMLINK ? JobOperation.CREATE_SYMLINK : JobOperation.WRITE_FILE,
          path,
          0,
          piece.mode() == FileMode.EXECUTABLE ? 1 : 0,
          piece.content().get(),
          _ -> false,
          reply -> listener.accept(FileStatus.readFrom(reply.wrapBytes())));
    } else {
      writeChunk(piece);
    }
  }

  private void writeChunk(Piece piece) {
    if (chunkedFile == null) {
      chunkedFile =
          cursor
              .ensureParent(piece.path())
              .createFile(piece.path().getName(), piece.mode() == FileMode.EXECUTABLE);
    }
    chunkedFile.writeBytes(piece.content().get());
    if (piece.offset() + piece.sizeBytes() == piece.fileSizeBytes()) {
      closeChunkedFile();
      confirmOperations();
    }
  }

  private void closeChunkedFile() {
    if (chunkedFile != null) {
      chunkedFile.close();
      chunkedFile = null;
    }
  }

  private void confirmOperations() {
    var _ = channel.call(new Request(JobOperation.CONFIRM, 0, ""));
  }

  @Override
  public void linkFiles(Directory source, RepositoryPath directory, List<String> names) {
    for (String name : names) {
      submitRequest(
          JobOperation.LINK_FILE,
          directory.resolve(name).toString(),
          RemoteDirectory.getHandle(source),
          0,
          JobChannel.NO_DATA,
          _ -> false,
          _ -> {});
    }
  }

  @Override
  public void listDirectory(RepositoryPath path, Consumer<Map<String, FileStatus>> listener) {
    submitRequest(
        JobOperation.LIST_STATUSES,
        path.toString(),
        0,
        0,
        JobChannel.NO_DATA,
        Directory::isNoDirectory,
        reply -> {
          Map<String, FileStatus> children = new HashMap<>();
          ByteBuffer data = reply.wrapBytes();
          while (data.hasRemaining()) {
            FileStatus status = FileStatus.readFrom(data);
            children.put(RemoteDirectory.readName(reply, data), status);
          }
          listener.accept(children);
        });
  }

  @Override
  public void hashFile(RepositoryPath path, FileStatus status, Consumer<Digest> listener) {
    if (status.sizeBytes() < MAX_BATCHED_READ_BYTES) {
      // One more byte reveals a file that has grown.
      submitRequest(
          status.getFileMode() == FileMode.SYMLINK
              ? JobOperation.READ_SYMLINK
              : JobOperation.READ_FILE,
          path.toString(),
          0,
          (int) status.sizeBytes() + 1,
          JobChannel.NO_DATA,
          result -> result != -Errno.ECANCELED,
          reply -> listener.accept(Digest.compute(reply.bytes())));
    } else {
      flush();
      Digest digest = FileDigests.findDigest(cursor, path, status);
      if (digest != null) {
        listener.accept(digest);
      }
    }
  }

  @Override
  public void removeFile(RepositoryPath path) {
    submitRequest(
        JobOperation.REMOVE_FILE,
        path.toString(),
        0,
        0,
        JobChannel.NO_DATA,
        result -> Directory.isNoDirectory(result) || result == -Errno.EISDIR,
        _ -> {});
  }

  /**
   * {@code listener} gets only a success. A failure is thrown later, unless {@code isTolerated}.
   */
  private void submitRequest(
      JobOperation operation,
      String path,
      int otherHandle,
      int value,
      byte[] data,
      IntPredicate isTolerated,
      Consumer<Reply> listener) {
    if (failure != null) {
      flush();
    }
    channel.sendBatched(
        new Request(operation, RemoteDirectory.getHandle(root), path, otherHandle, value, data),
        operation == JobOperation.READ_FILE ? value : 0,
        reply -> {
          try {
            if (failure == null
                && !isClosed
                && (reply.result() >= 0 || !isTolerated.test(reply.result()))) {
              root.checkResult(operation.verb, path, reply.result());
              listener.accept(reply);
            }
          } catch (RuntimeException e) {
            failure = e;
          }
        });
  }

  @Override
  public void flush() {
    cursor.close();
    channel.awaitReplies();
    if (failure != null) {
      throw failure;
    }
  }

  /** The job runs what was sent before any later operation, and the replies are dropped. */
  @Override
  public void close() {
    isClosed = true;
    closeChunkedFile();
    cursor.close();
  }
}
