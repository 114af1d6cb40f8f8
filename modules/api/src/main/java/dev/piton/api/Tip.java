package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.TreeId;

/** A changeset that is or was main's tip. */
public record Tip(ChangesetId changeset, long sequence, TreeId root) {
  public static final Tip GENESIS = of(Changeset.GENESIS_ID, Changeset.GENESIS);

  public static Tip of(ChangesetId id, Changeset changeset) {
    return new Tip(id, changeset.getLandedSequence(), changeset.root());
  }

  public static Tip selectNewer(Tip first, Tip second) {
    return second.sequence > first.sequence ? second : first;
  }

  public void writeTo(Encoder encoder) {
    encoder.writeDigest(changeset.digest()).writeVarint(sequence).writeDigest(root.digest());
  }

  public static Tip readFrom(Decoder decoder) {
    return new Tip(
        decoder.readChangesetId(), decoder.readVarint(), new TreeId(decoder.readDigest()));
  }
}
