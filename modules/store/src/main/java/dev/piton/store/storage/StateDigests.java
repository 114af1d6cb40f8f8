package dev.piton.store.storage;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Consumer;

/** Digests the records that every store must have identically at one log index. */
final class StateDigests {
  private StateDigests() {}

  /** Covers the tip, the refs, the drafts with their states, and the ids of the uploads. */
  static String computeDigest(Storage storage) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    digest.update(storage.getMain().readTip().changeset().digest().toBytes());
    Consumer<RecordStreams.KeyValue> addRecord =
        record -> {
          digest.update(record.key());
          digest.update(record.value());
        };
    Database database = storage.getDatabase();
    RecordStreams.streamRecords(database, Column.MAIN, Keys.DRAFT_PREFIX).forEach(addRecord);
    RecordStreams.streamRecords(database, Column.MAIN, Keys.CHANGE_PREFIX).forEach(addRecord);
    RecordStreams.streamRecords(database, Column.MAIN, RefTable.PREFIX).forEach(addRecord);
    RecordStreams.streamRecords(database, Column.MAIN, Keys.POLICY).forEach(addRecord);
    RecordStreams.streamRecords(database, Column.DRAFTS, DraftKeys.STATE_BLOCK_PREFIX)
        .forEach(addRecord);
    RecordStreams.streamRecords(database, Column.LOOKUPS, Keys.UPLOAD_PREFIX)
        .forEach(record -> digest.update(record.key()));
    return HexFormat.of().formatHex(digest.digest());
  }
}
