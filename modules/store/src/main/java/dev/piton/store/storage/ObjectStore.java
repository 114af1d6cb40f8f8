package dev.piton.store.storage;

import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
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

  /** The object is readable once {@code buffer} is written. */
  void addObject(WriteBuffer buffer, StoredObject object) {
    buffer.addRecord(Column.OBJECTS, object.id().toKey(), object.encoded());
  }

  /** Deletes the loose copy: of an upload that nothing refers to, or of a sealed object. */
  void deleteObject(WriteBuffer buffer, ObjectId id) {
    buffer.deleteRecord(Column.OBJECTS, id.toKey());
  }
}
