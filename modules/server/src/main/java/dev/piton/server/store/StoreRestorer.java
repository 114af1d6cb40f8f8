package dev.piton.server.store;

import dev.piton.api.Tip;
import dev.piton.config.ConfigException;
import dev.piton.config.DataDirectory;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.model.ChangesetId;
import dev.piton.server.backup.BackupDirectory;
import dev.piton.server.backup.BackupManifest;
import dev.piton.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Creates a store's data from a backup. */
public final class StoreRestorer {
  /** Exists from the start of a restore until it succeeds, or finds that the cluster runs. */
  private static final String STAGING_NAME = "restoring";

  /** The state to restore. */
  @FunctionalInterface
  public interface Source {
    /** Writes a verified checkpoint into the new directory {@code target}, and returns its tip. */
    ChangesetId writeCheckpoint(Path target) throws IOException;

    /** Returns false if the policy may have changed since the checkpoint. */
    default boolean hasLatestPolicy() {
      return true;
    }
  }

  private StoreRestorer() {}

  /** Precedes every step of a restore that can fail. Changes nothing in a store that has data. */
  public static void markIncomplete(NodeConfig config) throws IOException {
    if (config.role() == Role.STORE && !DataDirectory.hasStoreData(config.dataDirectory())) {
      FileOperations.createDirectory(config.dataDirectory());
      FileOperations.createDirectory(config.dataDirectory().resolve(STAGING_NAME));
    }
  }

  /** Throws if a restore has begun and not filled {@code stateDirectory}, whose main is empty. */
  public static void checkNoIncompleteRestore(Path stateDirectory) throws IOException {
    Path stagingDirectory = stateDirectory.resolveSibling(STAGING_NAME);
    if (Files.exists(stagingDirectory) && FileOperations.listDirectory(stateDirectory).isEmpty()) {
      throw new ConfigException(
          stagingDirectory,
          "a restore did not finish; run piton restore again, or delete this directory to start without data");
    }
  }

  public static void restoreStore(
      BackupDirectory backup, BackupManifest manifest, NodeConfig config, boolean isNewEpoch)
      throws IOException {
    restoreStore(
        new Source() {
          @Override
          public ChangesetId writeCheckpoint(Path target) throws IOException {
            backup.copyCheckpoint(manifest, target);
            return manifest.changeset();
          }

          @Override
          public boolean hasLatestPolicy() {
            return false;
          }
        },
        manifest.epoch(),
        config,
        isNewEpoch);
  }

  /**
   * Assembles the state beside its destination and renames it, so a crash leaves all or nothing.
   *
   * @param isNewEpoch whether the caller has just created the epoch, so that no peer can run
   */
  public static Tip restoreStore(
      Source source, String sourceEpoch, NodeConfig config, boolean isNewEpoch) throws IOException {
    if (config.role() != Role.STORE) {
      throw new ConfigException(
          config.dataDirectory(),
          "belongs to role=" + config.role().getWireName() + ", not to a store");
    }
    if (config.epoch().equals(sourceEpoch)) {
      throw new ConfigException(
          config.dataDirectory(),
          "epoch="
              + config.epoch()
              + " is the backup's own; a restore needs a new deployment, because it reuses sequences");
    }
    try (DataDirectory dataDirectory = DataDirectory.open(config)) {
      Path stateDirectory = dataDirectory.getStateDirectory();
      if (!FileOperations.listDirectory(stateDirectory).isEmpty()) {
        throw new ConfigException(stateDirectory, "is not empty; a restore never replaces data");
      }
      Path stagingDirectory = stateDirectory.resolveSibling(STAGING_NAME);
      if (!isNewEpoch) {
        UsedEpochs.checkPeers(config, stagingDirectory);
      }
      UsedEpochs.checkRecord(config, stagingDirectory);
      FileOperations.createDirectory(stagingDirectory);
      deleteEntries(stagingDirectory);
      try {
        Tip tip = assembleState(source, config, stagingDirectory);
        UsedEpochs.recordEpoch(config);
        Files.move(stagingDirectory, stateDirectory, StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncPath(config.dataDirectory());
        return tip;
      } finally {
        if (Files.exists(stagingDirectory)) {
          deleteEntries(stagingDirectory);
        }
      }
    }
  }

  private static void deleteEntries(Path directory) throws IOException {
    for (Path entry : FileOperations.listDirectory(directory)) {
      FileOperations.deleteRecursively(entry);
    }
  }

  private static Tip assembleState(Source source, NodeConfig config, Path directory)
      throws IOException {
    Path checkpoint = directory.resolve("checkpoint");
    ChangesetId expected = source.writeCheckpoint(checkpoint);
    Tip tip =
        Store.restoreCheckpoint(
            checkpoint,
            StoreSettings.getDatabaseDirectory(directory),
            StoreSettings.createLogOptions(config, directory),
            source.hasLatestPolicy());
    if (!tip.changeset().equals(expected)) {
      throw new IOException(
          "the restored changeset=%s differs from the backup's changeset=%s"
              .formatted(tip.changeset(), expected));
    }
    FileOperations.deleteRecursively(checkpoint);
    FileOperations.syncPath(directory);
    return tip;
  }
}
