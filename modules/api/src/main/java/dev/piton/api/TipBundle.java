package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.StoredObject;
import java.util.List;

/**
 * Main's tip, with objects that a {@link MainRequest} asked for. They only save a fetch: any of
 * them may be missing, and none is verified yet.
 */
public record TipBundle(Tip tip, List<StoredObject> objects) {

  public static TipBundle of(Tip tip) {
    return new TipBundle(tip, List.of());
  }

  public void writeTo(Encoder encoder) {
    tip.writeTo(encoder);
    encoder.writeList(objects, StoredObject::writeTo);
  }

  public static TipBundle readFrom(Decoder decoder) {
    return new TipBundle(Tip.readFrom(decoder), decoder.readList(StoredObject::readFrom));
  }
}
