package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;

/** A tip that no client may see before a clock, which the context names, reaches {@code nanos}. */
public record TimedTip(Tip tip, long nanos) {
  public void writeTo(Encoder encoder) {
    tip.writeTo(encoder);
    encoder.writeSignedVarint(nanos);
  }

  public static TimedTip readFrom(Decoder decoder) {
    return new TimedTip(Tip.readFrom(decoder), decoder.readSignedVarint());
  }
}
