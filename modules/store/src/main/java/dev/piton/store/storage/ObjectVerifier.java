package dev.piton.store.storage;

import static dev.piton.store.storage.Findings.requireEqual;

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
import dev.piton.model.TreeId;
import dev.piton.store.storage.RecordStreams.KeyRange;
import dev.piton.store.storage.RecordStreams.KeyValue;
import java.security.MessageDigest;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Checks the loose objects and the upload records of a checkpoint. Thread-safe. */
final class ObjectVerifier {
  private final Storage actual;
  private final Storage expected;
  private final ContentChecks content;
  private final Findings findings;
  private final LongAdder objectCount;
  private final ObjectTable objects;
  private final RecordChecks recordChecks;
  private final LongAdder draftCount = new LongAdder();

  ObjectVerifier(
      Storage actual,
      Storage expected,
      ContentChecks content,
      Findings findings,
      LongAdder objectCount) {
    this.actual = actual;
    this.expected = expected;
    this.content = content;
    this.findings = findings;
    this.objectCount = objectCount;
    this.objects = actual.getObjects();
    this.recordChecks = new RecordChecks(actual, expected, findings);
  }

  long getDraftCount() {
    return draftCount.sum();
  }

  void verifyObjects(KeyRange range) {
    recordChecks.joinRecords(
        Column.OBJECTS,
        () -> RecordStreams.streamRecords(actual.getDatabase(), Column.OBJECTS, range),
        Column.REFERENCES,
        range,
        this::verifyObject);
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

  void verifyUpload(KeyValue record) {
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
}
