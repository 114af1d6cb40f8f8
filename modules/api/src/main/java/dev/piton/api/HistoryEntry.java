package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;

/** A landed changeset in the result of a {@link HistoryQuery}. */
public record HistoryEntry(ChangesetId changeset, long sequence) {
  public void writeTo(Encoder encoder) {
    encoder.writeDigest(changeset.digest()).writeVarint(sequence);
  }

  public static HistoryEntry readFrom(Decoder decoder) {
    return new HistoryEntry(decoder.readChangesetId(), decoder.readVarint());
  }
}
