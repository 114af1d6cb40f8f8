package dev.piton.store.storage;

import java.util.List;
import java.util.Random;

/** A change of one record behind the store's back, and the text that verification must report. */
public enum Damage {
  MISSING_BLOB(Column.OBJECTS, 1, Action.DELETE, "does not exist"),
  MISSING_TREE(Column.OBJECTS, 2, Action.DELETE, "does not exist"),
  MISSING_CHANGESET(Column.OBJECTS, 3, Action.DELETE, "does not exist"),
  MISSING_MANIFEST(Column.OBJECTS, 4, Action.DELETE, "does not exist"),
  MISSING_PAGE(Column.OBJECTS, 5, Action.DELETE, "does not exist"),
  ALTERED_TREE(Column.OBJECTS, 2, Action.ALTER, "does not match its id"),
  ALTERED_BLOB(Column.OBJECTS, 1, Action.ALTER, "column=objects"),
  MISSING_SEQUENCE(Column.MAIN, 's', Action.DELETE, "has no key"),
  ALTERED_SEQUENCE(Column.MAIN, 's', Action.ALTER, "main has changeset"),
  ALTERED_TIP(Column.MAIN, 't', Action.ALTER, "tip="),
  UNLISTED_DRAFT(Column.MAIN, 'd', Action.DELETE, "the list of drafts lacks it"),
  MISSING_HISTORY(Column.HISTORY, 'd', Action.DELETE, "the record is missing"),
  EXTRA_HISTORY(Column.HISTORY, 'd', Action.DUPLICATE, "no changeset or manifest produces"),
  ALTERED_FILE_TOUCH(Column.LOOKUPS, 'f', Action.ALTER, "wrong value"),
  MISSING_CHUNK_LINK(Column.LOOKUPS, 'm', Action.DELETE, "the record is missing"),
  ALTERED_UPLOAD(Column.LOOKUPS, 'u', Action.ALTER, "column=lookups"),
  ALTERED_IDEMPOTENCY_KEY(Column.LOOKUPS, 'k', Action.ALTER, "is not on main"),
  MISSING_DRAFT_ROW(Column.DRAFTS, 'r', Action.DELETE, "has no row"),
  MISSING_DRAFT_EVENT(Column.DRAFTS, 'e', Action.DELETE, "column=drafts"),
  MISSING_DRAFT_POSTING(Column.DRAFTS, 'p', Action.DELETE, "the record is missing"),
  ALTERED_DRAFT_STATES(Column.DRAFTS, 's', Action.ALTER, "wrong value"),
  MISSING_REFERENCE(Column.REFERENCES, 1, Action.DELETE, "the reference index lacks");

  private enum Action {
    DELETE,
    ALTER,
    DUPLICATE
  }

  private final Column column;
  private final byte keyPrefix;
  private final Action action;
  private final String expectedText;

  Damage(Column column, int keyPrefix, Action action, String expectedText) {
    this.column = column;
    this.keyPrefix = (byte) keyPrefix;
    this.action = action;
    this.expectedText = expectedText;
  }

  public String getExpectedText() {
    return expectedText;
  }

  /** Damages a record that {@code random} picks among those of this kind. */
  public void applyTo(Storage storage, Random random) {
    List<RecordStreams.KeyValue> records =
        RecordStreams.streamRecords(storage.getDatabase(), column, new byte[] {keyPrefix}).toList();
    RecordStreams.KeyValue record = records.get(random.nextInt(records.size()));
    WriteBuffer buffer = storage.createBuffer();
    switch (action) {
      case DELETE -> buffer.deleteRecord(column, record.key());
      case ALTER -> buffer.addRecord(column, record.key(), flipBit(record.value()));
      case DUPLICATE -> buffer.addRecord(column, flipBit(record.key()), record.value());
    }
    buffer.writeRecords();
  }

  private static byte[] flipBit(byte[] bytes) {
    bytes[bytes.length - 1] ^= 0x40;
    return bytes;
  }
}
