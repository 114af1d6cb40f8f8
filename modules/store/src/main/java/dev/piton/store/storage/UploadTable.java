package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The upload records, which make an object a candidate for collection. An object without one is
 * never deleted. Thread-safe.
 */
public final class UploadTable {
  /**
   * @param id for a large blob, the blob's id and not its manifest's
   * @param timeMillis the time of the last upload; 0 if a land carried the object
   * @param blob null for a file list page
   */
  public record Upload(ObjectId id, long timeMillis, @Nullable BlobRef blob) {
    static Upload decode(ObjectId id, byte[] value) {
      return Decoder.decodeAll(
          value,
          input ->
              new Upload(
                  id, input.readVarint(), id instanceof BlobId ? BlobRef.readFrom(input) : null));
    }
  }

  /** How long an upload that nothing refers to is kept. */
  public static final Duration RETENTION = Duration.ofDays(7);

  private static final byte[] NO_VALUE = {};

  private final Database database;
  private final ObjectTable objects;

  UploadTable(Database database, ObjectTable objects) {
    this.database = database;
    this.objects = objects;
  }

  /** Adds the upload record of {@code object}, and for a manifest a link from each chunk. */
  static void addRecords(WriteBuffer buffer, StoredObject object, long timeMillis) {
    ObjectId id = object.id();
    Encoder value = new Encoder(96).writeVarint(timeMillis);
    if (id instanceof BlobId) {
      BlobRef.of(object).writeTo(value);
    } else if (id instanceof ManifestId manifestId) {
      Manifest manifest = Manifest.decode(object);
      for (BlobId chunk : manifest.chunks()) {
        buffer.addRecord(Column.LOOKUPS, Keys.encodeChunkLink(chunk, manifestId), NO_VALUE);
      }
      new BlobRef(manifest.blob(), manifest.sizeBytes(), manifestId).writeTo(value);
      id = manifest.blob();
    }
    buffer.addRecord(Column.LOOKUPS, Keys.encodeUpload(id), value.toByteArray());
  }

  public @Nullable Upload findUpload(ObjectId id) {
    byte[] value = database.readValue(Column.LOOKUPS, Keys.encodeUpload(id));
    return value == null ? null : Upload.decode(id, value);
  }

  /** Streams every upload record in key order, reading a page at a time. */
  public Stream<Upload> streamUploads() {
    return RecordStreams.streamRecords(database, Column.LOOKUPS, Keys.UPLOAD_PREFIX)
        .map(record -> Upload.decode(ObjectId.fromKey(record.key(), 1), record.value()));
  }

  /** Returns whether a stored manifest lists {@code id}. */
  public boolean isChunk(ObjectId id) {
    byte[] prefix = Keys.encodeChunkPrefix(id);
    return RecordStreams.findRecord(database, Column.LOOKUPS, prefix, prefix) != null;
  }

  /** Streams the stored manifests that list {@code chunk}. */
  public Stream<ObjectId> streamManifests(BlobId chunk) {
    byte[] prefix = Keys.encodeChunkPrefix(chunk);
    return RecordStreams.streamRecords(database, Column.LOOKUPS, prefix)
        .map(record -> ObjectId.fromKey(record.key(), prefix.length));
  }

  /** Returns false if a manifest in {@code entryObjects} lists a chunk that was collected. */
  public boolean hasAllChunks(List<StoredObject> entryObjects) {
    return entryObjects.stream()
        .filter(object -> object.id() instanceof ManifestId)
        .flatMap(object -> Manifest.decode(object).chunks().stream())
        .allMatch(chunk ->
            findUpload(chunk) != null
                || entryObjects.stream().anyMatch(object -> object.id().equals(chunk)));
  }

  /** Deletes an upload and its object. A large blob loses its manifest, which frees its chunks. */
  public void deleteUpload(WriteBuffer buffer, ObjectId id) {
    BlobRef blob = requireNonNull(findUpload(id), id::describe).blob();
    ManifestId manifestId = blob == null ? null : blob.manifest();
    buffer.deleteRecord(Column.LOOKUPS, Keys.encodeUpload(id));
    objects.deleteObject(buffer, manifestId == null ? id : manifestId);
    if (manifestId != null) {
      for (BlobId chunk : Manifest.decode(objects.readObject(manifestId)).chunks()) {
        buffer.deleteRecord(Column.LOOKUPS, Keys.encodeChunkLink(chunk, manifestId));
      }
    }
  }

  /** Returns the number of collections that have taken effect. */
  public long readCollectionCount() {
    byte[] value = database.readValue(Column.MAIN, Keys.COLLECTION_COUNT);
    return value == null ? 0 : new Decoder(value).readVarint();
  }

  public void setCollectionCount(WriteBuffer buffer, long count) {
    buffer.addRecord(
        Column.MAIN, Keys.COLLECTION_COUNT, new Encoder().writeVarint(count).toByteArray());
  }

  /**
   * Lets compaction rewrite blob files while collected objects fill a quarter of them. At other
   * times it moves keys only.
   */
  public void updateBlobCompaction() {
    database.updateBlobCompaction();
  }
}
