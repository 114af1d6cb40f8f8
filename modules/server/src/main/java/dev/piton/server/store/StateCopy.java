package dev.piton.server.store;

import dev.piton.api.Repository;
import dev.piton.consensus.storage.ReplicaFiles;
import dev.piton.io.FileOperations;
import dev.piton.store.storage.StateComparison;
import dev.piton.store.storage.StorageVerifier;
import dev.piton.store.storage.WriteRetention;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A directory with a store's database and log: the current one, or one in {@code damaged/}. */
record StateCopy(Path dataDirectory, Path directory) {
  private static final String TRASH_NAME = "deleted";

  /** Release 0.2.0 moved its one copy to {@code damaged/} itself. */
  static List<StateCopy> listDamagedCopies(Path stateDirectory) throws IOException {
    Path parent = StoreRecovery.getDamagedDirectory(stateDirectory);
    List<Path> children = Files.exists(parent) ? FileOperations.listDirectory(parent) : List.of();
    List<Path> copies =
        children.stream().filter(path -> path.getFileName().toString().matches("[0-9]+")).toList();
    return (copies.isEmpty() && !children.isEmpty() ? List.of(parent) : copies)
        .stream().map(path -> new StateCopy(stateDirectory.resolveSibling(""), path)).toList();
  }

  static StateCopy ofCurrentState(Path stateDirectory) {
    return new StateCopy(stateDirectory.resolveSibling(""), stateDirectory);
  }

  private ReplicaFiles getReplicaFiles() {
    return new ReplicaFiles(StoreSettings.getLogDirectory(directory));
  }

  /**
   * Returns the log index through which {@code peer} has every write of this copy. If the database
   * is unreadable, the snapshot and the log after it hold the same writes.
   *
   * @throws IOException if the peer lacks a write, or the comparison is impossible
   */
  long compareWithPeer(Repository peer, String peerName) throws IOException {
    List<Path> databases = new ArrayList<>(getReplicaFiles().findSnapshot().stream().toList());
    databases.add(
        StorageVerifier.getCheckpointDirectory(StoreSettings.getDatabaseDirectory(directory)));
    long index = getReplicaFiles().hasWholeLog() ? 0 : -1;
    for (Path database : databases) {
      index = Math.max(index, StateComparison.compareWithPeer(database, peer, peerName).orElse(-1));
    }
    if (index < 0) {
      throw new IOException("neither its database nor its snapshot is readable");
    }
    return index;
  }

  private List<Path> listKeptFiles(long comparedIndex) throws IOException {
    List<Path> files = new ArrayList<>(getReplicaFiles().listLogFilesAfter(comparedIndex));
    Path retained = WriteRetention.getDirectory(StoreSettings.getDatabaseDirectory(directory));
    if (Files.isDirectory(retained)) {
      files.addAll(FileOperations.listDirectory(retained));
    }
    return files;
  }

  /** Returns what {@link #deleteThrough} would free. A file with a link elsewhere frees nothing. */
  long measureFreedBytes(long comparedIndex) throws IOException {
    List<Path> keptFiles = listKeptFiles(comparedIndex);
    Map<Object, Integer> linkCounts = new HashMap<>();
    long sizeBytes = 0;
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file :
          paths
              .filter(path ->
                  Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS) && !keptFiles.contains(path))
              .toList()) {
        int linkCount = linkCounts.merge(Files.getAttribute(file, "fileKey"), 1, Integer::sum);
        if (Files.getAttribute(file, "unix:nlink").equals(linkCount)) {
          sizeBytes += Files.size(file);
        }
      }
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    return sizeBytes;
  }

  /**
   * Deletes the copy, atomically with respect to a crash. The log after {@code comparedIndex} goes
   * to {@code unapplied/N}: nothing records which of its entries were committed, so they cannot be
   * compared. So do the writes that snapshots lacked.
   */
  void deleteThrough(long comparedIndex) throws IOException {
    Path target = StoreRecovery.allocateNumberedPath(dataDirectory.resolve("unapplied"));
    Files.createDirectory(target);
    for (Path file : listKeptFiles(comparedIndex)) {
      Files.createLink(target.resolve(file.getFileName()), file);
    }
    FileOperations.createDirectory(target);
    emptyTrash();
    Files.move(directory, dataDirectory.resolve(TRASH_NAME), StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncParent(directory);
    emptyTrash();
  }

  /** Finishes a deletion of any copy in the data directory. */
  void emptyTrash() throws IOException {
    FileOperations.deleteRecursively(dataDirectory.resolve(TRASH_NAME));
  }
}
