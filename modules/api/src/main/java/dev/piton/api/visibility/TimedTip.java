package dev.piton.api.visibility;

import dev.piton.api.Tip;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;

/** A tip that no client may see before a clock, which the context names, reaches {@code nanos}. */
public record TimedTip(Tip tip, long nanos) {
  void writeTo(Encoder encoder) {
    tip.writeTo(encoder);
    encoder.writeSignedVarint(nanos);
  }

  static TimedTip readFrom(Decoder decoder) {
    return new TimedTip(Tip.readFrom(decoder), decoder.readSignedVarint());
  }
}
