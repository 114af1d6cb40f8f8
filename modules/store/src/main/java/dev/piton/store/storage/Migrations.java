package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.api.ClusterVersion;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions of the database. Each step names the version that it reaches, and must be
 * idempotent: after a crash it runs again, since that version is written after its records.
 */
final class Migrations {
  private static final Logger LOGGER = LoggerFactory.getLogger(Migrations.class);

  private record OpenStep(int databaseVersion, Consumer<Storage> action) {}

  private record ClusterStep(int clusterVersion, int databaseVersion, Consumer<Storage> action) {}

  /**
   * These run when a database, a snapshot or a backup is opened, whatever the peers run. A new step
   * here would keep an earlier store from loading this one's snapshots, so it is a {@link
   * ClusterStep} instead.
   */
  private static final List<OpenStep> OPEN_STEPS =
      List.of(
          new OpenStep(2, storage -> storage.getGitCommits().rebuildIndex()),
          new OpenStep(3, DraftMigration::indexDrafts));

  /**
   * These run in the entry that raises the cluster version, so at the same log index on every
   * replica. They must be short. That entry also creates the version's {@link Column}s.
   */
  private static final List<ClusterStep> CLUSTER_STEPS =
      List.of(
          new ClusterStep(ClusterVersion.V6, 4, _ -> {}),
          new ClusterStep(ClusterVersion.V7, 5, _ -> {}),
          new ClusterStep(ClusterVersion.V8, 6, _ -> {}));

  /** That of a new database, until its first entry. */
  static final int INITIAL_VERSION = OPEN_STEPS.getLast().databaseVersion();

  static final int MAX_VERSION = CLUSTER_STEPS.getLast().databaseVersion();

  private Migrations() {}

  /** Runs before the database applies any entry. */
  static void migrateDatabase(Storage storage) throws IOException {
    byte[] stored = storage.getDatabase().readValue(Column.MAIN, Keys.VERSION);
    if (stored == null || stored.length != 1 || stored[0] < 1 || stored[0] > MAX_VERSION) {
      throw new IOException(
          "database version=%s is not a supported version, 1 to %d"
              .formatted(Arrays.toString(stored), MAX_VERSION));
    }
    int clusterVersion = storage.getMain().readClusterVersion();
    if (clusterVersion > ClusterVersion.CURRENT) {
      throw new IOException(describeLaterVersion(clusterVersion));
    }
    try {
      for (OpenStep step : OPEN_STEPS) {
        if (step.databaseVersion() > stored[0]) {
          LOGGER.info("migrating the database to version={}", step.databaseVersion());
          step.action().accept(storage);
          WriteBuffer buffer = storage.createBuffer();
          setDatabaseVersion(buffer, step.databaseVersion());
          buffer.writeRecords();
        }
      }
      storage.getDatabase().createColumns(clusterVersion);
    } catch (PitonException e) {
      throw new IOException(
          "cannot migrate database version=" + stored[0] + ": " + e.getMessage(), e);
    }
  }

  static void raiseClusterVersion(Storage storage, WriteBuffer buffer, int clusterVersion) {
    if (clusterVersion > ClusterVersion.CURRENT) {
      throw new IllegalStateException(describeLaterVersion(clusterVersion));
    }
    storage.getDatabase().createColumns(clusterVersion);
    int storedVersion =
        requireNonNull(storage.getDatabase().readValue(Column.MAIN, Keys.VERSION))[0];
    for (ClusterStep step : CLUSTER_STEPS) {
      if (step.clusterVersion() <= clusterVersion && step.databaseVersion() > storedVersion) {
        step.action().accept(storage);
        setDatabaseVersion(buffer, step.databaseVersion());
      }
    }
    if (clusterVersion > storage.getMain().readClusterVersion()) {
      buffer.addRecord(
          Column.MAIN,
          Keys.CLUSTER_VERSION,
          new Encoder().writeVarint(clusterVersion).toByteArray());
    }
  }

  private static String describeLaterVersion(int clusterVersion) {
    return "cluster_version=%d exceeds this store's %d; upgrade it to release 0.%d.0"
        .formatted(clusterVersion, ClusterVersion.CURRENT, clusterVersion);
  }

  private static void setDatabaseVersion(WriteBuffer buffer, int version) {
    buffer.addRecord(Column.MAIN, Keys.VERSION, new byte[] {(byte) version});
  }
}
