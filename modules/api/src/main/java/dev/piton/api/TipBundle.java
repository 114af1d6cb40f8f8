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
 * @param schedule present if local reads are on and the leader served this request
 */
public record TipBundle(Tip tip, List<StoredObject> objects, @Nullable Schedule schedule) {
  public TipBundle(Tip tip, List<StoredObject> objects) {
    this(tip, objects, null);
  }

  public static TipBundle of(Tip tip) {
    return new TipBundle(tip, List.of());
  }

  public void writeTo(Encoder encoder) {
    tip.writeTo(encoder);
    writeSchedule(encoder.writeList(objects, StoredObject::writeTo));
  }

  public static TipBundle readFrom(Decoder decoder) {
    return new TipBundle(
        Tip.readFrom(decoder), decoder.readList(StoredObject::readFrom), readSchedule(decoder));
  }

  /** The response to a request for the tip alone. */
  public void writeWithoutObjects(Encoder encoder) {
    tip.writeTo(encoder);
    writeSchedule(encoder);
  }

  public static TipBundle readWithoutObjects(Decoder decoder) {
    return new TipBundle(Tip.readFrom(decoder), List.of(), readSchedule(decoder));
  }

  /** It comes last and has no flag, so that release 0.1.0 reads a response without one. */
  private void writeSchedule(Encoder encoder) {
    if (schedule != null) {
      schedule.writeTo(encoder);
    }
  }

  private static @Nullable Schedule readSchedule(Decoder decoder) {
    return decoder.hasRemaining() ? Schedule.readFrom(decoder) : null;
  }
}
