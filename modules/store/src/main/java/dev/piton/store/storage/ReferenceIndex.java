package dev.piton.store.storage;

import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Description;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The set of blobs and file list pages that a changeset or a draft refers to. A replica derives it
 * only when it needs it for a collection, so landing does not pay for it. Thread-safe.
 */
public final class ReferenceIndex {
  private static final byte[] NO_VALUE = {};

  /** The set is complete through this sequence of main, and through the draft of this entry. */
  record Cursor(long sequence, long draftIndex) {}

  private final Database database;
  private final MainTable main;
  private final ObjectTable objects;

  ReferenceIndex(Database database, MainTable main, ObjectTable objects) {
    this.database = database;
    this.main = main;
    this.objects = objects;
  }

  /** Passes on every blob and page that {@code changeset} itself refers to, except in its trees. */
  static void visitReferences(
      ObjectTable objects,
      Changeset changeset,
      Consumer<BlobRef> blobSink,
      Consumer<ObjectId> pageSink) {
    Description description = changeset.description();
    for (Text text : List.of(description.message(), description.requireUnchanged())) {
      if (text instanceof Text.Stored(BlobRef blob)) {
        blobSink.accept(blob);
      }
    }
    changeset
        .files()
        .iterateFiles(pageId -> {
          pageSink.accept(pageId);
          return objects.readObject(pageId);
        })
        .forEachRemaining(file -> {
          if (file.value() instanceof TreeValue.File value) {
            blobSink.accept(value.blob());
          }
        });
  }

  /** Lists a draft, in the write that stores it. {@code index} is that of its log entry. */
  public void addDraft(WriteBuffer buffer, long index, ChangesetId id) {
    buffer.addRecord(Column.MAIN, Keys.encodeDraft(index), id.digest().toBytes());
  }

  /**
   * Lists the changesets of a branch among the drafts, since neither has a sequence. The last has
   * the entry's own key, and the key of each ancestor extends that.
   */
  public void addBranchChangesets(WriteBuffer buffer, long index, List<ChangesetId> ids) {
    for (int ordinal = 0; ordinal < ids.size() - 1; ordinal++) {
      byte[] prefix = Keys.encodeDraft(index);
      buffer.addRecord(
          Column.MAIN,
          ByteBuffer.allocate(prefix.length + Short.BYTES)
              .put(prefix)
              .putShort((short) ordinal)
              .array(),
          ids.get(ordinal).digest().toBytes());
    }
    // A reader can see the first records of a write without the rest, so this one marks its end.
    addDraft(buffer, index, ids.getLast());
  }

  /**
   * A result of false covers only what had been applied before the last {@link #indexNext} failed.
   */
  public boolean isReferenced(ObjectId id) {
    return database.readValue(Column.REFERENCES, id.toKey()) != null;
  }

  /** Indexes one more changeset or draft; returns false if none is left. */
  public boolean indexNext() {
    // A snapshot that replaced the database between the records and the cursor would leave a gap.
    return database.runWithoutReload(() -> {
      Cursor cursor = readCursor();
      if (cursor.sequence() < main.readTip().sequence()) {
        long sequence = cursor.sequence() + 1;
        indexChangeset(main.readChangesetId(sequence), new Cursor(sequence, cursor.draftIndex()));
        return true;
      }
      RecordStreams.KeyValue draft =
          RecordStreams.findRecord(
              database, Column.MAIN, Keys.DRAFT_PREFIX, Keys.encodeDraft(cursor.draftIndex() + 1));
      boolean isComplete =
          draft != null
              && Arrays.equals(draft.key(), Keys.encodeDraft(Keys.decodeNumber(draft.key())));
      if (draft != null && isComplete) {
        RecordStreams.streamRecords(database, Column.MAIN, draft.key())
            .skip(1)
            .forEach(lower -> indexChangeset(new Decoder(lower.value()).readChangesetId(), cursor));
        indexChangeset(
            new Decoder(draft.value()).readChangesetId(),
            new Cursor(cursor.sequence(), Keys.decodeNumber(draft.key())));
      }
      return isComplete;
    });
  }

  Cursor readCursor() {
    byte[] value = database.readValue(Column.REFERENCES, Keys.REFERENCE_CURSOR);
    return value == null
        ? new Cursor(0, 0)
        : Decoder.decodeAll(value, input -> new Cursor(input.readVarint(), input.readVarint()));
  }

  private void indexChangeset(ChangesetId id, Cursor cursor) {
    WriteBuffer buffer = new WriteBuffer(database);
    Consumer<ObjectId> sink =
        reference -> {
          buffer.addRecord(Column.REFERENCES, reference.toKey(), NO_VALUE);
          buffer.spillIfLarge();
        };
    visitReferences(objects, objects.readChangeset(id), blob -> sink.accept(blob.id()), sink);
    buffer.addRecord(
        Column.REFERENCES,
        Keys.REFERENCE_CURSOR,
        new Encoder()
            .writeVarint(cursor.sequence())
            .writeVarint(cursor.draftIndex())
            .toByteArray());
    buffer.writeRecords();
  }
}
