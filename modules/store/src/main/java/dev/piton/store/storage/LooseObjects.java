package dev.piton.store.storage;

import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps each object as one record of {@link Column#OBJECTS}. */
record LooseObjects(Database database) implements ObjectStore {
  @Override
  public byte @Nullable [] findEncoded(ObjectId id) {
    return database.readValue(Column.OBJECTS, id.toKey());
  }

  @Override
  public Stream<RecordStreams.KeyValue> streamObjects(RecordStreams.KeyRange range) {
    return RecordStreams.streamRecords(database, Column.OBJECTS, range);
  }

  @Override
  public void addObject(WriteBuffer buffer, StoredObject object) {
    buffer.addRecord(Column.OBJECTS, object.id().toKey(), object.encoded());
  }

  @Override
  public void deleteObject(WriteBuffer buffer, ObjectId id) {
    buffer.deleteRecord(Column.OBJECTS, id.toKey());
  }
}
