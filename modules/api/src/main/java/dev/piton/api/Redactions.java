package dev.piton.api;

import dev.piton.model.BlobId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The redacted blobs, and the objects that hold their content. Immutable. */
public final class Redactions {
  static final Redactions NONE = new Redactions(Map.of());

  private final Map<BlobId, List<ObjectId>> objectsByBlob;
  private final Map<ObjectId, BlobId> blobsByObject = new HashMap<>();

  /** {@code objectsByBlob} has, for a large blob, its manifest and its unshared chunks. */
  public Redactions(Map<BlobId, List<ObjectId>> objectsByBlob) {
    this.objectsByBlob = Map.copyOf(objectsByBlob);
    objectsByBlob.forEach((blob, objects) -> objects.forEach(id -> blobsByObject.put(id, blob)));
    objectsByBlob.keySet().forEach(blob -> blobsByObject.put(blob, blob));
  }

  public Set<BlobId> getBlobIds() {
    return objectsByBlob.keySet();
  }

  public boolean isEmpty() {
    return objectsByBlob.isEmpty();
  }

  public boolean isRedacted(ObjectId id) {
    return !isEmpty() && blobsByObject.containsKey(id);
  }

  void writeTo(Encoder encoder) {
    encoder.writeList(
        objectsByBlob.entrySet(),
        (entry, output) ->
            output
                .writeDigest(entry.getKey().digest())
                .writeList(entry.getValue(), (id, ids) -> ids.writeObjectId(id)));
  }

  static Redactions readFrom(Decoder decoder) {
    Map<BlobId, List<ObjectId>> objectsByBlob = new HashMap<>();
    decoder
        .readList(input ->
            Map.entry(new BlobId(input.readDigest()), input.readList(Decoder::readObjectId)))
        .forEach(entry -> objectsByBlob.put(entry.getKey(), entry.getValue()));
    return new Redactions(objectsByBlob);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Redactions redactions && objectsByBlob.equals(redactions.objectsByBlob);
  }

  @Override
  public int hashCode() {
    return objectsByBlob.hashCode();
  }
}
