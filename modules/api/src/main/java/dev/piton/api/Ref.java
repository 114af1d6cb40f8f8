package dev.piton.api;

import static java.util.Objects.requireNonNullElse;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.git.GitTag;
import org.jspecify.annotations.Nullable;

/**
 * A tag, or the tip of a release branch. No name is ever deleted, a tag never moves, and a branch
 * moves only to a descendant.
 *
 * @param start the changeset at which the name was created
 * @param annotation the tag object under which Git clients get an annotated tag
 * @param version counts the creations and moves of all refs, through the last one of this
 */
public record Ref(
    RefName name,
    ChangesetId changeset,
    ChangesetId start,
    @Nullable GitTag annotation,
    long version) {
  public void writeTo(Encoder encoder) {
    name.writeTo(encoder);
    encoder
        .writeDigest(changeset.digest())
        .writeOptional(
            start.equals(changeset) ? null : start, (id, output) -> output.writeDigest(id.digest()))
        .writeOptional(annotation, GitTag::writeTo)
        .writeVarint(version);
  }

  public static Ref readFrom(Decoder decoder) {
    RefName name = RefName.readFrom(decoder);
    ChangesetId changeset = decoder.readChangesetId();
    return new Ref(
        name,
        changeset,
        requireNonNullElse(decoder.readOptional(Decoder::readChangesetId), changeset),
        decoder.readOptional(GitTag::readFrom),
        decoder.readVarint());
  }
}
