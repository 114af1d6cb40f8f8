package dev.piton.store.storage;

import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the stored forms of objects rest. Only {@link ObjectTable} uses it, and adds verification,
 * parsing and caching. Thread-safe.
 */
interface ObjectStore {
  /** Returns null only if this replica certainly lacks the object. A failed read is UNAVAILABLE. */
  byte @Nullable [] findEncoded(ObjectId id);

  /** Streams each object's key and stored form once, in key order. */
  Stream<RecordStreams.KeyValue> streamObjects(RecordStreams.KeyRange range);

  /** The object is readable once {@code buffer} is written. */
  void addObject(WriteBuffer buffer, StoredObject object);

  /** Only an upload that nothing refers to is ever deleted. */
  void deleteObject(WriteBuffer buffer, ObjectId id);
}
