package dev.piton.server.backup;

import static java.util.Objects.requireNonNull;

import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.CheckpointVersion;
import dev.piton.store.storage.FirstProblem;
import dev.piton.store.storage.IncrementVerifier;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the database in a backup's files. Their SHA-256 values cannot show damage that the store's
 * own copy already had. Not thread-safe.
 */
final class BackupVerifier {
  private static final Duration FULL_CHECK_INTERVAL = Duration.ofDays(7);

  private final FirstProblem problem = new FirstProblem();

  private BackupVerifier() {}

  /**
   * Returns the first problem, or null. Deletes {@code workDirectory}.
   *
   * @param previous a backup whose main the checked one must contain
   * @param isFull false to trust the files of {@code previous}
   */
  static @Nullable String findProblem(
      BackupManifest manifest,
      @Nullable BackupManifest previous,
      boolean isFull,
      Path filesDirectory,
      Path workDirectory)
      throws IOException {
    BackupVerifier verifier = new BackupVerifier();
    try {
      linkCheckpoint(manifest, filesDirectory, workDirectory);
      if (isFull) {
        StorageVerifier.verifyCheckpoint(workDirectory, verifier.problem);
      } else {
        verifier.verifyFiles(listNewFiles(manifest, requireNonNull(previous)), filesDirectory);
      }
      if (verifier.problem.getDescription() == null) {
        try (Storage storage = Storage.open(workDirectory, _ -> {})) {
          verifier.verifyTip(storage, manifest);
          if (previous != null) {
            verifier.verifyTip(storage, previous);
            if (!isFull) {
              IncrementVerifier.verifyChangesets(storage, previous.sequence(), verifier.problem);
            }
          }
        } catch (CorruptLogException | PitonException e) {
          verifier.problem.onProblem(String.valueOf(e.getMessage()));
        }
      }
      return verifier.problem.getDescription();
    } finally {
      FileOperations.deleteRecursively(workDirectory);
    }
  }

  private void verifyFiles(List<BackupFile> files, Path filesDirectory) throws IOException {
    try {
      for (BackupFile file : files) {
        CheckpointFiles.verifyFile(file.name(), filesDirectory.resolve(file.sha256()));
      }
    } catch (CorruptLogException e) {
      problem.onProblem(String.valueOf(e.getMessage()));
    }
  }

  private void verifyTip(Storage storage, BackupManifest expected) {
    if (expected.sequence() > storage.getMain().readTip().sequence()
        || !storage.getMain().readChangesetId(expected.sequence()).equals(expected.changeset())) {
      problem.onProblem(
          "main lacks changeset=%s at sequence=%d"
              .formatted(expected.changeset(), expected.sequence()));
    }
  }

  /** Returns whether {@code previous} passed a full check within {@link #FULL_CHECK_INTERVAL}. */
  static boolean isTrusted(@Nullable BackupManifest previous) {
    return previous != null
        && previous.fullCheckTime() != null
        && Duration.between(Instant.parse(previous.fullCheckTime()), Instant.now())
                .abs()
                .compareTo(FULL_CHECK_INTERVAL)
            < 0;
  }

  /** Returns whether most of {@code manifest} is new, as when it comes from another store. */
  static boolean isMostlyNew(BackupManifest manifest, BackupManifest previous) {
    return 2 * listNewFiles(manifest, previous).stream().mapToLong(BackupFile::sizeBytes).sum()
        > manifest.computeSizeBytes();
  }

  private static List<BackupFile> listNewFiles(BackupManifest manifest, BackupManifest previous) {
    Set<BackupFile> previousFiles = Set.copyOf(previous.files());
    return manifest.files().stream().filter(file -> !previousFiles.contains(file)).toList();
  }

  /** Returns empty if the database is damaged. Deletes {@code workDirectory}. */
  static OptionalInt readDatabaseVersion(
      BackupManifest manifest, Path filesDirectory, Path workDirectory) throws IOException {
    try {
      linkCheckpoint(manifest, filesDirectory, workDirectory);
      return CheckpointVersion.readVersion(StorageVerifier.getCheckpointDirectory(workDirectory));
    } finally {
      FileOperations.deleteRecursively(workDirectory);
    }
  }

  /** A data file is never modified, and deleting one removes only the link. */
  private static void linkCheckpoint(
      BackupManifest manifest, Path filesDirectory, Path workDirectory) throws IOException {
    Path checkpoint = Files.createDirectory(StorageVerifier.getCheckpointDirectory(workDirectory));
    for (BackupFile file : manifest.files()) {
      Path source = filesDirectory.resolve(file.sha256()).toAbsolutePath();
      if (CheckpointFiles.isDataFile(file.name())) {
        Files.createSymbolicLink(checkpoint.resolve(file.name()), source);
      } else {
        Files.copy(source, checkpoint.resolve(file.name()));
      }
    }
  }
}
