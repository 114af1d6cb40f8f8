package dev.piton.store.entry;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.StoredObject;
import dev.piton.store.storage.WriteRetention;
import java.util.stream.Stream;

/**
 * The content of a Raft entry, and its effect. Every replica, and every later release, must compute
 * the same effect from the same entry and state: a changed rule needs a new type.
 */
public interface StoreCommand {
  int VERSION = 1;

  /** Returns the type byte, under which {@link EntryTypes} lists this class. */
  int getType();

  void writeFields(Encoder encoder);

  /**
   * Adds the entry's records to the context's buffer, which is then written atomically with the
   * applied index. After REJECTED the buffer is dropped. Every earlier entry is readable. An
   * exception stops the store, so a failed precondition must be REJECTED.
   */
  Outcome applyTo(ApplyContext context);

  /** Returns the objects that the entry carries, from which a damaged peer can be repaired. */
  default Stream<StoredObject> streamObjects() {
    return Stream.empty();
  }

  /** Returns false if replacing this entry with {@code snapshot} would lose a write. */
  default boolean isInSnapshot(WriteRetention snapshot) {
    return streamObjects().map(StoredObject::id).allMatch(snapshot::hasObject);
  }

  default byte[] encode() {
    Encoder encoder = new Encoder(4096).writeByte(VERSION).writeByte(getType());
    writeFields(encoder);
    return encoder.toByteArray();
  }

  static StoreCommand decode(byte[] data) {
    return Decoder.decodeAll(
        data,
        decoder -> {
          decoder.readVersion("log entry", VERSION);
          return EntryTypes.readCommand(decoder.readByte(), decoder);
        });
  }
}
