package dev.piton.store.storage;

import static dev.piton.store.storage.Findings.requireEqual;
import static dev.piton.store.storage.RecordChecks.describeColumn;
import static dev.piton.store.storage.StorageVerifier.RANGE_COUNT;

import dev.piton.api.DraftState;
import dev.piton.api.Lineage;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Description;
import dev.piton.model.ObjectId;
import dev.piton.store.storage.RecordStreams.KeyRange;
import dev.piton.store.storage.RecordStreams.KeyValue;
import dev.piton.store.storage.StorageVerifier.Scope;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Replays the changesets and draft events of a checkpoint, and writes to {@code expected} the index
 * records that they produce and the ids of the objects that they require. Thread-safe.
 */
final class CheckpointReplay {
  private static final byte[] NO_BYTES = {};

  private static final int EVENTS_PER_WRITE = 128;

  private final Storage actual;
  private final Storage expected;
  private final ContentChecks content;
  private final Findings findings;
  private final Scope scope;
  private final long tipSequence;
  private final ObjectTable objects;
  private final RecordChecks recordChecks;

  CheckpointReplay(
      Storage actual,
      Storage expected,
      ContentChecks content,
      Findings findings,
      Scope scope,
      long tipSequence) {
    this.actual = actual;
    this.expected = expected;
    this.content = content;
    this.findings = findings;
    this.scope = scope;
    this.tipSequence = tipSequence;
    this.objects = actual.getObjects();
    this.recordChecks = new RecordChecks(actual, expected, findings);
  }

  /** In sequence order, because a path's last touch is overwritten. */
  void rebuildMainIndexes() {
    WriteBuffer buffer = expected.createBuffer();
    verifySequences(
        0,
        tipSequence,
        sequence -> {
          buffer.spillIfLarge();
          ChangesetId id = actual.getMain().readChangesetId(sequence);
          expected.getMain().addSequence(buffer, sequence, id);
          Changeset changeset = objects.readChangeset(id);
          expected.getGitCommits().addChangeset(buffer, changeset);
          expected
              .getHistory()
              .addChangeset(buffer, sequence, changeset.files().iterateFiles(objects::readObject));
        });
    buffer.writeRecords();
  }

  void replayMainRange(int rangeIndex) {
    runReplay(
        "main",
        (replay, _) -> {
          long indexedSequence = actual.getReferences().readCursor().sequence();
          long skippedSequence =
              scope == Scope.FULL ? 0 : actual.getSealed().getCatalog().getSealedSequence();
          long count = tipSequence - skippedSequence;
          verifySequences(
              skippedSequence + count * rangeIndex / RANGE_COUNT,
              skippedSequence + count * (rangeIndex + 1) / RANGE_COUNT,
              sequence -> verifyLanded(replay, sequence, sequence <= indexedSequence));
        });
  }

  private void verifyLanded(ChangesetReplay replay, long sequence, boolean isIndexed) {
    ChangesetId id = actual.getMain().readChangesetId(sequence);
    Changeset changeset = objects.readChangeset(id);
    requireEqual("sequence", changeset.sequence(), sequence);
    replay.verifyLandedDraft(id, changeset);
    requireEqual("parent", changeset.parent(), actual.getMain().readChangesetId(sequence - 1));
    replay.verifyContent(id, changeset, isIndexed);
  }

  void replayDraftRange(int rangeIndex) {
    runReplay(
        "the list of drafts",
        (replay, requirement) -> {
          long indexedLogIndex = actual.getReferences().readCursor().draftIndex();
          long rangeSize = actual.getMain().readAppliedIndex() / RANGE_COUNT;
          KeyRange range =
              new KeyRange(
                  Keys.DRAFT_PREFIX,
                  Keys.encodeDraft(rangeSize * rangeIndex),
                  rangeIndex + 1 < RANGE_COUNT
                      ? Keys.encodeDraft(rangeSize * (rangeIndex + 1))
                      : null);
          recordChecks.verifyRecords(
              Column.MAIN,
              range,
              record -> {
                ChangesetId id = new Decoder(record.value()).readChangesetId();
                requirement.accept(id);
                replay.verifyContent(
                    id,
                    objects.readChangeset(id),
                    Keys.decodeNumber(record.key()) <= indexedLogIndex);
              });
        });
  }

  /** The second argument of {@code task} lists an object for {@link ObjectVerifier} to find. */
  private void runReplay(String subject, BiConsumer<ChangesetReplay, Consumer<ObjectId>> task) {
    WriteBuffer buffer = expected.createBuffer();
    Consumer<ObjectId> requirement =
        id -> {
          buffer.addRecord(Column.REFERENCES, id.toKey(), NO_BYTES);
          buffer.spillIfLarge();
        };
    findings.runCheck(
        () -> subject,
        () ->
            task.accept(new ChangesetReplay(actual, content, requirement, findings), requirement));
    buffer.writeRecords();
  }

  /** The events, with each draft's change id and landed changeset, determine the whole index. */
  void replayDraftEvents() {
    findings.runCheck(
        () -> describeColumn(Column.DRAFTS),
        () ->
            RecordStreams.streamRecords(actual.getDatabase(), Column.DRAFTS, DraftKeys.EVENT_PREFIX)
                .gather(Gatherers.windowFixed(EVENTS_PER_WRITE))
                .forEach(records ->
                    DraftMigration.writeEntry(
                        expected,
                        0,
                        writer ->
                            records.forEach(record ->
                                recordChecks.checkRecord(
                                    Column.DRAFTS,
                                    record.key(),
                                    () -> replayDraftEvent(record, writer))))));
  }

  private void replayDraftEvent(KeyValue record, DraftIndexWriter writer) {
    DraftIndex.Event event = DraftIndex.Event.decode(record);
    DraftIndex.Row row = actual.getDrafts().readRow(event.number());
    ChangesetId landedAs = event.state() == DraftState.LANDED ? row.landedAs() : null;
    if (event.state() == DraftState.LANDED) {
      Description land = landedAs == null ? null : objects.readChangeset(landedAs).description();
      ChangesetId top = land == null ? null : land.draft();
      boolean isSquashed =
          land != null
              && top != null
              && Lineage.isSquash(land)
              && new ChangeRules(actual).listStackDrafts(top).contains(row.id());
      requireEqual("landed draft", isSquashed ? row.id() : top, row.id());
    }
    writer.setNextEventId(event.id());
    if (event.state() == DraftState.OPEN) {
      writer.addDraft(row.id(), objects.readChangeset(row.id()), row.change(), objects::readObject);
    } else {
      writer.setState(row.id(), event.state(), landedAs);
    }
  }

  private void verifySequences(long afterSequence, long throughSequence, LongConsumer check) {
    LongStream.rangeClosed(afterSequence + 1, throughSequence)
        .forEach(sequence ->
            findings.runCheck(() -> "sequence " + sequence, () -> check.accept(sequence)));
  }
}
