package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import java.util.List;

/** A change to the draft index. It takes effect whole or not at all, and is safe to repeat. */
public sealed interface DraftUpdate {
  /**
   * Keeps a draft, and every stack that holds it, from landing. Only its subject or an admin may.
   * If that subject started the change, the later drafts of the change are abandoned too.
   */
  record Abandon(ChangesetId draft) implements DraftUpdate {}

  /** Completes a rebase: lists its {@link DraftService#stageDraft staged} drafts, lowest first. */
  record Publish(List<Replacement> replacements) implements DraftUpdate {
    public Publish {
      Limits.checkLimit("replacements count", replacements.size(), Limits.MAX_STACK_DRAFT_COUNT);
      replacements = List.copyOf(replacements);
    }
  }

  /**
   * {@code draft} takes the change id of {@code source}, and supersedes that change's open draft.
   */
  record Replacement(ChangesetId source, ChangesetId draft) {}

  default void writeTo(Encoder encoder) {
    switch (this) {
      case Abandon(ChangesetId draft) -> encoder.writeByte(1).writeDigest(draft.digest());
      case Publish(List<Replacement> replacements) ->
          encoder
              .writeByte(2)
              .writeList(
                  replacements,
                  (each, output) ->
                      output
                          .writeDigest(each.source().digest())
                          .writeDigest(each.draft().digest()));
    }
  }

  static DraftUpdate readFrom(Decoder decoder) {
    return switch (decoder.readByte()) {
      case 1 -> new Abandon(decoder.readChangesetId());
      case 2 ->
          new Publish(
              decoder.readList(
                  input -> new Replacement(input.readChangesetId(), input.readChangesetId())));
      default -> throw new CorruptDataException("a draft update has an unknown type");
    };
  }
}
