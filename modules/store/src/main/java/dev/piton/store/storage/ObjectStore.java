package dev.piton.store.storage;

import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the stored forms of objects rest: loose, as records of {@link Column#OBJECTS}, or sealed in
 * packs. Only {@link ObjectTable} uses it, and adds verification, parsing and caching. Thread-safe.
 */
record ObjectStore(Database database) {
  /** Returns null only if this replica certainly lacks the object. A failed read is UNAVAILABLE. */
  byte @Nullable [] findEncoded(ObjectId id) {
    byte[] encoded = findLoose(id);
    if (encoded != null || !RangeWriter.SEALED_KINDS.contains(id.kind())) {
      return encoded;
    }
    // An object moves in either direction only around a change of the catalog.
    SealedObjects sealed = database.getSealed();
    while (true) {
      PackCatalog catalog = sealed.getCatalog();
      StoredObject object = sealed.findObject(catalog, id);
      encoded = object != null ? object.encoded() : findLoose(id);
      if (encoded != null || sealed.isCurrent(catalog)) {
        return encoded;
      }
    }
  }

  byte @Nullable [] findLoose(ObjectId id) {
    return database.readValue(Column.OBJECTS, id.toKey());
  }

  /** Returns the first two. No pack holds a changeset. */
  List<ChangesetId> findChangesetIds(String hexPrefix) {
    byte[] firstKey =
        ChangesetId.parse(hexPrefix + "0".repeat(2 * Digest.SIZE_BYTES - hexPrefix.length()))
            .toKey();
    int digestOffset = firstKey.length - Digest.SIZE_BYTES;
    byte[] prefix = Arrays.copyOf(firstKey, digestOffset + hexPrefix.length() / 2);
    return RecordStreams.streamRecords(
            database, Column.OBJECTS, new RecordStreams.KeyRange(prefix, firstKey, null))
        .map(each -> new ChangesetId(Digest.fromBytes(each.key(), digestOffset)))
        .takeWhile(id -> id.toString().startsWith(hexPrefix))
        .limit(2)
        .toList();
  }

  /** The object is readable once {@code buffer} is written. */
  void addObject(WriteBuffer buffer, StoredObject object) {
    buffer.addRecord(Column.OBJECTS, object.id().toKey(), object.encoded());
  }

  /** Deletes the loose copy: of an upload that nothing refers to, or of a sealed object. */
  void deleteObject(WriteBuffer buffer, ObjectId id) {
    buffer.deleteRecord(Column.OBJECTS, id.toKey());
  }
}
