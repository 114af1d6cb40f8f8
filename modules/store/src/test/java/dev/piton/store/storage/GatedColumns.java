package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Access to the columns of cluster version 7, for tests outside this package. */
public final class GatedColumns {
  private static final byte[] KEY = {1};
  private static final Set<String> FAMILIES_OF_VERSION_6 =
      Set.of("default", "objects", "history", "lookups", "drafts", "blame", "references");

  private GatedColumns() {}

  public static List<String> listAddedFamilies(Path checkpoint) throws IOException {
    try (Options options = new Options()) {
      return RocksDB.listColumnFamilies(options, checkpoint.toString()).stream()
          .map(name -> new String(name, UTF_8))
          .filter(name -> !FAMILIES_OF_VERSION_6.contains(name))
          .toList();
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  public static void writeRecord(Storage storage) {
    WriteBuffer buffer = storage.createBuffer();
    buffer.addRecord(Column.GIT, KEY, KEY);
    buffer.writeRecords();
  }

  /** Counts by a scan, with which a read by key must agree. */
  public static long countRecords(Storage storage) {
    long count =
        RecordStreams.streamRecords(storage.getDatabase(), Column.GIT, new byte[0]).count();
    assertThat(storage.getDatabase().readValue(Column.GIT, KEY) != null).isEqualTo(count > 0);
    return count;
  }
}
