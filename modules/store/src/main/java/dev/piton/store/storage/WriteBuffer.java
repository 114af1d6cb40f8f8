package dev.piton.store.storage;

import java.util.ArrayList;
import java.util.List;

/** Collects records for one atomic write. Not thread-safe. */
public final class WriteBuffer {
  /**
   * Small, because a switch of write buffers makes every writer wait for the writes in progress.
   */
  private static final int SPILL_BYTES = 128 << 10;

  private final Database database;
  private final List<Database.Put> puts = new ArrayList<>();
  private long sizeBytes;
  private Runnable afterWrite = () -> {};

  WriteBuffer(Database database) {
    this.database = database;
  }

  void addRecord(Column column, byte[] key, byte[] value) {
    puts.add(new Database.Put(column, key, value));
    sizeBytes += key.length + value.length;
  }

  /**
   * Adds a record of {@link Column#LOOKUPS} that takes effect unless the key has a greater value.
   */
  void raiseRecord(byte[] key, byte[] value) {
    puts.add(new Database.Put(Column.LOOKUPS, key, value, true));
    sizeBytes += key.length + value.length;
  }

  void deleteRecord(Column column, byte[] key) {
    puts.add(new Database.Put(column, key, null));
    sizeBytes += key.length;
  }

  /** Sets the action that follows each write. */
  void runAfterWrite(Runnable action) {
    afterWrite = action;
  }

  boolean isLarge() {
    return sizeBytes >= SPILL_BYTES;
  }

  /** Bounds memory by writing early. Every record so far must be harmless without the rest. */
  void spillIfLarge() {
    if (isLarge()) {
      writeRecords();
    }
  }

  public void writeRecords() {
    if (!puts.isEmpty()) {
      database.writeAtomically(puts);
      afterWrite.run();
    }
    puts.clear();
    sizeBytes = 0;
  }
}
