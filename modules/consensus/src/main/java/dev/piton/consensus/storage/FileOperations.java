package dev.piton.consensus.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Durable directory operations. */
final class FileOperations {
  private FileOperations() {}

  /** Syncs a file, or a directory's entries. */
  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static void syncParent(Path path) throws IOException {
    syncPath(path.toAbsolutePath().resolveSibling("."));
  }

  static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      syncParent(directory);
    }
  }

  /** Returns the children in name order. */
  static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.sorted().toList();
    }
  }

  static void deleteRecursively(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : listDirectory(path)) {
        deleteRecursively(child);
      }
    }
    Files.deleteIfExists(path);
  }

  /** Returns a file name that sorts in the order of {@code index}. */
  static String formatIndex(long index) {
    String digits = Long.toString(index);
    return "0".repeat(19 - digits.length()) + digits;
  }

  /** Returns the children that {@link #formatIndex} named, in index order. */
  static List<Path> listIndexedFiles(Path directory) throws IOException {
    return listDirectory(directory).stream()
        .filter(path -> path.getFileName().toString().matches("0[0-9]{18}"))
        .toList();
  }

  static long parseIndex(Path file) {
    return Long.parseLong(file.getFileName().toString());
  }
}
