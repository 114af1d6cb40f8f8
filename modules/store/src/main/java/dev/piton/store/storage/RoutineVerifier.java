package dev.piton.store.storage;

import dev.piton.api.Deadline;
import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import dev.piton.pack.PackSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the successive checkpoints of one running store. For a week after a whole one has
 * passed, it checks only the files, changesets and drafts that are new. Not thread-safe.
 */
public final class RoutineVerifier {
  private static final Duration WHOLE_CHECK_INTERVAL = Duration.ofDays(7);

  /** The last checkpoint that passed. */
  private record Baseline(
      long sequence, long appliedIndex, Set<FileIdentity> files, Deadline expiry) {}

  private @Nullable Baseline baseline;

  /**
   * As {@link StorageVerifier#verifyCheckpoint(Path, boolean, StorageVerifier.Scope,
   * StorageVerifier.Listener)}.
   */
  public StorageVerifier.Summary verifyCheckpoint(
      Path workDirectory,
      boolean hasWholeEntries,
      StorageVerifier.Scope scope,
      StorageVerifier.Listener listener)
      throws IOException {
    Set<FileIdentity> files = new HashSet<>();
    for (Path file :
        FileOperations.listDirectory(StorageVerifier.getCheckpointDirectory(workDirectory))) {
      if (CheckpointFiles.isDataFile(file.getFileName().toString())) {
        files.add(FileIdentity.readIdentity(file));
      }
    }
    Baseline previous = baseline;
    baseline = null;
    StorageVerifier.Summary summary;
    Deadline expiry;
    if (scope == StorageVerifier.Scope.ROUTINE
        && hasWholeEntries
        && previous != null
        && isApplicable(previous, files)) {
      expiry = previous.expiry();
      summary = verifyIncrement(workDirectory, previous, files, listener);
    } else {
      expiry = Deadline.after(WHOLE_CHECK_INTERVAL);
      summary = StorageVerifier.verifyCheckpoint(workDirectory, hasWholeEntries, scope, listener);
    }
    if (summary.appliedIndex() != null) {
      baseline = new Baseline(summary.sequence(), summary.appliedIndex(), files, expiry);
    }
    return summary;
  }

  /** A store that has loaded a snapshot has another store's tables. */
  private static boolean isApplicable(Baseline previous, Set<FileIdentity> files) {
    return !previous.expiry().isExpired()
        && 2 * sumRocksBytes(files.stream().filter(previous.files()::contains))
            > sumRocksBytes(files.stream());
  }

  private static long sumRocksBytes(Stream<FileIdentity> files) {
    return files
        .filter(file -> !PackSet.isSetFile(file.name()))
        .mapToLong(FileIdentity::sizeBytes)
        .sum();
  }

  /** After a damaged file, it checks everything, in order to name what is lost. */
  private static StorageVerifier.Summary verifyIncrement(
      Path workDirectory,
      Baseline previous,
      Set<FileIdentity> files,
      StorageVerifier.Listener listener)
      throws IOException {
    try {
      for (FileIdentity file : files) {
        if (!previous.files().contains(file)) {
          CheckpointFiles.verifyFile(
              file.name(),
              StorageVerifier.getCheckpointDirectory(workDirectory).resolve(file.name()));
          listener.onProgress(0);
        }
      }
      try (Storage storage = Storage.open(workDirectory, _ -> {})) {
        return IncrementVerifier.verifyState(
            storage, previous.sequence(), previous.appliedIndex(), listener);
      }
    } catch (CorruptLogException | PitonException e) {
      StorageVerifier.Summary whole = StorageVerifier.verifyCheckpoint(workDirectory, listener);
      if (whole.problemCount() > 0) {
        return whole;
      }
      listener.onProblem(String.valueOf(e.getMessage()));
      return new StorageVerifier.Summary(
          whole.sequence(), whole.draftCount(), whole.objectCount(), 1, null, null, null);
    }
  }
}
