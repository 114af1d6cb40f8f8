package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The restores of this database, oldest first. Each skips a range of event ids and changes the
 * cursors, so that a position in the lost history is none in this one.
 */
record DraftRestores(List<Restore> restores) {
  /** In {@link Column#MAIN}, because the events determine every record of {@link Column#DRAFTS}. */
  private static final byte[] KEY = {'e'};

  /** More log entries than a restore loses. */
  private static final long MIN_SKIPPED_ENTRY_COUNT = 1L << 30;

  /** Separates two restores of one backup, and keeps the ids below 2^53 through 48 restores. */
  private static final long RANDOM_SKIPPED_ENTRY_COUNT = 1L << 34;

  /**
   * No event has an id between {@code lastEventId} and {@code nextEventId}.
   *
   * @param indexOffset what later event ids add to their log index
   */
  record Restore(long lastEventId, long nextEventId, long indexOffset, Digest cursorMask) {}

  static DraftRestores readRestores(Database database) {
    byte[] value = database.readValue(Column.MAIN, KEY);
    return new DraftRestores(
        value == null
            ? List.of()
            : Decoder.decodeAll(
                value,
                list ->
                    list.readList(input ->
                        new Restore(
                            input.readVarint(),
                            input.readVarint(),
                            input.readVarint(),
                            input.readDigest()))));
  }

  void addRestore(WriteBuffer buffer, long logIndex, long lastEventId, String historyId) {
    Digest digest = Digest.compute(historyId.getBytes(UTF_8));
    long offset =
        getIndexOffset()
            + MIN_SKIPPED_ENTRY_COUNT
            + Math.floorMod(
                ByteBuffer.wrap(digest.toBytes()).getLong(), RANDOM_SKIPPED_ENTRY_COUNT);
    Restore added =
        new Restore(
            lastEventId,
            (logIndex + offset) * DraftIndexWriter.EVENT_IDS_PER_ENTRY,
            offset,
            digest);
    buffer.addRecord(
        Column.MAIN,
        KEY,
        new Encoder()
            .writeList(
                Stream.concat(restores.stream(), Stream.of(added)).toList(),
                (restore, output) ->
                    output
                        .writeVarint(restore.lastEventId())
                        .writeVarint(restore.nextEventId())
                        .writeVarint(restore.indexOffset())
                        .writeDigest(restore.cursorMask()))
            .toByteArray());
  }

  long getIndexOffset() {
    return restores.isEmpty() ? 0 : restores.getLast().indexOffset();
  }

  void checkEventId(long afterId) {
    if (restores.stream()
        .anyMatch(restore -> restore.lastEventId() < afterId && afterId < restore.nextEventId())) {
      throw PitonException.invalidRequest(
          "after=" + afterId + " is a draft event that a restore has lost; list the drafts again");
    }
  }

  /** Converts a draft's id to a cursor, and back. Without a restore they are equal. */
  ChangesetId maskCursor(ChangesetId id) {
    if (restores.isEmpty()) {
      return id;
    }
    byte[] bytes = id.digest().toBytes();
    byte[] mask = restores.getLast().cursorMask().toBytes();
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] ^= mask[index];
    }
    return new ChangesetId(Digest.fromBytes(bytes, 0));
  }
}
