package dev.piton.store.storage;

import java.util.HexFormat;
import java.util.List;

/** Access to the records of the draft index, for tests outside this package. */
public final class DraftRecords {
  private DraftRecords() {}

  public static List<String> listRecords(Storage storage) {
    return RecordStreams.streamRecords(storage.getDatabase(), Column.DRAFTS, new byte[0])
        .map(record ->
            HexFormat.of().formatHex(record.key()) + "=" + HexFormat.of().formatHex(record.value()))
        .toList();
  }

  /**
   * Makes the database one of version 1. With {@code keepsRecords}, its migration was interrupted.
   */
  public static void downgradeDatabase(Storage storage, boolean keepsRecords) {
    WriteBuffer buffer = storage.createBuffer();
    if (!keepsRecords) {
      RecordStreams.streamRecords(storage.getDatabase(), Column.DRAFTS, new byte[0])
          .forEach(record -> buffer.deleteRecord(Column.DRAFTS, record.key()));
    }
    buffer.addRecord(Column.MAIN, Keys.VERSION, new byte[] {1});
    buffer.writeRecords();
  }
}
