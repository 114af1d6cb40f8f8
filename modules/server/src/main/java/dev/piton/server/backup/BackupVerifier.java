package dev.piton.server.backup;

import dev.piton.io.FileOperations;
import dev.piton.store.storage.CheckpointVersion;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Checks the database in a backup's files. Their SHA-256 values cannot show damage that the store's
 * own copy already had. Not thread-safe.
 */
final class BackupVerifier implements StorageVerifier.Listener {
  private @Nullable String firstProblem;

  private BackupVerifier() {}

  /**
   * Returns the first problem, or null. Deletes {@code workDirectory}.
   *
   * @param previous a backup whose main the checked one must contain
   */
  static @Nullable String findProblem(
      BackupManifest manifest,
      @Nullable BackupManifest previous,
      Path filesDirectory,
      Path workDirectory)
      throws IOException {
    BackupVerifier verifier = new BackupVerifier();
    try {
      linkCheckpoint(manifest, filesDirectory, workDirectory);
      StorageVerifier.verifyCheckpoint(workDirectory, verifier);
      if (verifier.firstProblem != null) {
        return verifier.firstProblem;
      }
      try (Storage storage = Storage.open(workDirectory, _ -> {})) {
        for (BackupManifest expected :
            previous == null ? List.of(manifest) : List.of(manifest, previous)) {
          if (expected.sequence() > storage.getMain().readTip().sequence()
              || !storage
                  .getMain()
                  .readChangesetId(expected.sequence())
                  .equals(expected.changeset())) {
            return "main lacks changeset=%s at sequence=%d"
                .formatted(expected.changeset(), expected.sequence());
          }
        }
      }
      return null;
    } finally {
      FileOperations.deleteRecursively(workDirectory);
    }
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

  /** RocksDB never modifies a table or blob file, and deleting one removes only the link. */
  private static void linkCheckpoint(
      BackupManifest manifest, Path filesDirectory, Path workDirectory) throws IOException {
    Path checkpoint = Files.createDirectory(StorageVerifier.getCheckpointDirectory(workDirectory));
    for (BackupFile file : manifest.files()) {
      Path source = filesDirectory.resolve(file.sha256()).toAbsolutePath();
      if (file.name().endsWith(".sst") || file.name().endsWith(".blob")) {
        Files.createSymbolicLink(checkpoint.resolve(file.name()), source);
      } else {
        Files.copy(source, checkpoint.resolve(file.name()));
      }
    }
  }

  @Override
  public void onProblem(String description) {
    if (firstProblem == null) {
      firstProblem = description;
    }
  }

  @Override
  public void onProgress(long checkCount) {}
}
