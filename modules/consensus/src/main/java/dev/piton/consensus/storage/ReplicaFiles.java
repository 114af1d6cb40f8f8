package dev.piton.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds files in a replica's data directory by their names alone, so it works on a damaged one. */
public record ReplicaFiles(Path directory) {
  /** Returns the state machine's files of the latest snapshot. */
  public Optional<Path> findSnapshot() throws IOException {
    return listFiles("snapshots").reversed().stream()
        .findFirst()
        .map(path -> path.resolve(StoredSnapshot.FILES_NAME));
  }

  /**
   * Renews the checksums of the snapshot's files {@code names}, which date from the save and so may
   * be those of damaged content. The replica must be closed.
   */
  public static void renewChecksums(Path filesDirectory, Set<String> names) throws IOException {
    Path manifestFile = filesDirectory.resolveSibling(StoredSnapshot.MANIFEST_NAME);
    SnapshotManifest manifest = SnapshotManifest.decode(ChecksummedFile.read(manifestFile));
    List<SnapshotFile> files = new ArrayList<>();
    for (SnapshotFile file : manifest.files()) {
      files.add(
          names.contains(file.name())
              ? SnapshotFile.describeFile(filesDirectory.resolve(file.name()))
              : file);
    }
    if (!files.equals(manifest.files())) {
      ChecksummedFile.write(
          manifestFile,
          new SnapshotManifest(
                  manifest.position(), manifest.lastDataIndex(), manifest.membership(), files)
              .encode());
    }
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
