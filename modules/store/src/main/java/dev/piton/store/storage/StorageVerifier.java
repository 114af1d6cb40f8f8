package dev.piton.store.storage;

import static dev.piton.store.storage.Findings.requireEqual;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftState;
import dev.piton.api.Tip;
import dev.piton.consensus.CorruptLogException;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.FileList;
import dev.piton.model.FileListId;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.store.storage.RecordStreams.KeyValue;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Checks a checkpoint: that every object matches its id, that every changeset and draft has all of
 * its objects, and that the indexes are those that main's changesets produce. The expected indexes
 * are built in a second database, so memory does not grow with the repository. Not thread-safe.
 */
public final class StorageVerifier {
  /** Called on the verifying thread. An exception ends the verification. */
  public interface Listener {
    void onProblem(String description);

    void onProgress(long checkCount);
  }

  /** What was checked. {@code sequence} is that of the checkpoint's tip. */
  public record Summary(long sequence, long draftCount, long objectCount, long problemCount) {}

  private static final byte[] NO_BYTES = {};

  private final Storage actual;
  private final Storage expected;
  private final ObjectTable objects;
  private final Findings findings;
  private long tipSequence;
  private long draftCount;
  private long objectCount;

  private StorageVerifier(Storage actual, Storage expected, Listener listener) {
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
    // Corruption also reaches the verifying thread as an exception.
    Consumer<Throwable> fatalErrorHandler = _ -> {};
    try (Storage actual = Storage.open(workDirectory, fatalErrorHandler);
        Storage expected = Storage.open(workDirectory.resolve("expected"), fatalErrorHandler)) {
      return new StorageVerifier(actual, expected, listener).verifyAll();
    } catch (CorruptLogException e) {
      listener.onProblem(String.valueOf(e.getMessage()));
      return new Summary(0, 0, 0, 1);
    }
  }

  private Summary verifyAll() {
    findings.runCheck(() -> "the history backlog", actual.getHistory()::indexBacklog);
    findings.runCheck(() -> "main", this::verifyMain);
    verifyRecords(Column.MAIN, Keys.DRAFT_PREFIX, this::verifyDraft);
    verifyRecords(Column.OBJECTS, NO_BYTES, this::verifyObject);
    verifyRecords(Column.LOOKUPS, Keys.UPLOAD_PREFIX, this::verifyUpload);
    verifyRecords(Column.LOOKUPS, Keys.IDEMPOTENCY_PREFIX, this::verifyIdempotencyKey);
    compareIndex(Column.MAIN, Keys.SEQUENCE_PREFIX);
    compareIndex(Column.HISTORY, NO_BYTES);
    compareIndex(Column.LOOKUPS, Keys.FILE_TOUCH_PREFIX);
    compareIndex(Column.LOOKUPS, Keys.GIT_COMMIT_PREFIX);
    compareIndex(Column.LOOKUPS, Keys.CHUNK_LINK_PREFIX);
    verifyRecords(Column.DRAFTS, DraftKeys.EVENT_PREFIX, this::replayDraftEvent);
    compareIndex(Column.DRAFTS, NO_BYTES);
    verifyRecords(Column.BLAME, NO_BYTES, _ -> {}); // Reading verifies RocksDB's checksums.
    return new Summary(tipSequence, draftCount, objectCount, findings.getProblemCount());
  }

  private void verifyMain() {
    Tip tip = actual.getMain().readTip();
    tipSequence = tip.sequence();
    long indexedSequence = actual.getReferences().readCursor().sequence();
    LongStream.rangeClosed(1, tipSequence)
        .forEach(sequence ->
            findings.runCheck(
                () -> "sequence " + sequence,
                () -> verifyLanded(sequence, sequence <= indexedSequence)));
    ChangesetId id = actual.getMain().readChangesetId(tipSequence);
    requireEqual("tip", tip, Tip.of(id, objects.readChangeset(id)));
  }

  private void verifyLanded(long sequence, boolean isIndexed) {
    ChangesetId id = actual.getMain().readChangesetId(sequence);
    writeExpected(buffer -> expected.getMain().addSequence(buffer, sequence, id));
    Changeset changeset = objects.readChangeset(id);
    requireEqual("sequence", changeset.sequence(), sequence);
    writeExpected(buffer ->
        expected
            .getHistory()
            .addChangeset(buffer, sequence, changeset.files().iterateFiles(objects::readObject)));
    writeExpected(buffer -> expected.getGitCommits().addChangeset(buffer, changeset));
    ChangesetId draft = changeset.description().draft();
    if (draft != null) {
      findings.runCheck(
          draft::describe,
          () -> requireEqual("landed_as", actual.getDrafts().readRow(draft).landedAs(), id));
    }
    requireEqual("parent", changeset.parent(), actual.getMain().readChangesetId(sequence - 1));
    verifyContent(id, changeset, isIndexed);
  }

  private void verifyDraft(KeyValue record) {
    ChangesetId id = new Decoder(record.value()).readChangesetId();
    writeExpected(buffer -> buffer.addRecord(Column.REFERENCES, id.toKey(), NO_BYTES));
    boolean isIndexed =
        Keys.decodeNumber(record.key()) <= actual.getReferences().readCursor().draftIndex();
    verifyContent(id, objects.readChangeset(id), isIndexed);
  }

  /** The events, with each draft's change id and landed changeset, determine the whole index. */
  private void replayDraftEvent(KeyValue record) {
    DraftIndex.Event event = DraftIndex.Event.decode(record);
    DraftIndex.Row row = actual.getDrafts().readRow(event.number());
    ChangesetId landedAs = event.state() == DraftState.LANDED ? row.landedAs() : null;
    if (event.state() == DraftState.LANDED) {
      requireEqual(
          "landed draft",
          landedAs == null ? null : objects.readChangeset(landedAs).description().draft(),
          row.id());
    }
    DraftMigration.writeEntry(
        expected,
        0,
        writer -> {
          writer.setNextEventId(event.id());
          if (event.state() == DraftState.OPEN) {
            writer.addDraft(
                row.id(), objects.readChangeset(row.id()), row.change(), objects::readObject);
          } else {
            writer.setState(row.id(), event.state(), landedAs);
          }
        });
  }

  /** Checks what a changeset adds to its parent. By induction, all of its checkout then exists. */
  private void verifyContent(ChangesetId id, Changeset changeset, boolean isIndexed) {
    Consumer<ObjectId> indexCheck =
        reference ->
            Decoder.check(
                !isIndexed || actual.getReferences().isReferenced(reference),
                "the reference index lacks " + reference.describe());
    ReferenceIndex.visitReferences(
        objects,
        changeset,
        blob ->
            findings.runCheck(
                id::describe,
                () -> {
                  verifyBlob(blob);
                  indexCheck.accept(blob.id());
                }),
        indexCheck);
    TreeId root =
        TreeEditor.applyChanges(
            objects,
            objects.readChangeset(requireNonNull(changeset.parent())).root(),
            changeset.files().iterateFiles(objects::readObject),
            (tree, _) -> findings.runCheck(id::describe, () -> objects.readObject(tree.id())));
    requireEqual("root", changeset.root(), root);
  }

  private void verifyBlob(BlobRef blob) {
    StoredObject first = objects.readObject(blob.getFirstObject());
    long sizeBytes =
        blob.manifest() == null ? first.getSizeBytes() : Manifest.decode(first).sizeBytes();
    requireEqual(blob.id().describe() + " has size_bytes", sizeBytes, blob.sizeBytes());
  }

  /** An unreferenced tree or page may refer to absent objects: nothing leads a reader to it. */
  private void verifyObject(KeyValue record) {
    objectCount++;
    StoredObject object = new StoredObject(ObjectId.fromKey(record.key(), 0), record.value());
    switch (object.id()) {
      case BlobId _ -> object.decode();
      case TreeId _ -> Tree.decode(object);
      case FileListId _ -> FileList.decode(object);
      case ManifestId _ -> verifyManifest(object);
      case ChangesetId id -> verifyListed(id, Changeset.decode(object));
    }
  }

  private void verifyListed(ChangesetId id, Changeset changeset) {
    if (changeset.isDraft()) {
      draftCount++;
      Decoder.check(expected.getReferences().isReferenced(id), "the list of drafts lacks it");
    } else {
      requireEqual(
          "main has changeset",
          actual.getMain().readChangesetId(changeset.getLandedSequence()),
          id);
    }
  }

  private void verifyManifest(StoredObject object) {
    Manifest manifest = Manifest.decode(object);
    writeExpected(buffer -> UploadTable.addRecords(buffer, object, 0));
    MessageDigest hasher = Digest.createHasher();
    for (BlobId chunk : manifest.chunks()) {
      findings.runCheck(
          object.id()::describe, () -> hasher.update(objects.readObject(chunk).decode()));
    }
    requireEqual(
        "the chunks have digest", Digest.fromBytes(hasher.digest(), 0), manifest.blob().digest());
    requireEqual(
        "the upload record has manifest",
        objects.findBlob(manifest.blob()).manifest(),
        object.id());
  }

  private void verifyUpload(KeyValue record) {
    UploadTable.Upload upload =
        UploadTable.Upload.decode(ObjectId.fromKey(record.key(), 1), record.value());
    BlobRef blob = upload.blob();
    if (blob == null) {
      objects.readObject(upload.id());
    } else {
      requireEqual("blob", blob.id(), upload.id());
      verifyBlob(blob);
    }
  }

  private void verifyIdempotencyKey(KeyValue record) {
    Digest key = Digest.fromBytes(record.key(), 1);
    long sequence = requireNonNull(actual.getMain().findKeyRecord(key)).sequence();
    Decoder.check(
        sequence > 0 && sequence <= tipSequence, "sequence=" + sequence + " is not on main");
  }

  /** Reports the records that are wrong or that main does not produce, then the missing ones. */
  private void compareIndex(Column column, byte[] prefix) {
    verifyRecords(
        column,
        prefix,
        record -> {
          byte[] value = expected.getDatabase().readValue(column, record.key());
          Decoder.check(value != null, "no changeset or manifest produces this record");
          Decoder.check(Arrays.equals(value, record.value()), "the record has a wrong value");
        });
    checkRecords(
        expected,
        column,
        prefix,
        record ->
            Decoder.check(
                actual.getDatabase().readValue(column, record.key()) != null,
                "the record is missing"));
  }

  private void verifyRecords(Column column, byte[] prefix, Consumer<KeyValue> check) {
    checkRecords(actual, column, prefix, check);
  }

  private void checkRecords(
      Storage storage, Column column, byte[] prefix, Consumer<KeyValue> check) {
    String name = "column=" + new String(column.getFamilyName(), UTF_8);
    findings.runCheck(
        () -> name,
        () ->
            RecordStreams.streamRecords(storage.getDatabase(), column, prefix)
                .forEach(record ->
                    findings.runCheck(
                        () -> name + " key=" + HexFormat.of().formatHex(record.key()),
                        () -> check.accept(record))));
  }

  private void writeExpected(Consumer<WriteBuffer> filler) {
    WriteBuffer buffer = expected.createBuffer();
    filler.accept(buffer);
    buffer.writeRecords();
  }
}
