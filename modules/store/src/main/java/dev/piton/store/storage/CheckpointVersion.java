package dev.piton.store.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Reads a checkpoint's database version without migrating it. */
public final class CheckpointVersion {
  /** The newest version that this release knows. */
  public static final int LATEST = Migrations.MAX_VERSION;

  private CheckpointVersion() {}

  /** Returns empty if {@code checkpoint} is damaged. */
  public static OptionalInt readVersion(Path checkpoint) throws IOException {
    DatabaseOptions.loadNativeLibrary();
    try (Options options = new Options().setMaxOpenFiles(64);
        RocksDB rocks = RocksDB.openReadOnly(options, checkpoint.toString())) {
      byte[] version = rocks.get(Keys.VERSION);
      return version == null || version.length != 1
          ? OptionalInt.empty()
          : OptionalInt.of(version[0]);
    } catch (RocksDBException _) {
      return OptionalInt.empty();
    }
  }
}
