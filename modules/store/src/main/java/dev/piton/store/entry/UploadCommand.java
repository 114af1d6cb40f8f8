package dev.piton.store.entry;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.StoredObject;
import dev.piton.store.storage.Storage;
import java.util.List;
import java.util.stream.Stream;

/** Stores objects that nothing refers to yet, unless a manifest among them lacks a chunk. */
public record UploadCommand(long timeMillis, List<StoredObject> objects) implements StoreCommand {
  static UploadCommand readFrom(int type, Decoder decoder) {
    return new UploadCommand(decoder.readVarint(), decoder.readList(StoredObject::readFrom));
  }

  @Override
  public int getType() {
    return 0x01;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder.writeVarint(timeMillis).writeList(objects, StoredObject::writeTo);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    Storage storage = context.getStorage();
    if (!storage.getUploads().hasAllChunks(objects)) {
      return Outcome.REJECTED;
    }
    objects.forEach(
        object -> storage.getObjects().addUpload(context.getBuffer(), object, timeMillis));
    return Outcome.APPLIED;
  }

  @Override
  public Stream<StoredObject> streamObjects() {
    return objects.stream();
  }
}
