package dev.piton.store.replication;

import dev.piton.consensus.LogReader;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.CheckpointFiles.RecordSource;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.store.storage.DatabaseMerge.State;
import dev.piton.store.storage.FirstProblem;
import dev.piton.store.storage.ObjectExchange;
import dev.piton.store.storage.ObjectExchange.ObjectSource;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds an intact snapshot from damaged databases. A copy of a local one applies the log until it
 * has a peer's state, so that each can fill the other's gaps. Only a result that passes a full
 * verification is used. No input is modified.
 *
 * @param commitIndex the last entry of {@code log} that is known to be committed
 * @param workDirectory on the databases' file system; the caller deletes it
 */
public record SnapshotRebuild(
    LogReader log, long commitIndex, RecordSource peers, Path workDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRebuild.class);

  private record Attempt(Path source, long sourceIndex, long targetIndex) {}

  /**
   * Returns the directory of the new files.
   *
   * @param sources directories of RocksDB files, in the order of preference
   * @param lastDataIndex that of the snapshot to replace. The log has every later entry
   */
  public Path rebuildSnapshot(List<Path> sources, long lastDataIndex) throws IOException {
    for (Attempt attempt : listAttempts(sources, lastDataIndex)) {
      try {
        FileOperations.deleteRecursively(workDirectory);
        Files.createDirectories(workDirectory);
        Path files = runAttempt(attempt, listObjectSources(sources, log));
        CheckpointFiles.verifyDirectory(files, lastDataIndex);
        return files;
      } catch (IOException | RuntimeException e) {
        LOG.warn("cannot rebuild the snapshot from {}: {}", attempt, e.toString());
      }
    }
    throw new IOException("the readable databases do not complete each other");
  }

  /** Returns every copy of a damaged store's objects: its {@code databases}, and its log. */
  public static List<ObjectSource> listObjectSources(List<Path> databases, LogReader log) {
    return Stream.concat(
            databases.stream().map(ObjectExchange::createSource),
            Stream.of(LoggedWrites.createSource(log, 0)))
        .toList();
  }

  private List<Attempt> listAttempts(List<Path> sources, long lastDataIndex) throws IOException {
    List<State> peerStates = DatabaseMerge.readPeerStates(peers);
    List<Attempt> attempts = new ArrayList<>();
    List<Attempt> localAttempts = new ArrayList<>();
    for (Path source : sources) {
      try {
        long index = DatabaseMerge.readState(source).appliedIndex();
        if (index >= lastDataIndex) {
          peerStates.stream()
              .map(State::appliedIndex)
              .filter(target -> target >= index)
              .forEach(target -> attempts.add(new Attempt(source, index, target)));
          localAttempts.add(new Attempt(source, index, index));
        }
      } catch (IOException | PitonException e) {
        LOG.warn("cannot rebuild the snapshot from source={}: {}", source, e.getMessage());
      }
    }
    attempts.addAll(localAttempts);
    return attempts.stream().distinct().toList();
  }

  private Path runAttempt(Attempt attempt, List<ObjectSource> localSources) throws IOException {
    checkFreeSpace(attempt.source());
    if (attempt.targetIndex() > Math.max(attempt.sourceIndex(), commitIndex)
        && !CommitProof.isCommitted(log, attempt.sourceIndex(), attempt.targetIndex(), peers)) {
      throw new IOException(
          "no peer has applied the same entries after commitIndex=" + commitIndex);
    }
    Path source =
        attempt.targetIndex() > attempt.sourceIndex() ? replayLog(attempt) : attempt.source();
    Path merged = workDirectory.resolve("merged");
    DatabaseMerge.mergeDatabases(source, peers, localSources, merged);
    // As after a crash, the records of an entry may precede its applied index.
    FirstProblem problem = new FirstProblem();
    StorageVerifier.verifyCheckpoint(merged, false, StorageVerifier.Scope.FULL, problem);
    if (problem.getDescription() != null) {
      throw new IOException("the merged database is damaged: " + problem.getDescription());
    }
    Path files = workDirectory.resolve("files");
    try (Storage storage = Storage.open(merged, _ -> {})) {
      storage.saveSnapshot(files);
    }
    return files;
  }

  /** A full disk would stop the log. The margin is for compactions and the verification. */
  private void checkFreeSpace(Path source) throws IOException {
    long requiredBytes =
        FileOperations.listDirectory(source).stream()
                .mapToLong(file -> file.toFile().length())
                .sum()
            * 5
            / 4;
    if (Files.getFileStore(workDirectory).getUsableSpace() < requiredBytes) {
      throw new IOException("the disk lacks space for required_bytes=" + requiredBytes);
    }
  }

  private Path replayLog(Attempt attempt) throws IOException {
    Path replayed = workDirectory.resolve("replayed");
    try (Storage storage = DatabaseMerge.openCopy(attempt.source(), replayed)) {
      var machine = new StoreStateMachine(storage, new StoreCounters(), _ -> {});
      log.streamEntriesAfter(attempt.sourceIndex())
          .takeWhile(entry -> entry.index() <= attempt.targetIndex())
          .forEach(entry -> machine.applyEntries(List.of(entry)));
      if (machine.getAppliedIndex() != attempt.targetIndex()) {
        throw new IOException("the log has no entry with index=" + attempt.targetIndex());
      }
    }
    return StorageVerifier.getCheckpointDirectory(replayed);
  }
}
