package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Main's tip, with objects that a {@link MainRequest} asked for. They only save a fetch: any of
 * them may be missing, and none is verified yet.
 *
 * @param refVersion includes every change of a tag or a branch that was acknowledged before the
 *     read began. It may be null, and is unless {@link MainRequest#needsRefVersion}: release 0.6.0
 *     rejects its bytes
 */
public record TipBundle(Tip tip, List<StoredObject> objects, @Nullable Long refVersion) {
  public TipBundle(Tip tip, List<StoredObject> objects) {
    this(tip, objects, null);
  }

  public static TipBundle of(Tip tip) {
    return new TipBundle(tip, List.of());
  }

  /** Returns a copy with {@code version}, if {@code request} needs one. */
  public TipBundle withRefVersion(MainRequest request, @Nullable Long version) {
    return request.needsRefVersion() ? new TipBundle(tip, objects, version) : this;
  }

  public void writeTo(Encoder encoder) {
    tip.writeTo(encoder);
    encoder.writeList(objects, StoredObject::writeTo);
    if (refVersion != null) {
      encoder.writeVarint(refVersion);
    }
  }

  public static TipBundle readFrom(Decoder decoder) {
    return new TipBundle(
        Tip.readFrom(decoder),
        decoder.readList(StoredObject::readFrom),
        decoder.hasRemaining() ? decoder.readVarint() : null);
  }
}
