package dev.piton.consensus.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds files in a replica's data directory by their names alone, so it works on a damaged one. */
public record ReplicaFiles(Path directory) {
  /** Returns the state machine's files of the latest snapshot. */
  public Optional<Path> findSnapshot() throws IOException {
    return listFiles("snapshots").reversed().stream()
        .findFirst()
        .map(path -> path.resolve(StoredSnapshot.FILES_NAME));
  }

  /** Returns the last entry that the snapshot with {@code filesDirectory} must have applied. */
  public static long readLastDataIndex(Path filesDirectory) throws IOException {
    return readManifest(filesDirectory).lastDataIndex();
  }

  private static SnapshotManifest readManifest(Path filesDirectory) throws IOException {
    return SnapshotManifest.decode(
        ChecksummedFile.read(filesDirectory.resolveSibling(StoredSnapshot.MANIFEST_NAME)));
  }

  /**
   * Makes a snapshot's manifest describe its present files, which the caller has verified. Its
   * checksums date from the save, and so may be those of damaged content. The replica must be
   * closed.
   */
  public static void renewChecksums(Path filesDirectory) throws IOException {
    SnapshotManifest manifest = readManifest(filesDirectory);
    List<SnapshotFile> files = new ArrayList<>();
    for (Path file : FileOperations.listDirectory(filesDirectory)) {
      files.add(SnapshotFile.describeFile(file));
    }
    if (!files.equals(manifest.files())) {
      StoredSnapshot.writeManifest(
          filesDirectory.resolveSibling(""),
          new SnapshotManifest(
              manifest.position(), manifest.lastDataIndex(), manifest.membership(), files));
    }
  }

  /**
   * Gives the snapshots to a new replica in {@code targetDirectory}, unless the manifest is
   * damaged. That replica then needs only the later entries.
   */
  public void moveSnapshotsIfReadable(Path targetDirectory) throws IOException {
    Optional<Path> snapshot = findSnapshot();
    if (snapshot.isEmpty()) {
      return;
    }
    try {
      readManifest(snapshot.get());
    } catch (CorruptLogException _) {
      return;
    }
    FileOperations.createDirectory(targetDirectory);
    Files.move(
        directory.resolve("snapshots"),
        targetDirectory.resolve("snapshots"),
        StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncPath(targetDirectory);
  }

  /** Returns whether no entry has been compacted. */
  public boolean hasWholeLog() throws IOException {
    List<Path> segments = listFiles("log");
    return !segments.isEmpty() && IndexedFiles.parseIndex(segments.getFirst()) == 1;
  }

  /**
   * Returns the segments that may have entries after {@code index}, and the files with their salt.
   */
  public List<Path> listLogFilesAfter(long index) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path segment : listFiles("log").reversed()) {
      files.add(segment);
      if (IndexedFiles.parseIndex(segment) <= index + 1) {
        break;
      }
    }
    Stream.of("identity", ReplicaStorage.IDENTITY_COPY_NAME)
        .map(directory::resolve)
        .filter(Files::exists)
        .forEach(files::add);
    return files;
  }

  private List<Path> listFiles(String name) throws IOException {
    Path parent = directory.resolve(name);
    return Files.isDirectory(parent) ? IndexedFiles.listIndexedFiles(parent) : List.of();
  }
}
