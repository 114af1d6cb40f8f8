package dev.piton.store.storage;

import java.util.List;

/** Inspects the derived Git records, and stands for a defect in their derivation. */
public final class GitDamage {
  private GitDamage() {}

  public static long countIdLists(Storage storage) {
    return RecordStreams.streamRecords(storage.getDatabase(), Column.GIT, new byte[] {'l'}).count();
  }

  /** Flips a bit in the id of every derived commit. */
  public static void alterCommitIds(Storage storage) {
    List<RecordStreams.KeyValue> records =
        RecordStreams.streamRecords(storage.getDatabase(), Column.GIT, new byte[] {'c'}).toList();
    WriteBuffer buffer = storage.createBuffer();
    for (RecordStreams.KeyValue record : records) {
      record.value()[1] ^= 1;
      buffer.addRecord(Column.GIT, record.key(), record.value());
    }
    buffer.writeRecords();
  }
}
