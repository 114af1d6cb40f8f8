package dev.piton.store.storage;

import java.util.List;

/** Stands for a defect in the derivation of Git ids. */
public final class GitDamage {
  private GitDamage() {}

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
