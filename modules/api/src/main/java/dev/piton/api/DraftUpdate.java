package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import java.util.List;
import java.util.stream.Stream;

/** A change to the draft index. It takes effect whole or not at all, and is safe to repeat. */
public sealed interface DraftUpdate {
  /**
   * Keeps a draft, and every stack that holds it, from landing. Only its subject or an admin may.
   * If that subject started the change, every draft of the change that has not landed is abandoned.
   */
  record Abandon(ChangesetId draft) implements DraftUpdate {}

  /** Completes a rebase: lists its {@link DraftService#stageDraft staged} drafts, lowest first. */
  record Publish(List<Replacement> replacements, List<DroppedDraft> droppedDrafts)
      implements DraftUpdate {
    public Publish {
      Limits.checkLimit(
          "replacements count",
          (long) replacements.size() + droppedDrafts.size(),
          Limits.MAX_STACK_DRAFT_COUNT);
      replacements = List.copyOf(replacements);
      droppedDrafts = List.copyOf(droppedDrafts);
    }

    public Publish(List<Replacement> replacements) {
      this(replacements, List.of());
    }

    /** Returns the drafts that the rebase replaces or drops. */
    public List<ChangesetId> listSources() {
      return Stream.concat(
              replacements.stream().map(Replacement::source),
              droppedDrafts.stream().map(DroppedDraft::source))
          .toList();
    }
  }

  /**
   * {@code source} is empty in a stack based on {@code baseSequence}. That supersedes it, and its
   * change's open draft if that has an earlier base.
   */
  record DroppedDraft(ChangesetId source, long baseSequence) {}

  /**
   * {@code draft} takes the change id of {@code source}, and supersedes that change's open draft.
   */
  record Replacement(ChangesetId source, ChangesetId draft) {}

  default void writeTo(Encoder encoder) {
    switch (this) {
      case Abandon(ChangesetId draft) -> encoder.writeByte(1).writeDigest(draft.digest());
      case Publish(List<Replacement> replacements, List<DroppedDraft> droppedDrafts) -> {
        encoder
            .writeByte(droppedDrafts.isEmpty() ? 2 : 3)
            .writeList(
                replacements,
                (each, output) ->
                    output.writeDigest(each.source().digest()).writeDigest(each.draft().digest()));
        if (!droppedDrafts.isEmpty()) {
          encoder.writeList(
              droppedDrafts,
              (each, output) ->
                  output.writeDigest(each.source().digest()).writeVarint(each.baseSequence()));
        }
      }
    }
  }

  static DraftUpdate readFrom(Decoder decoder) {
    return switch (decoder.readByte()) {
      case 1 -> new Abandon(decoder.readChangesetId());
      case 2 -> new Publish(readReplacements(decoder));
      case 3 ->
          new Publish(
              readReplacements(decoder),
              decoder.readList(
                  input -> new DroppedDraft(input.readChangesetId(), input.readVarint())));
      default -> throw new CorruptDataException("a draft update has an unknown type");
    };
  }

  private static List<Replacement> readReplacements(Decoder decoder) {
    return decoder.readList(
        input -> new Replacement(input.readChangesetId(), input.readChangesetId()));
  }
}
