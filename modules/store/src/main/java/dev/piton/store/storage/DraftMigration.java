package dev.piton.store.storage;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import java.util.function.Consumer;

/**
 * Lists the drafts of a database from before the draft index. It gives the records that replaying
 * the log would, so replicas agree wherever in the log each of them migrated. Idempotent.
 */
final class DraftMigration {
  private DraftMigration() {}

  static void indexDrafts(Storage storage) {
    ObjectTable objects = storage.getObjects();
    RecordStreams.streamRecords(storage.getDatabase(), Column.MAIN, Keys.DRAFT_PREFIX)
        .forEach(record -> {
          ChangesetId id = new Decoder(record.value()).readChangesetId();
          writeEntry(
              storage,
              Keys.decodeNumber(record.key()),
              writer -> writer.addDraft(id, objects.readChangeset(id), id, objects::readObject));
        });
    long tipSequence =
        storage.getDrafts().readHead().draftCount() == 0
            ? 0
            : storage.getMain().readTip().sequence();
    for (long sequence = 1; sequence <= tipSequence; sequence++) {
      ChangesetId id = storage.getMain().readChangesetId(sequence);
      ChangesetId draft = objects.readChangeset(id).description().draft();
      if (draft != null) {
        writeEntry(storage, 0, writer -> writer.addLegacyLand(draft, id));
      }
    }
  }

  static void writeEntry(Storage storage, long logIndex, Consumer<DraftIndexWriter> effects) {
    WriteBuffer buffer = storage.createBuffer();
    storage.getDrafts().addEntry(buffer, logIndex, effects);
    buffer.writeRecords();
  }
}
