package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftState;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The listed drafts, their states and their events. It is a function of the log, so every replica
 * has the same records. {@link DraftIndexWriter} writes it, and {@link DraftSearch} queries it.
 * Thread-safe.
 */
public final class DraftIndex {
  /** Of the drafts that have the same value of this extension, only the first is listed. */
  public static final String KEY_EXTENSION = StoredDraftKeys.EXTENSION;

  /** A listed draft. {@code eventId} is that of its listing. */
  public record Row(
      long number,
      ChangesetId id,
      ChangesetId change,
      long eventId,
      DraftState state,
      @Nullable ChangesetId landedAs) {
    byte[] encode() {
      return new Encoder(112)
          .writeDigest(id.digest())
          .writeDigest(change.digest())
          .writeVarint(eventId)
          .writeByte(state.getCode())
          .writeOptional(landedAs, (landed, output) -> output.writeDigest(landed.digest()))
          .toByteArray();
    }
  }

  /** Written last, so every draft and event that it covers is readable. */
  record Head(long draftCount, long lastEventId) {}

  /** The draft with {@code number} entered {@code state}. */
  record Event(long id, long number, DraftState state) {
    static Event decode(RecordStreams.KeyValue record) {
      return Decoder.decodeAll(
          record.value(),
          input ->
              new Event(
                  DraftKeys.decodeNumber(record.key()),
                  input.readVarint(),
                  DraftState.fromCode(input.readByte())));
    }
  }

  private final Database database;
  private final AtomicReference<CompletableFuture<Void>> nextWrite =
      new AtomicReference<>(new CompletableFuture<>());

  DraftIndex(Database database) {
    this.database = database;
  }

  /** Adds to {@code buffer} what {@code effects} does as the entry at {@code logIndex}. */
  public void addEntry(WriteBuffer buffer, long logIndex, Consumer<DraftIndexWriter> effects) {
    DraftIndexWriter writer = new DraftIndexWriter(this, buffer, logIndex);
    effects.accept(writer);
    writer.finishEntry();
  }

  /**
   * Invalidates the cursors and event ids of every other history. Every replica calls it at {@code
   * logIndex}, before the first event after a restore.
   */
  public void recordRestore(WriteBuffer buffer, long logIndex, String historyId) {
    readRestores().addRestore(buffer, logIndex, readHead().lastEventId(), historyId);
  }

  DraftRestores readRestores() {
    return DraftRestores.readRestores(database);
  }

  /** Returns null unless {@code id} is a listed draft. */
  public @Nullable Row findRow(ChangesetId id) {
    return findNumberedRow(DraftKeys.encodeId(id));
  }

  /** Returns the last listed draft whose {@link #KEY_EXTENSION} is {@code key}, or null. */
  public @Nullable Row findRowByKey(String key) {
    return findNumberedRow(DraftKeys.encodeDraftKey(key));
  }

  /** Returns the listed draft that has the key of {@code draft}, or null. */
  public @Nullable Row findKeyHolder(Changeset draft) {
    String key = StoredDraftKeys.findKey(draft);
    return key == null ? null : findRowByKey(key);
  }

  private @Nullable Row findNumberedRow(byte[] recordKey) {
    byte[] number = database.readValue(Column.DRAFTS, recordKey);
    return number == null ? null : readRow(new Decoder(number).readVarint());
  }

  /** Throws NOT_FOUND unless {@code id} is a listed draft. */
  public Row readRow(ChangesetId id) {
    Row row = findRow(id);
    if (row == null) {
      throw PitonException.notFound(
          "draft=" + id + " does not exist, or belongs to an unfinished rebase");
    }
    return row;
  }

  /** Throws NOT_FOUND unless each of {@code drafts} is listed. */
  public Set<ChangesetId> readChanges(List<ChangesetId> drafts) {
    return drafts.stream().map(draft -> readRow(draft).change()).collect(Collectors.toSet());
  }

  /** Returns the subject that started the change of the listed {@code draft}. */
  public String readProposer(ChangesetId draft, ObjectTable objects) {
    return objects.readChangeset(readRow(draft).change()).description().subject();
  }

  /**
   * Returns the listed {@code draft}, and the earlier drafts of its change that are not abandoned.
   */
  public List<ChangesetId> listDraftsThrough(ChangesetId draft) {
    Row last = readRow(draft);
    return listChangeRows(last.change()).stream()
        .filter(row ->
            row.number() == last.number()
                || (row.number() < last.number() && row.state() != DraftState.ABANDONED))
        .map(Row::id)
        .toList();
  }

  public boolean isAbandoned(ChangesetId id) {
    Row row = findRow(id);
    return row != null && row.state() == DraftState.ABANDONED;
  }

  /** Throws INVALID_REQUEST if the draft is abandoned, and NOT_FOUND unless it is listed. */
  public void checkNotAbandoned(ChangesetId id) {
    if (readRow(id).state() == DraftState.ABANDONED) {
      throw PitonException.invalidRequest("draft=" + id + " is abandoned");
    }
  }

  Row readRow(long number) {
    byte[] value = database.readValue(Column.DRAFTS, DraftKeys.encodeRecord(number));
    if (value == null) {
      throw PitonException.unavailable("the draft index has no row with number=" + number);
    }
    return Decoder.decodeAll(
        value,
        input ->
            new Row(
                number,
                input.readChangesetId(),
                input.readChangesetId(),
                input.readVarint(),
                DraftState.fromCode(input.readByte()),
                input.readOptional(Decoder::readChangesetId)));
  }

  /** Returns the drafts of {@code change}, oldest first. */
  List<Row> listChangeRows(ChangesetId change) {
    return RecordStreams.streamRecords(database, Column.DRAFTS, DraftKeys.encodeChangeTerm(change))
        .map(posting -> readRow(~DraftKeys.decodeNumber(posting.key())))
        .toList()
        .reversed();
  }

  Row readNewestRow(ChangesetId change) {
    byte[] term = DraftKeys.encodeChangeTerm(change);
    return readRow(
        ~DraftKeys.decodeNumber(
            requireNonNull(RecordStreams.findRecord(database, Column.DRAFTS, term, term)).key()));
  }

  /**
   * Returns the drafts that abandoning {@code id} withdraws before {@link ChangeRules}, oldest
   * first: that draft and, if it has the subject that started its change, the change's later
   * drafts.
   */
  public List<Row> listWithdrawnRows(ChangesetId id, ObjectTable objects) {
    Row row = readRow(id);
    String owner = objects.readChangeset(row.change()).description().subject();
    if (!objects.readChangeset(id).description().subject().equals(owner)) {
      return List.of(row);
    }
    Stream<Row> laterRows =
        RecordStreams.streamRecords(
                database, Column.DRAFTS, DraftKeys.encodeChangeTerm(row.change()))
            .map(posting -> ~DraftKeys.decodeNumber(posting.key()))
            .takeWhile(number -> number > row.number())
            .limit(DraftIndexWriter.EVENT_IDS_PER_ENTRY - 1)
            .map(this::readRow);
    return Stream.concat(laterRows, Stream.of(row)).toList().reversed();
  }

  Stream<Row> streamOpenRows() {
    int blockSize = DraftKeys.STATE_BLOCK_SIZE;
    return LongStream.range(0, Math.ceilDiv(readHead().draftCount(), blockSize))
        .boxed()
        .flatMap(blockIndex -> {
          byte[] block = readStateBlock(blockIndex);
          return IntStream.range(0, blockSize)
              .filter(offset -> block[offset] == DraftState.OPEN.getCode())
              .mapToObj(offset -> readRow(blockIndex * blockSize + offset));
        });
  }

  /** Excludes {@code endId}. */
  Stream<Event> streamEvents(long startId, long endId) {
    return RecordStreams.streamRecords(
            database,
            Column.DRAFTS,
            new RecordStreams.KeyRange(
                DraftKeys.EVENT_PREFIX,
                DraftKeys.encodeEvent(startId),
                DraftKeys.encodeEvent(endId)))
        .map(Event::decode);
  }

  Head readHead() {
    byte[] value = database.readValue(Column.DRAFTS, DraftKeys.HEAD);
    return value == null
        ? new Head(0, 0)
        : Decoder.decodeAll(value, input -> new Head(input.readVarint(), input.readVarint()));
  }

  /** Returns the state code of each draft in the block, and 0 past the last draft. */
  byte[] readStateBlock(long blockIndex) {
    byte[] block = database.readValue(Column.DRAFTS, DraftKeys.encodeStateBlock(blockIndex));
    return block != null ? block : new byte[DraftKeys.STATE_BLOCK_SIZE];
  }

  /** Returns a future that completes after the next write. Get it before reading. */
  public Future<Void> getNextWrite() {
    return requireNonNull(nextWrite.get());
  }

  void signalWrite() {
    requireNonNull(nextWrite.getAndSet(new CompletableFuture<>())).complete(null);
  }
}
