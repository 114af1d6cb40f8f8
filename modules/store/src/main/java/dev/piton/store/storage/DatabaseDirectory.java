package dev.piton.store.storage;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The files of the database. A snapshot is assembled in {@code partial}, committed by a rename to
 * {@code incoming}, and then replaces {@code current}, so a crash leaves one whole state.
 */
final class DatabaseDirectory {
  private final Path root;
  private final Path current;
  private final Path incoming;
  private final Path partial;

  DatabaseDirectory(Path root) {
    this.root = root;
    this.current = root.resolve("current");
    this.incoming = root.resolve("incoming");
    this.partial = root.resolve("partial");
  }

  Path getCurrent() {
    return current;
  }

  Path getSealing() {
    return root.resolve("sealing");
  }

  Path getRetained() {
    return root.resolve("retained");
  }

  /** Finishes a replacement and returns the directory to open. The database must be closed. */
  Path prepareCurrent() throws IOException {
    FileOperations.createDirectory(root);
    FileOperations.deleteRecursively(partial);
    if (Files.exists(incoming)) {
      FileOperations.deleteRecursively(current);
      moveDirectory(incoming, current);
    }
    FileOperations.createDirectory(current);
    return current;
  }

  /** Makes {@code snapshot} the state that the next {@link #prepareCurrent} returns. */
  void stageSnapshot(Path snapshot) throws IOException {
    FileOperations.deleteRecursively(partial);
    Files.createDirectory(partial);
    for (Path source : FileOperations.listDirectory(snapshot)) {
      String name = source.getFileName().toString();
      if (CheckpointFiles.isDataFile(name)) {
        Files.createLink(partial.resolve(name), source);
      } else {
        Files.copy(source, partial.resolve(name));
      }
      FileOperations.syncPath(partial.resolve(name));
    }
    FileOperations.syncPath(partial);
    moveDirectory(partial, incoming);
  }

  private void moveDirectory(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncPath(root);
  }
}
