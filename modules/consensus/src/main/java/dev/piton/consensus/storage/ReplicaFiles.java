package dev.piton.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds files in a replica's data directory by their names alone, so it works on a damaged one. */
public record ReplicaFiles(Path directory) {
  /** Returns the state machine's files of the latest snapshot. */
  public Optional<Path> findSnapshot() throws IOException {
    return listFiles("snapshots").reversed().stream()
        .findFirst()
        .map(path -> path.resolve(StoredSnapshot.FILES_NAME));
  }

  /** Returns whether no entry has been compacted. */
  public boolean hasWholeLog() throws IOException {
    List<Path> segments = listFiles("log");
    return !segments.isEmpty() && IndexedFiles.parseIndex(segments.getFirst()) == 1;
  }

  /**
   * Returns the segments that may have entries after {@code index}, and the file with their salt.
   */
  public List<Path> listLogFilesAfter(long index) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path segment : listFiles("log").reversed()) {
      files.add(segment);
      if (IndexedFiles.parseIndex(segment) <= index + 1) {
        break;
      }
    }
    Optional.of(directory.resolve("identity")).filter(Files::exists).ifPresent(files::add);
    return files;
  }

  private List<Path> listFiles(String name) throws IOException {
    Path parent = directory.resolve(name);
    return Files.isDirectory(parent) ? IndexedFiles.listIndexedFiles(parent) : List.of();
  }
}
