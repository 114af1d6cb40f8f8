package dev.piton.store.storage;

import java.util.ArrayList;
import java.util.List;

/** Collects records for one atomic write. Not thread-safe. */
public final class WriteBuffer {
  private static final int SPILL_BYTES = 4 << 20;

  private final Database database;
  private final List<Database.Put> puts = new ArrayList<>();
  private long sizeBytes;

  WriteBuffer(Database database) {
    this.database = database;
  }

  void addRecord(Column column, byte[] key, byte[] value) {
    puts.add(new Database.Put(column, key, value));
    sizeBytes += key.length + value.length;
  }

  void deleteRecord(Column column, byte[] key) {
    puts.add(new Database.Put(column, key, null));
    sizeBytes += key.length;
  }

  /** Bounds memory by writing early. Every record so far must be harmless without the rest. */
  void spillIfLarge() {
    if (sizeBytes >= SPILL_BYTES) {
      writeRecords();
    }
  }

  public void writeRecords() {
    if (!puts.isEmpty()) {
      database.writeAtomically(puts);
    }
    puts.clear();
    sizeBytes = 0;
  }
}
