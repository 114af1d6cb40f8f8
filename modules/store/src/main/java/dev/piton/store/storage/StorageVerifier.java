package dev.piton.store.storage;

import static dev.piton.store.storage.Findings.requireEqual;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.ClusterVersion;
import dev.piton.api.DraftState;
import dev.piton.api.Lineage;
import dev.piton.api.Policy;
import dev.piton.api.Tip;
import dev.piton.consensus.CorruptLogException;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Description;
import dev.piton.model.Digest;
import dev.piton.model.FileList;
import dev.piton.model.FileListId;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.store.storage.RecordStreams.KeyRange;
import dev.piton.store.storage.RecordStreams.KeyValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a checkpoint: that every object matches its id, that every changeset and draft has all of
 * its objects, and that the indexes are those that main's changesets produce. The expected indexes
 * are built in a second database, so memory does not grow with the repository. It also lists the
 * trees and drafts that must exist, so that a merge of two scans replaces a random read of each.
 * The tasks of a stage run in parallel.
 */
public final class StorageVerifier {
  /** An exception ends the verification. Only {@link #onProgress} is called concurrently. */
  public interface Listener {
    void onProblem(String description);

    void onProgress(long checkCount);
  }

  /**
   * What was checked. {@code sequence} is that of the checkpoint's tip. The index and the digest
   * are null if there are problems.
   *
   * @param afterSequence null unless an earlier verification has covered main through it, so that
   *     the counts are of what is new
   */
  public record Summary(
      long sequence,
      long draftCount,
      long objectCount,
      long problemCount,
      @Nullable Long appliedIndex,
      @Nullable String stateDigest,
      @Nullable Long afterSequence) {}

  /** What a verification reads. Without packs, both are the same. */
  public enum Scope {
    FULL,
    /**
     * Skips the content of the packs, which was checked when it was sealed, and which a store
     * scrubs.
     */
    ROUTINE
  }

  private static final byte[] NO_BYTES = {};

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /**
   * Leaves at least half of the cores to a store that keeps serving. A recovery may wait for it.
   */
  private static final int THREAD_COUNT = Math.clamp(CORE_COUNT / 4, CORE_COUNT < 4 ? 1 : 2, 8);

  /** The number of tasks into which a long scan is split. */
  private static final int RANGE_COUNT = 16;

  private static final int EVENTS_PER_WRITE = 128;

  private final Storage actual;
  private final Storage expected;
  private final ObjectTable objects;
  private final Findings findings;
  private final LongAdder draftCount = new LongAdder();
  private final LongAdder objectCount = new LongAdder();
  private final boolean hasWholeEntries;
  private final Scope scope;
  private final ContentChecks content;
  private long tipSequence;

  private StorageVerifier(
      Storage actual, Storage expected, boolean hasWholeEntries, Scope scope, Listener listener) {
    this.hasWholeEntries = hasWholeEntries;
    this.scope = scope;
    this.content = new ContentChecks(actual, scope == Scope.FULL ? expected : null);
    this.actual = actual;
    this.expected = expected;
    this.objects = actual.getObjects();
    this.findings = new Findings(listener);
  }

  /** Returns where in {@code workDirectory} the caller must save the checkpoint. */
  public static Path getCheckpointDirectory(Path workDirectory) {
    return new DatabaseDirectory(workDirectory).getCurrent();
  }

  /** Verifies the checkpoint in {@code workDirectory}, which the caller deletes afterwards. */
  public static Summary verifyCheckpoint(Path workDirectory, Listener listener) throws IOException {
    return verifyCheckpoint(workDirectory, true, Scope.FULL, listener);
  }

  /**
   * @param hasWholeEntries false until a store has replayed its log, since a crash can leave
   *     history records that were written ahead of the tip
   */
  public static Summary verifyCheckpoint(
      Path workDirectory, boolean hasWholeEntries, Scope scope, Listener listener)
      throws IOException {
    // Corruption also reaches the verifying thread as an exception.
    Consumer<Throwable> fatalErrorHandler = _ -> {};
    try (Storage actual = Storage.open(workDirectory, fatalErrorHandler);
        Storage expected = Storage.open(workDirectory.resolve("expected"), fatalErrorHandler)) {
      expected.getDatabase().createColumns(ClusterVersion.CURRENT);
      return new StorageVerifier(actual, expected, hasWholeEntries, scope, listener).verifyAll();
    } catch (CorruptLogException e) {
      listener.onProblem(String.valueOf(e.getMessage()));
      return new Summary(0, 0, 0, 1, null, null, null);
    }
  }

  private Summary verifyAll() {
    findings.runCheck(() -> "the history backlog", actual.getHistory()::indexBacklog);
    findings.runCheck(() -> "main", this::verifyTip);
    runStage(listPackTasks());
    runStage(listReplayTasks());
    runStage(listComparisonTasks());
    compareIndex(Column.LOOKUPS, Keys.CHUNK_LINK_PREFIX); // The scan of the objects produces these.
    boolean isIntact = hasWholeEntries && findings.getProblemCount() == 0;
    return new Summary(
        tipSequence,
        draftCount.sum(),
        objectCount.sum(),
        findings.getProblemCount(),
        isIntact ? actual.getMain().readAppliedIndex() : null,
        isIntact ? StateDigests.computeDigest(actual) : null,
        null);
  }

  /** A routine verification starts its replay from the last sealed root, which must be complete. */
  private List<Runnable> listPackTasks() {
    PackCatalog catalog = actual.getSealed().getCatalog();
    if (scope == Scope.ROUTINE) {
      RootWalk walk = new RootWalk(actual, () -> {});
      return List.of(() ->
          findings.runCheck(
              () -> "the last sealed root",
              () ->
                  walk.listObjects(
                      Tree.EMPTY_ID,
                      walk.readRoot(catalog.getSealedSequence()),
                      0,
                      item ->
                          findings.runCheck(
                              () -> "path=" + item.path(),
                              () -> content.requireObject(item.id())))));
    }
    return catalog.getLocalSets().getFiles().stream()
        .<Runnable>map(set ->
            () ->
                findings.runCheck(
                    () -> "index=" + set.index().name(),
                    () ->
                        content.scanSet(
                            set, () -> findings.runCheck(() -> "", objectCount::increment))))
        .toList();
  }

  /** These fill {@link #expected}. Those that cannot be split come first. */
  private List<Runnable> listReplayTasks() {
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(this::replayDraftEvents);
    tasks.add(this::rebuildMainIndexes);
    tasks.add(() ->
        findings.runCheck(
            () -> "the refs",
            () -> actual.getRefs().verifyRefs(objects, actual.getGit().openRecords())));
    tasks.add(() ->
        verifyRecords(Column.MAIN, Keys.POLICY, record -> Policy.CODEC.decode(record.value())));
    tasks.add(() -> verifyRecords(Column.LOOKUPS, Keys.UPLOAD_PREFIX, this::verifyUpload));
    tasks.add(
        () -> verifyRecords(Column.LOOKUPS, Keys.IDEMPOTENCY_PREFIX, this::verifyIdempotencyKey));
    tasks.add(() ->
        verifyRecords(
            Column.MAIN,
            GitTable.ARCHIVE_PREFIX,
            record -> GitTable.verifyArchived(content, record)));
    // Reading verifies RocksDB's checksums.
    tasks.add(() -> verifyRecords(Column.BLAME, NO_BYTES, _ -> {}));
    tasks.add(() -> verifyRecords(Column.GIT, NO_BYTES, _ -> {}));
    IntStream.range(0, RANGE_COUNT)
        .forEach(rangeIndex -> {
          tasks.add(() -> replayMainRange(rangeIndex));
          tasks.add(() -> replayDraftRange(rangeIndex));
        });
    return tasks;
  }

  private List<Runnable> listComparisonTasks() {
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(() -> compareIndex(Column.DRAFTS, NO_BYTES));
    tasks.add(() -> compareIndex(Column.HISTORY, NO_BYTES));
    tasks.add(() -> compareIndex(Column.MAIN, Keys.SEQUENCE_PREFIX));
    tasks.add(() -> compareIndex(Column.LOOKUPS, Keys.FILE_TOUCH_PREFIX));
    tasks.add(() -> compareIndex(Column.LOOKUPS, Keys.GIT_COMMIT_PREFIX));
    // An object's key is its kind and its digest, whose first byte is uniform.
    List<byte[]> bounds = new ArrayList<>(List.of(NO_BYTES));
    for (int kindCode = 1; kindCode <= ObjectKind.values().length; kindCode++) {
      for (int rangeIndex = 0; rangeIndex < RANGE_COUNT; rangeIndex++) {
        bounds.add(new byte[] {(byte) kindCode, (byte) (256 * rangeIndex / RANGE_COUNT)});
      }
    }
    for (int index = 0; index < bounds.size(); index++) {
      KeyRange range =
          new KeyRange(
              NO_BYTES,
              bounds.get(index),
              index + 1 < bounds.size() ? bounds.get(index + 1) : null);
      tasks.add(() -> verifyObjects(range));
    }
    return tasks;
  }

  /** Returns once every task has ended. A failure or an interrupt cancels the remaining ones. */
  private static void runStage(List<Runnable> tasks) {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("piton-verifier-", 0).daemon().factory())) {
      CompletionService<Boolean> completions = new ExecutorCompletionService<>(threads);
      tasks.forEach(task -> {
        var _ = completions.submit(task, true);
      });
      try {
        for (int count = 0; count < tasks.size(); count++) {
          completions.take().get();
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the verification was interrupted");
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException failure
            ? failure
            : new IllegalStateException("a verification task failed", e);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private void verifyTip() {
    Tip tip = actual.getMain().readTip();
    tipSequence = tip.sequence();
    ChangesetId id = actual.getMain().readChangesetId(tipSequence);
    requireEqual("tip", tip, Tip.of(id, objects.readChangeset(id)));
  }

  /** In sequence order, because a path's last touch is overwritten. */
  private void rebuildMainIndexes() {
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

  private void replayMainRange(int rangeIndex) {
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
    ChangesetId draft = changeset.description().draft();
    if (draft != null) {
      findings.runCheck(
          draft::describe,
          () -> requireEqual("landed_as", actual.getDrafts().readRow(draft).landedAs(), id));
    }
    requireEqual("parent", changeset.parent(), actual.getMain().readChangesetId(sequence - 1));
    replay.verifyContent(id, changeset, isIndexed);
  }

  private void replayDraftRange(int rangeIndex) {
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
          verifyRecords(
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

  /** The second argument of {@code task} lists an object for {@link #verifyObjects} to find. */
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
  private void replayDraftEvents() {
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
                                checkRecord(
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

  /**
   * An unreferenced tree or page may refer to absent objects: nothing leads a reader to it. A tree
   * that the replay produced is well-formed if it matches its id.
   */
  private void verifyObject(byte[] key, byte @Nullable [] value, byte @Nullable [] requirement) {
    ObjectId id = ObjectId.fromKey(key, 0);
    if (value == null) {
      content.requireSealed(id);
      return;
    }
    objectCount.increment();
    StoredObject object = new StoredObject(id, value);
    boolean isRequired = requirement != null;
    switch (id) {
      case BlobId _
          when object.getSizeBytes() == Manifest.CHUNK_BYTES
              && actual.getUploads().isChunk(id) -> {} // Its manifest's digest covers it.
      case BlobId _ -> object.decode();
      case TreeId _ when isRequired -> object.decode();
      case TreeId _ -> Tree.decode(object);
      case FileListId _ -> FileList.decode(object);
      case ManifestId _ -> verifyManifest(object);
      case ChangesetId changesetId ->
          verifyListed(changesetId, Changeset.decode(object), isRequired);
    }
  }

  private void verifyListed(ChangesetId id, Changeset changeset, boolean isListedDraft) {
    if (!changeset.isOnMain()) {
      draftCount.add(changeset.isDraft() ? 1 : 0);
      Decoder.check(isListedDraft, "the list of drafts lacks it");
    } else {
      requireEqual(
          "main has changeset",
          actual.getMain().readChangesetId(changeset.getLandedSequence()),
          id);
    }
  }

  private void verifyManifest(StoredObject object) {
    Manifest manifest = Manifest.decode(object);
    WriteBuffer buffer = expected.createBuffer();
    UploadTable.addRecords(buffer, object, 0);
    buffer.writeRecords();
    requireEqual(
        "the upload record has manifest",
        objects.findBlob(manifest.blob()).manifest(),
        object.id());
    if (content.readsAllChunks(manifest)) {
      verifyChunks(object, manifest);
      return;
    }
    for (BlobId chunk : manifest.chunks()) {
      findings.runCheck(
          object.id()::describe,
          () -> {
            content.requireObject(chunk);
            if (objects.findLoose(chunk) != null) {
              objects.readObject(chunk);
            }
          });
    }
  }

  private void verifyChunks(StoredObject object, Manifest manifest) {
    MessageDigest hasher = Digest.createHasher();

    for (BlobId chunk : manifest.chunks()) {
      findings.runCheck(
          object.id()::describe,
          () -> hasher.update(objects.readUnverified(chunk).decodeVerified()));
    }
    Digest digest = Digest.fromBytes(hasher.digest(), 0);
    if (!digest.equals(manifest.blob().digest())) { // Names each damaged chunk.
      manifest
          .chunks()
          .forEach(
              chunk -> findings.runCheck(object.id()::describe, () -> objects.readObject(chunk)));
    }
    requireEqual("the chunks have digest", digest, manifest.blob().digest());
  }

  private void verifyUpload(KeyValue record) {
    UploadTable.Upload upload =
        UploadTable.Upload.decode(ObjectId.fromKey(record.key(), 1), record.value());
    BlobRef blob = upload.blob();
    if (blob == null) {
      objects.readObject(upload.id());
    } else {
      requireEqual("blob", blob.id(), upload.id());
      content.verifyBlob(blob);
    }
  }

  private void verifyIdempotencyKey(KeyValue record) {
    Digest key = Digest.fromBytes(record.key(), 1);
    MainTable.KeyRecord land = requireNonNull(actual.getMain().findKeyRecord(key));
    if (land.branchTip() != null) {
      Decoder.check(
          objects.readChangeset(land.branchTip()).isOnBranch(), "its changeset is on no branch");
      return;
    }
    long sequence = land.sequence();
    Decoder.check(
        sequence > 0 && sequence <= tipSequence, "sequence=" + sequence + " is not on main");
  }

  private void compareIndex(Column column, byte[] prefix) {
    joinRecords(
        column,
        () -> RecordStreams.streamRecords(actual.getDatabase(), column, prefix),
        column,
        KeyRange.ofPrefix(prefix),
        (key, actualValue, expectedValue) -> {
          if (!hasWholeEntries
              && actualValue != null
              && isAheadOfTip(column, prefix, key, actualValue)) {
            return;
          }
          Decoder.check(actualValue != null, "the record is missing");
          Decoder.check(expectedValue != null, "no changeset or manifest produces this record");
          Decoder.check(Arrays.equals(actualValue, expectedValue), "the record has a wrong value");
        });
  }

  private boolean isAheadOfTip(Column column, byte[] prefix, byte[] key, byte[] value) {
    return column == Column.HISTORY
        ? key.length > Long.BYTES && Keys.decodeSequence(key, key) > tipSequence
        : Arrays.equals(prefix, Keys.FILE_TOUCH_PREFIX)
            && value.length == Long.BYTES
            && ByteBuffer.wrap(value).getLong() > tipSequence;
  }

  private void verifyObjects(KeyRange range) {
    joinRecords(
        Column.OBJECTS,
        () -> RecordStreams.streamRecords(actual.getDatabase(), Column.OBJECTS, range),
        Column.REFERENCES,
        range,
        this::verifyObject);
  }

  private void joinRecords(
      Column actualColumn,
      Supplier<Stream<KeyValue>> actualRecords,
      Column expectedColumn,
      KeyRange range,
      RecordStreams.Joiner check) {
    findings.runCheck(
        () -> describeColumn(actualColumn),
        () ->
            RecordStreams.joinRecords(
                actualRecords.get(),
                RecordStreams.streamRecords(expected.getDatabase(), expectedColumn, range),
                (key, actualValue, expectedValue) ->
                    checkRecord(
                        actualColumn,
                        key,
                        () -> check.acceptKey(key, actualValue, expectedValue))));
  }

  private void verifySequences(long afterSequence, long throughSequence, LongConsumer check) {
    LongStream.rangeClosed(afterSequence + 1, throughSequence)
        .forEach(sequence ->
            findings.runCheck(() -> "sequence " + sequence, () -> check.accept(sequence)));
  }

  private void verifyRecords(Column column, byte[] prefix, Consumer<KeyValue> check) {
    verifyRecords(column, KeyRange.ofPrefix(prefix), check);
  }

  private void verifyRecords(Column column, KeyRange range, Consumer<KeyValue> check) {
    findings.runCheck(
        () -> describeColumn(column),
        () ->
            RecordStreams.streamRecords(actual.getDatabase(), column, range)
                .forEach(record -> checkRecord(column, record.key(), () -> check.accept(record))));
  }

  private void checkRecord(Column column, byte[] key, Runnable check) {
    findings.runCheck(
        () -> describeColumn(column) + " key=" + HexFormat.of().formatHex(key), check);
  }

  private static String describeColumn(Column column) {
    return "column=" + new String(column.getFamilyName(), UTF_8);
  }
}
