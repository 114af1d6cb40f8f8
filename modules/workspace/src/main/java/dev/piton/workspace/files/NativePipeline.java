package dev.piton.workspace.files;

import static java.util.Objects.requireNonNull;

import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.ExpectedChildren.Outcome;
import dev.piton.workspace.files.FilePipeline.Piece;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a {@link FilePipeline} in this process, in parallel where there are several cores. */
final class NativePipeline implements FilePipeline {
  /** Each batch opens every directory along its paths, so longer ones share the caller's cursor. */
  private static final int MAX_BATCHED_PATH_LENGTH = 512;

  /** The action returns the call of its listener. */
  private static final class Operation {
    private @Nullable Function<DirectoryCursor, Runnable> action;
    private volatile @Nullable Runnable notification;

    Operation(Function<DirectoryCursor, Runnable> action) {
      this.action = action;
    }

    void runAction(DirectoryCursor cursor) {
      Runnable result = requireNonNull(action).apply(cursor);
      action = null;
      notification = result;
    }
  }

  private final FileBatcher<Operation> batcher;
  private final DirectoryCursor deepCursor;
  private final Queue<Operation> unreported = new ArrayDeque<>();

  NativePipeline(Directory root) {
    batcher = new FileBatcher<>(root, (cursor, operation) -> operation.runAction(cursor));
    deepCursor = new DirectoryCursor(root);
  }

  @Override
  public void writePiece(Piece piece, Consumer<FileStatus> listener) {
    submitAction(
        piece.path(),
        piece.sizeBytes(),
        cursor -> {
          Directory parent = cursor.ensureParent(piece.path());
          String name = piece.path().getName();
          if (piece.mode() == FileMode.SUBMODULE) {
            parent.createDirectory(name, 0777);
            return () -> {};
          }
          byte[] content = piece.readContent();
          if (piece.mode() == FileMode.SYMLINK) {
            ((NativeDirectory) parent).createSymlink(name, content);
          } else {
            // The chunks of one file may be written in any order.
            try (NativeFile file =
                ((NativeDirectory) parent)
                    .openForWriting(name, piece.mode() == FileMode.EXECUTABLE, piece.isWhole())) {
              file.writeAt(piece.offset(), content);
            }
          }
          if (piece.isWhole()) {
            FileStatus status = parent.getChildStatus(name);
            return () -> listener.accept(status);
          }
          // Every earlier chunk is written when this is called.
          return () -> {
            if (piece.isLast()) {
              listener.accept(deepCursor.ensureParent(piece.path()).getChildStatus(name));
            }
          };
        });
  }

  @Override
  public void linkFiles(Directory source, RepositoryPath directory, List<String> names) {
    RepositoryPath firstPath = directory.resolve(names.getFirst());
    submitAction(
        firstPath,
        0,
        cursor -> {
          try (DirectoryCursor sourceCursor = new DirectoryCursor(source)) {
            Directory sourceParent = sourceCursor.findParent(firstPath);
            if (sourceParent == null) {
              throw new SystemCallException(
                  "open", source.describeChild(directory.toString()), Errno.ENOENT);
            }
            Directory parent = cursor.ensureParent(firstPath);
            names.forEach(name -> ((NativeDirectory) sourceParent).linkChild(name, parent));
          }
          return () -> {};
        });
  }

  @Override
  public void listDirectory(RepositoryPath path, Consumer<Map<String, FileStatus>> listener) {
    submitAction(
        path,
        0,
        cursor -> {
          Map<String, FileStatus> children = new HashMap<>();
          Directory directory = cursor.findDirectory(path);
          if (directory != null) {
            for (String name : directory.listNames()) {
              children.compute(name, (_, _) -> directory.findStatus(name));
            }
          }
          return () -> listener.accept(children);
        });
  }

  @Override
  public void compareDirectory(
      RepositoryPath path,
      ExpectedChildren expected,
      @Nullable DirectoryAccess access,
      Consumer<Outcome> listener) {
    // The root's descriptor is shared, and has a position.
    if (expected.isTooLarge() || path.isRoot()) {
      listener.accept(Outcome.NOT_COMPARED);
      return;
    }
    byte[] data = expected.encode();
    submitAction(
        path,
        data.length,
        cursor -> {
          Outcome outcome = compareChildren(cursor, path, data, access);
          return () -> listener.accept(outcome);
        });
  }

  private static Outcome compareChildren(
      DirectoryCursor cursor, RepositoryPath path, byte[] data, @Nullable DirectoryAccess access) {
    try {
      Directory directory = cursor.findDirectory(path);
      if (directory == null) {
        return Outcome.NOT_COMPARED;
      }
      // Only an exchange depends on a directory's own status.
      return access != null
              && (directory.getStatus().isMountRoot() || !directory.readAccess().equals(access))
          ? Outcome.DIFFERENT
          : ((NativeDirectory) directory).compareChildren(data);

    } catch (SystemCallException e) {
      if (e.getErrno() != Errno.EACCES) {
        throw e;
      }
      return Outcome.NOT_COMPARED;
    }
  }

  @Override
  public void readStatus(RepositoryPath path, Consumer<FileStatus> listener) {
    submitAction(path, 0, cursor -> readStatusAt(cursor, path, listener));
  }

  @Override
  public void tryReadStatus(RepositoryPath path, Consumer<FileStatus> listener) {
    submitAttempt(path, cursor -> readStatusAt(cursor, path, listener));
  }

  private static Runnable readStatusAt(
      DirectoryCursor cursor, RepositoryPath path, Consumer<FileStatus> listener) {
    Directory parent = cursor.findParent(path);
    FileStatus status = parent == null ? null : parent.findStatus(path.getName());
    return status == null ? () -> {} : () -> listener.accept(status);
  }

  @Override
  public void tryMove(
      Directory source, RepositoryPath sourcePath, RepositoryPath path, Runnable listener) {
    submitAttempt(
        path,
        cursor -> {
          try (DirectoryCursor sourceCursor = new DirectoryCursor(source)) {
            Directory from = sourceCursor.findParent(sourcePath);
            Directory to = cursor.findParent(path);
            return from != null
                    && to != null
                    && from.invokeRename(
                            sourcePath.getName(),
                            to,
                            path.getName(),
                            Directory.RenameMode.NO_REPLACE)
                        == 0
                ? listener
                : () -> {};
          }
        });
  }

  /** A failure of {@code action} is not reported. */
  private void submitAttempt(RepositoryPath path, Function<DirectoryCursor, Runnable> action) {
    submitAction(
        path,
        0,
        cursor -> {
          try {
            return action.apply(cursor);
          } catch (SystemCallException _) {
            return () -> {};
          }
        });
  }

  @Override
  public void readAccess(RepositoryPath path, Consumer<DirectoryAccess> listener) {
    submitAction(
        path,
        0,
        cursor -> {
          Directory directory = cursor.findDirectory(path);
          DirectoryAccess access = directory == null ? null : directory.readAccess();
          return access == null ? () -> {} : () -> listener.accept(access);
        });
  }

  @Override
  public void hashFile(RepositoryPath path, FileStatus status, Consumer<Digest> listener) {
    submitAction(
        path,
        status.sizeBytes(),
        cursor -> {
          Digest digest = FileDigests.findDigest(cursor, path, status);
          return digest == null ? () -> {} : () -> listener.accept(digest);
        });
  }

  @Override
  public void removeFile(RepositoryPath path) {
    submitAction(
        path,
        0,
        cursor -> {
          Directory parent = cursor.findParent(path);
          if (parent != null) {
            parent.removeFile(path.getName());
          }
          return () -> {};
        });
  }

  private void submitAction(
      RepositoryPath path, long sizeBytes, Function<DirectoryCursor, Runnable> action) {
    Operation operation = new Operation(action);
    unreported.add(operation);
    if (path.toString().length() > MAX_BATCHED_PATH_LENGTH) {
      operation.runAction(deepCursor);
    } else {
      batcher.addFile(operation, sizeBytes);
    }
    reportResults();
  }

  private void reportResults() {
    for (Operation next; (next = unreported.peek()) != null && next.notification != null; ) {
      requireNonNull(unreported.remove().notification).run();
    }
  }

  @Override
  public void flush() {
    batcher.flush();
    reportResults();
    deepCursor.close();
  }

  @Override
  public void close() {
    batcher.close();
    deepCursor.close();
  }
}
