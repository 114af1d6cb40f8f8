package dev.piton.workspace.files;

import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.ExpectedChildren.Outcome;
import dev.piton.workspace.files.FilePipeline.Piece;
import dev.piton.workspace.files.JobChannel.Reply;
import dev.piton.workspace.files.JobChannel.Request;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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
  private final int rootHandle;

  /** For the files that are too large for one operation. */
  private final DirectoryCursor cursor;

  private final PieceBlocks blocks;
  private @Nullable OpenFile chunkedFile;
  private @Nullable RuntimeException failure;
  private boolean isClosed;

  RemotePipeline(JobChannel channel, RemoteDirectory root) {
    this.channel = channel;
    this.blocks = new PieceBlocks(channel);
    this.root = root;
    this.rootHandle = RemoteDirectory.getHandle(root);
    this.cursor = new DirectoryCursor(root);
  }

  @Override
  public void writePiece(Piece piece, Consumer<FileStatus> listener) {
    if (failure != null) {
      awaitOperations();
    }
    if (!piece.isWhole()) {
      blocks.addChunk(piece, content -> writeChunk(piece, content, listener));
      return;
    }
    JobOperation operation =
        switch (piece.mode()) {
          case SYMLINK -> JobOperation.CREATE_SYMLINK;
          case SUBMODULE, DIRECTORY -> JobOperation.CREATE_DIRECTORY;
          case FILE, EXECUTABLE -> JobOperation.WRITE_FILE;
        };
    int value = piece.mode() == FileMode.FILE ? 0 : 0777;
    Request request =
        new Request(operation, rootHandle, piece.path().toString(), 0, value, JobChannel.NO_DATA);
    blocks.addOperation(
        request,
        piece,
        createListener(
            request,
            result -> result == -Errno.EEXIST && operation == JobOperation.CREATE_DIRECTORY,
            reply -> {
              if (operation != JobOperation.CREATE_DIRECTORY) {
                listener.accept(FileStatus.readFrom(reply.wrapBytes()));
              }
            }));
  }

  private void writeChunk(Piece piece, byte[] content, Consumer<FileStatus> listener) {
    if (chunkedFile == null) {
      chunkedFile =
          cursor
              .ensureParent(piece.path())
              .createFile(piece.path().getName(), piece.mode() == FileMode.EXECUTABLE);
    }
    chunkedFile.writeBytes(content);
    if (piece.isLast()) {
      closeChunkedFile();
      // This also reports a failure of the writes.
      listener.accept(cursor.ensureParent(piece.path()).getChildStatus(piece.path().getName()));
    }
  }

  private void closeChunkedFile() {
    if (chunkedFile != null) {
      chunkedFile.close();
      chunkedFile = null;
    }
  }

  @Override
  public void linkFiles(Directory source, RepositoryPath directory, List<String> names) {
    for (String name : names) {
      submitRequest(
          new Request(
              JobOperation.LINK_FILE,
              rootHandle,
              directory.resolve(name).toString(),
              RemoteDirectory.getHandle(source),
              0,
              JobChannel.NO_DATA),
          _ -> false,
          _ -> {});
    }
  }

  @Override
  public void listDirectory(RepositoryPath path, Consumer<Map<String, FileStatus>> listener) {
    submitRequest(
        new Request(
            JobOperation.LIST_STATUSES, rootHandle, path.toString(), 0, 0, JobChannel.NO_DATA),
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
  public void compareDirectory(
      RepositoryPath path,
      ExpectedChildren expected,
      @Nullable DirectoryAccess access,
      Consumer<Outcome> listener) {
    if (expected.isTooLarge() || path.isRoot() || !channel.canCompare()) {
      listener.accept(Outcome.NOT_COMPARED);
      return;
    }
    // With a value, the reply has the directory's status and attributes.
    channel.sendBatched(
        new Request(
            JobOperation.COMPARE_DIRECTORY,
            rootHandle,
            path.toString(),
            0,
            access == null ? 0 : 1,
            expected.encode()),
        0,
        reply -> {
          boolean isComparable =
              (reply.result() == 0 || reply.result() == 1)
                  && (access == null || hasAccess(reply, access));
          listener.accept(
              reply.result() < 0
                  ? Outcome.NOT_COMPARED
                  : !isComparable
                      ? Outcome.DIFFERENT
                      : reply.result() == 0 ? Outcome.EQUAL : Outcome.EQUAL_FILES);
        });
  }

  private static boolean hasAccess(Reply reply, DirectoryAccess access) {
    try {
      ByteBuffer data = reply.wrapBytes();
      FileStatus status = FileStatus.readFrom(data);
      byte[] attributes = Arrays.copyOfRange(reply.bytes(), data.position(), data.limit());
      return !status.isMountRoot() && DirectoryAccess.of(status, attributes).equals(access);
    } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
      return false; // A listener must not throw.
    }
  }

  @Override
  public void readStatus(RepositoryPath path, Consumer<FileStatus> listener) {
    submitRequest(
        new Request(JobOperation.READ_STATUS, rootHandle, path.toString()),
        Directory::isNoDirectory,
        reply -> listener.accept(FileStatus.readFrom(reply.wrapBytes())));
  }

  @Override
  public void tryReadStatus(RepositoryPath path, Consumer<FileStatus> listener) {
    submitRequest(
        new Request(JobOperation.READ_STATUS, rootHandle, path.toString()),
        _ -> true,
        reply -> listener.accept(FileStatus.readFrom(reply.wrapBytes())));
  }

  @Override
  public void tryMove(
      Directory source, RepositoryPath sourcePath, RepositoryPath path, Runnable listener) {
    submitRequest(
        new Request(
            JobOperation.MOVE_FILE,
            rootHandle,
            path.toString(),
            RemoteDirectory.getHandle(source),
            0,
            sourcePath.toBytes()),
        _ -> true,
        _ -> listener.run());
  }

  @Override
  public void readAccess(RepositoryPath path, Consumer<DirectoryAccess> listener) {
    List<FileStatus> statuses = new ArrayList<>(1);
    submitRequest(
        new Request(JobOperation.READ_STATUS, rootHandle, path.toString()),
        Directory::isNoDirectory,
        reply -> statuses.add(FileStatus.readFrom(reply.wrapBytes())));
    submitRequest(
        new Request(JobOperation.READ_ATTRIBUTES, rootHandle, path.toString()),
        Directory::isNoDirectory,
        reply ->
            statuses.forEach(status -> listener.accept(DirectoryAccess.of(status, reply.bytes()))));
  }

  @Override
  public void hashFile(RepositoryPath path, FileStatus status, Consumer<Digest> listener) {
    if (status.sizeBytes() < MAX_BATCHED_READ_BYTES) {
      // One more byte reveals a file that has grown.
      submitRequest(
          new Request(
              status.getFileMode() == FileMode.SYMLINK
                  ? JobOperation.READ_SYMLINK
                  : JobOperation.READ_FILE,
              rootHandle,
              path.toString(),
              0,
              (int) status.sizeBytes() + 1,
              JobChannel.NO_DATA),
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
        new Request(
            JobOperation.REMOVE_FILE, rootHandle, path.toString(), 0, 0, JobChannel.NO_DATA),
        result -> Directory.isNoDirectory(result) || result == -Errno.EISDIR,
        _ -> {});
  }

  /**
   * {@code listener} gets only a success. A failure is thrown later, unless {@code isTolerated}.
   */
  private void submitRequest(Request request, IntPredicate isTolerated, Consumer<Reply> listener) {
    if (failure != null) {
      awaitOperations();
    }
    channel.sendBatched(
        request,
        request.operation() == JobOperation.READ_FILE ? request.value() : 0,
        createListener(request, isTolerated, listener));
  }

  private Consumer<Reply> createListener(
      Request request, IntPredicate isTolerated, Consumer<Reply> listener) {
    JobOperation operation = request.operation();
    String path = request.name();
    return reply -> {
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
    };
  }

  @Override
  public void flush() {
    blocks.flush();
    awaitOperations();
  }

  private void awaitOperations() {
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
    blocks.close();
    closeChunkedFile();
    cursor.close();
  }
}
