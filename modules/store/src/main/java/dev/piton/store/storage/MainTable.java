package dev.piton.store.storage;

import dev.piton.api.ClusterVersion;
import dev.piton.api.HistoryId;
import dev.piton.api.LandResult;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Main's tip, its sequence table, the idempotency keys and the applied index. Thread-safe. */
public final class MainTable {
  /**
   * The outcome of a land: the fingerprint of its request, and its top changeset's sequence.
   *
   * @param branchTip the top changeset, if the sequence is {@link LandResult.Landed#ON_BRANCH}
   */
  public record KeyRecord(Digest fingerprint, long sequence, @Nullable ChangesetId branchTip) {
    public KeyRecord(Digest fingerprint, long sequence) {
      this(fingerprint, sequence, null);
    }
  }

  private final Database database;

  MainTable(Database database) {
    this.database = database;
  }

  public long readAppliedIndex() {
    return new Decoder(readRequired(Keys.APPLIED_INDEX)).readVarint();
  }

  public Tip readTip() {
    return Tip.readFrom(new Decoder(readRequired(Keys.TIP)));
  }

  /** {@code sequence} must have been applied. */
  public ChangesetId readChangesetId(long sequence) {
    return new Decoder(readRequired(Keys.encodeSequence(sequence))).readChangesetId();
  }

  public @Nullable KeyRecord findKeyRecord(Digest key) {
    byte[] value = database.readValue(Column.LOOKUPS, Keys.encodeIdempotencyKey(key));
    return value == null
        ? null
        : Decoder.decodeAll(
            value,
            input ->
                new KeyRecord(
                    input.readDigest(),
                    input.readVarint(),
                    input.hasRemaining() ? input.readChangesetId() : null));
  }

  /** Returns the response to a repetition of the land of {@code record}. */
  public LandResult.Landed readReplay(KeyRecord record) {
    return new LandResult.Landed(
        record.branchTip() != null ? record.branchTip() : readChangesetId(record.sequence()),
        record.sequence(),
        true);
  }

  /** Only release 0.6.0 reads this record, in a snapshot. */
  public void recordDraftUpdate(WriteBuffer buffer) {
    buffer.addRecord(Column.MAIN, Keys.HAS_DRAFT_UPDATES, new byte[0]);
  }

  /** Only release 0.6.0 reads this record, in a snapshot. */
  public void recordChangeRules(WriteBuffer buffer) {
    buffer.addRecord(Column.MAIN, Keys.HAS_CHANGE_RULES, new byte[0]);
  }

  public int readClusterVersion() {
    byte[] value = database.readValue(Column.MAIN, Keys.CLUSTER_VERSION);
    return value == null ? ClusterVersion.V6 : Decoder.decodeAll(value, Decoder::readInt);
  }

  public HistoryId readHistoryId() {
    if (readAppliedIndex() == findRestoredIndex().orElse(0)) {
      return HistoryId.NONE;
    }
    byte[] value = database.readValue(Column.MAIN, Keys.HISTORY_ID);
    return value == null ? HistoryId.LEGACY : Decoder.decodeAll(value, HistoryId::readFrom);
  }

  public void setHistoryId(WriteBuffer buffer, HistoryId id) {
    Encoder value = new Encoder();
    id.writeTo(value);
    buffer.addRecord(Column.MAIN, Keys.HISTORY_ID, value.toByteArray());
  }

  /** Returns the applied index of the backup from which this state was last restored. */
  public OptionalLong findRestoredIndex() {
    return findNumber(Keys.RESTORED_INDEX);
  }

  /** Returns the sequence of the first backup from which this history was restored. */
  public OptionalLong findRestoredSequence() {
    return findNumber(Keys.RESTORED_SEQUENCE);
  }

  /** Returns the history of the last restored backup, unless a release before 0.8.0 restored it. */
  public Optional<HistoryId> findRestoredHistoryId() {
    return Optional.ofNullable(database.readValue(Column.MAIN, Keys.RESTORED_HISTORY_ID))
        .map(value -> Decoder.decodeAll(value, HistoryId::readFrom));
  }

  private OptionalLong findNumber(byte[] key) {
    byte[] value = database.readValue(Column.MAIN, key);
    return value == null ? OptionalLong.empty() : OptionalLong.of(new Decoder(value).readVarint());
  }

  /** The last entry that gave the history a new id, and the id that it had before the first. */
  private record Resumption(long index, HistoryId originalId) {}

  private Optional<Resumption> findResumption() {
    return Optional.ofNullable(database.readValue(Column.MAIN, Keys.RESUMPTION))
        .map(value ->
            Decoder.decodeAll(
                value, input -> new Resumption(input.readVarint(), HistoryId.readFrom(input))));
  }

  /** Returns the index of the last entry that followed a loss of committed entries, or 0. */
  public long readResumedIndex() {
    return findResumption().map(Resumption::index).orElse(0L);
  }

  /** Returns the id from the creation or the last restore, which names the history in a bucket. */
  public HistoryId readOriginalHistoryId() {
    HistoryId current = readHistoryId(); // It is written after the record that keeps it.
    return findResumption().map(Resumption::originalId).orElse(current);
  }

  /**
   * Continues the history as {@code id}, whose sequences after {@code sharedSequence} are reused.
   */
  public void recordResumption(WriteBuffer buffer, long index, long sharedSequence, HistoryId id) {
    Encoder value = new Encoder().writeVarint(index);
    readOriginalHistoryId().writeTo(value);
    buffer.addRecord(Column.MAIN, Keys.RESUMPTION, value.toByteArray());
    long sequence = Math.min(sharedSequence, findRestoredSequence().orElse(Long.MAX_VALUE));
    buffer.addRecord(
        Column.MAIN, Keys.RESTORED_SEQUENCE, new Encoder().writeVarint(sequence).toByteArray());
    setHistoryId(buffer, id);
  }

  /** Ends the history of the backup that has just been loaded. */
  public void recordRestore(WriteBuffer buffer) {
    Encoder source = new Encoder();
    readOriginalHistoryId().writeTo(source);
    buffer.deleteRecord(Column.MAIN, Keys.RESUMPTION);
    buffer.addRecord(Column.MAIN, Keys.RESTORED_HISTORY_ID, source.toByteArray());
    setHistoryId(buffer, HistoryId.LEGACY);
    long sequence = findRestoredSequence().orElse(readTip().sequence());
    buffer.addRecord(
        Column.MAIN, Keys.RESTORED_SEQUENCE, new Encoder().writeVarint(sequence).toByteArray());
    buffer.addRecord(
        Column.MAIN,
        Keys.RESTORED_INDEX,
        new Encoder().writeVarint(readAppliedIndex()).toByteArray());
  }

  public void setAppliedIndex(WriteBuffer buffer, long index) {
    buffer.addRecord(
        Column.MAIN, Keys.APPLIED_INDEX, new Encoder().writeVarint(index).toByteArray());
  }

  public void setTip(WriteBuffer buffer, Tip tip) {
    Encoder value = new Encoder();
    tip.writeTo(value);
    buffer.addRecord(Column.MAIN, Keys.TIP, value.toByteArray());
  }

  public void addSequence(WriteBuffer buffer, long sequence, ChangesetId id) {
    buffer.addRecord(Column.MAIN, Keys.encodeSequence(sequence), id.digest().toBytes());
  }

  public void addKeyRecord(WriteBuffer buffer, Digest key, KeyRecord keyRecord) {
    Encoder value =
        new Encoder(48).writeDigest(keyRecord.fingerprint()).writeVarint(keyRecord.sequence());
    if (keyRecord.branchTip() != null) {
      value.writeDigest(keyRecord.branchTip().digest());
    }
    buffer.addRecord(Column.LOOKUPS, Keys.encodeIdempotencyKey(key), value.toByteArray());
  }

  private byte[] readRequired(byte[] key) {
    byte[] value = database.readValue(Column.MAIN, key);
    if (value == null) {
      throw PitonException.unavailable("the database has no key=" + HexFormat.of().formatHex(key));
    }
    return value;
  }
}
