package dev.piton.store.storage;

import dev.piton.model.PitonException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a database of an earlier release to the current version, before it applies any entry. Each
 * replica migrates by itself, and so does each snapshot or backup when it is loaded.
 */
final class Migrations {
  private static final Logger LOGGER = LoggerFactory.getLogger(Migrations.class);

  /**
   * The step at index N turns version N + 1 into N + 2. A step must be idempotent: after a crash it
   * runs again, since its version is written after its records.
   */
  private static final List<Consumer<Storage>> STEPS =
      List.of(storage -> storage.getGitCommits().rebuildIndex(), DraftMigration::indexDrafts);

  static final int CURRENT_VERSION = STEPS.size() + 1;

  /** No migration reaches it. Only an entry that release 0.3.0 cannot apply sets it. */
  static final int MAX_VERSION = 4;

  private Migrations() {}

  static void migrateDatabase(Storage storage) throws IOException {
    byte[] stored = storage.getDatabase().readValue(Column.MAIN, Keys.VERSION);
    if (stored == null || stored.length != 1 || stored[0] < 1 || stored[0] > MAX_VERSION) {
      throw new IOException(
          "database version=%s is not a supported version, 1 to %d"
              .formatted(Arrays.toString(stored), MAX_VERSION));
    }
    for (int version = stored[0]; version < CURRENT_VERSION; version++) {
      LOGGER.info("migrating the database from version={} to {}", version, version + 1);
      try {
        STEPS.get(version - 1).accept(storage);
      } catch (PitonException e) {
        throw new IOException(
            "cannot migrate database version=" + version + ": " + e.getMessage(), e);
      }
      WriteBuffer buffer = storage.createBuffer();
      buffer.addRecord(Column.MAIN, Keys.VERSION, new byte[] {(byte) (version + 1)});
      buffer.writeRecords();
    }
  }
}
