package dev.piton.store.storage;

import dev.piton.api.git.GitArchive;
import dev.piton.api.git.GitRecords;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.TreeId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds {@link GitRecords}: the replicated ones under one prefix of {@link Column#MAIN}, and the
 * derived ones in {@link Column#GIT}, which may therefore be dropped. Thread-safe.
 */
public final class GitTable {
  private static final byte REPLICATED_PREFIX = 'G';

  /** The prefix of the {@link GitArchive.Entry} records. */
  static final byte[] ARCHIVE_PREFIX = {REPLICATED_PREFIX, 'A'};

  /** A draft, and the log index of the entry that stored it. */
  public record StoredDraft(long index, ChangesetId id) {}

  private final Database database;

  GitTable(Database database) {
    this.database = database;
  }

  public GitRecords openRecords() {
    return new GitRecords(new Session(database.getOpenCount()));
  }

  /** Returns whether the archive or the anchor needs the upload {@code id}. */
  public boolean isReferenced(ObjectId id) {
    return GitRecords.isReferenced(new Session(database.getOpenCount()), id);
  }

  /** Returns whether {@code blob} was uploaded, and no collection has deleted it since. */
  public boolean hasBlob(BlobRef blob) {
    return database.readValue(Column.LOOKUPS, Keys.encodeUpload(blob.id())) != null;
  }

  /** Returns a sink that adds replicated records to {@code buffer}. */
  public BiConsumer<byte[], byte[]> createSink(WriteBuffer buffer) {
    return (key, value) -> buffer.addRecord(Column.MAIN, addPrefix(key), value);
  }

  /** Deletes the id list of {@code tree}, which is larger than that tree in a pack. */
  void deleteIdList(WriteBuffer buffer, TreeId tree) {
    if (database.hasColumn(Column.GIT)) {
      buffer.deleteRecord(Column.GIT, GitRecords.encodeListKey(tree));
    }
  }

  /** Returns the space of the deleted id lists now, instead of at RocksDB's next compactions. */
  public void reclaimSpace(long spareBytes) {
    database.compactColumn(Column.GIT, spareBytes);
  }

  /**
   * Returns about {@code count} drafts that were stored after the log entry {@code index}. The
   * first of an entry descends from its others.
   */
  public List<StoredDraft> listDraftsAfter(long index, int count) {
    return RecordStreams.readPage(
            database,
            Column.MAIN,
            Keys.DRAFT_PREFIX,
            Keys.encodeDraft(index + 1),
            count * Digest.SIZE_BYTES)
        .stream()
        .map(record ->
            new StoredDraft(
                Keys.decodeNumber(record.key()), new Decoder(record.value()).readChangesetId()))
        .toList();
  }

  /** Throws unless the content of an archived object exists. */
  static void verifyArchived(ContentChecks content, RecordStreams.KeyValue record) {
    content.verifyBlob(Decoder.decodeAll(record.value(), GitArchive.Entry::readFrom).content());
  }

  private static byte[] addPrefix(byte[] key) {
    return new Encoder(1 + key.length).writeByte(REPLICATED_PREFIX).writeRaw(key).toByteArray();
  }

  /** A snapshot brings its own records, on which those of an unfinished derivation cannot rely. */
  private final class Session implements GitRecords.Table {
    private final long openCount;

    Session(long openCount) {
      this.openCount = openCount;
    }

    @Override
    public byte @Nullable [] readValue(byte[] key) {
      byte[] value =
          Character.isUpperCase(key[0])
              ? database.readValue(Column.MAIN, addPrefix(key))
              : database.readValue(Column.GIT, key);
      checkNotReplaced();
      return value;
    }

    @Override
    public void writeValues(Map<ByteBuffer, byte[]> values) {
      List<Database.Put> puts =
          values.entrySet().stream()
              .map(entry -> new Database.Put(Column.GIT, toBytes(entry.getKey()), entry.getValue()))
              .toList();
      database.runWithoutReload(() -> {
        checkNotReplaced();
        database.writeAtomically(puts);
        return puts;
      });
    }

    private void checkNotReplaced() {
      if (database.getOpenCount() != openCount) {
        throw PitonException.unavailable("the store has loaded a snapshot");
      }
    }

    private static byte[] toBytes(ByteBuffer key) {
      byte[] bytes = new byte[key.remaining()];
      key.get(0, bytes);
      return bytes;
    }
  }
}
