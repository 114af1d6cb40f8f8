package dev.piton.consensus.storage;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The names of log segments and snapshots, each of which is a log index. */
final class IndexedFiles {
  private IndexedFiles() {}

  /** Returns a file name that sorts in the order of {@code index}. */
  static String formatIndex(long index) {
    String digits = Long.toString(index);
    return "0".repeat(19 - digits.length()) + digits;
  }

  /** Returns the children that {@link #formatIndex} named, in index order. */
  static List<Path> listIndexedFiles(Path directory) throws IOException {
    return FileOperations.listDirectory(directory).stream()
        .filter(path -> path.getFileName().toString().matches("0[0-9]{18}"))
        .toList();
  }

  static long parseIndex(Path file) {
    return Long.parseLong(file.getFileName().toString());
  }
}
