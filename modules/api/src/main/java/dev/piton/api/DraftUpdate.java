package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A change to the draft index. It takes effect whole or not at all, and is safe to repeat. */
public sealed interface DraftUpdate {

  /**
   * Keeps a draft, and every stack that holds it, from landing. Only its subject or an admin may.
   * If that subject started the change, every draft of the change that has not landed is abandoned.
   */
  record Abandon(ChangesetId draft) implements DraftUpdate {}

  /**
   * Completes a rebase or a push: lists its {@link DraftService#stageDraft staged} drafts, lowest
   * first. It is a CONFLICT unless {@code expectations} hold.
   */
  record Publish(
      List<Replacement> replacements,
      List<DroppedDraft> droppedDrafts,
      List<Expectation> expectations)
      implements DraftUpdate {
    public Publish {
      Limits.checkLimit(
          "replacements count",
          (long) replacements.size() + droppedDrafts.size(),
          Limits.MAX_STACK_DRAFT_COUNT);
      replacements = List.copyOf(replacements);
      droppedDrafts = List.copyOf(droppedDrafts);
      Limits.checkLimit("expectations count", expectations.size(), Limits.MAX_STACK_DRAFT_COUNT);
      expectations = List.copyOf(expectations);
    }

    public Publish(List<Replacement> replacements, List<DroppedDraft> droppedDrafts) {
      this(replacements, droppedDrafts, List.of());
    }

    public Publish(List<Replacement> replacements) {
      this(replacements, List.of());
    }

    /** Replaces the open draft of {@code status} with {@code draft}, unless another has done so. */
    public static Publish ofReplacement(DraftStatus status, ChangesetId draft) {
      return new Publish(
          List.of(new Replacement(status.draft(), draft)),
          List.of(),
          List.of(new Expectation(status.draft(), status.openDraft())));
    }

    public Publish withExpectations(List<Expectation> newExpectations) {
      return new Publish(replacements, droppedDrafts, newExpectations);
    }

    /** Returns the drafts that the rebase replaces or drops. */
    public List<ChangesetId> listSources() {
      return Stream.concat(
              replacements.stream().filter(each -> !each.startsChange()).map(Replacement::source),
              droppedDrafts.stream().map(DroppedDraft::source))
          .distinct()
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
  record Replacement(ChangesetId source, ChangesetId draft) {
    /** Lists {@code draft} as the first of a change. That needs cluster version 7. */
    public static Replacement ofNewChange(ChangesetId draft) {
      return new Replacement(draft, draft);
    }

    public boolean startsChange() {
      return source.equals(draft);
    }
  }

  /**
   * The change of {@code source} has {@code openDraft}, or no open draft if that is null.
   *
   * @param revision unless null, the change also has this {@link ChangeRecord#revision}
   */
  record Expectation(ChangesetId source, @Nullable ChangesetId openDraft, @Nullable Long revision) {
    public Expectation(ChangesetId source, @Nullable ChangesetId openDraft) {
      this(source, openDraft, null);
    }
  }

  default void writeTo(Encoder encoder) {
    switch (this) {
      case Abandon(ChangesetId draft) -> encoder.writeByte(1).writeDigest(draft.digest());
      case Publish(
              List<Replacement> replacements,
              List<DroppedDraft> droppedDrafts,
              List<Expectation> expectations) -> {
        boolean hasRevisions = expectations.stream().anyMatch(each -> each.revision() != null);
        int type = hasRevisions ? 5 : !expectations.isEmpty() ? 4 : droppedDrafts.isEmpty() ? 2 : 3;
        encoder
            .writeByte(type)
            .writeList(
                replacements,
                (each, output) ->
                    output.writeDigest(each.source().digest()).writeDigest(each.draft().digest()));
        if (type >= 3) {
          encoder.writeList(
              droppedDrafts,
              (each, output) ->
                  output.writeDigest(each.source().digest()).writeVarint(each.baseSequence()));
        }
        if (type >= 4) {
          encoder.writeList(
              expectations,
              (each, output) -> {
                output
                    .writeDigest(each.source().digest())
                    .writeOptional(each.openDraft(), (id, field) -> field.writeDigest(id.digest()));
                if (hasRevisions) {
                  output.writeOptional(each.revision(), (value, field) -> field.writeVarint(value));
                }
              });
        }
      }
    }
  }

  static DraftUpdate readFrom(Decoder decoder) {
    int type = decoder.readByte();
    return switch (type) {
      case 1 -> new Abandon(decoder.readChangesetId());
      case 2 -> new Publish(readReplacements(decoder));
      case 3 -> new Publish(readReplacements(decoder), readDroppedDrafts(decoder));
      case 4, 5 ->
          new Publish(
              readReplacements(decoder),
              readDroppedDrafts(decoder),
              decoder.readList(
                  "expectations count",
                  Limits.MAX_STACK_DRAFT_COUNT,
                  input ->
                      new Expectation(
                          input.readChangesetId(),
                          input.readOptional(Decoder::readChangesetId),
                          type == 5 ? input.readOptional(Decoder::readVarint) : null)));
      default -> throw new CorruptDataException("a draft update has an unknown type");
    };
  }

  private static List<Replacement> readReplacements(Decoder decoder) {
    return decoder.readList(
        input -> new Replacement(input.readChangesetId(), input.readChangesetId()));
  }

  private static List<DroppedDraft> readDroppedDrafts(Decoder decoder) {
    return decoder.readList(input -> new DroppedDraft(input.readChangesetId(), input.readVarint()));
  }
}
