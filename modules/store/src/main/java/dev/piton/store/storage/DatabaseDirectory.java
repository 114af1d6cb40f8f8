package dev.piton.store.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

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

  /** Finishes a replacement and returns the directory to open. The database must be closed. */
  Path prepareCurrent() throws IOException {
    Files.createDirectories(root);
    deleteFlatDirectory(partial);
    if (Files.exists(incoming)) {
      deleteFlatDirectory(current);
      moveDirectory(incoming, current);
    }
    return current;
  }

  /** Makes {@code snapshot} the state that the next {@link #prepareCurrent} returns. */
  void stageSnapshot(Path snapshot) throws IOException {
    deleteFlatDirectory(partial);
    Files.createDirectory(partial);
    for (Path source : listFiles(snapshot)) {
      String name = source.getFileName().toString();
      if (name.endsWith(".sst") || name.endsWith(".blob")) {
        Files.createLink(partial.resolve(name), source);
      } else {
        Files.copy(source, partial.resolve(name));
      }
      syncPath(partial.resolve(name));
    }
    syncPath(partial);
    moveDirectory(partial, incoming);
  }

  private void moveDirectory(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(root);
  }

  private static void deleteFlatDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      for (Path file : listFiles(directory)) {
        Files.delete(file);
      }
      Files.delete(directory);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
