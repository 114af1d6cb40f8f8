package dev.piton.api.git;

import static dev.piton.api.ServiceCall.Kind.LONG_POLL;
import static dev.piton.api.ServiceCall.Kind.LOOKUP;
import static dev.piton.api.ServiceCall.Kind.WRITE;

import dev.piton.api.GitIndex;
import dev.piton.api.ServiceMethod;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import java.util.List;
import java.util.Optional;

/**
 * The methods with which an import keeps original Git objects: its commits, and the trees and blobs
 * that no changeset maps to. None of them is cached, and only {@link #SET_ANCHOR} seals the ids.
 *
 * <p>Invariant: whatever an archived object refers to is derived or was archived no later, except
 * the parents of a shallow commit.
 */
public final class GitArchive {
  /** An object whose content was uploaded as a blob. The last two fields are a commit's. */
  public record Entry(
      GitId id, GitType type, BlobRef content, long mainSequence, boolean isShallow) {
    public void writeTo(Encoder encoder) {
      id.writeTo(encoder);
      content.writeTo(encoder.writeByte(type.getCode()));
      encoder.writeVarint(mainSequence).writeBoolean(isShallow);
    }

    public static Entry readFrom(Decoder decoder) {
      return new Entry(
          GitId.readFrom(decoder),
          GitType.fromCode(decoder.readByte()),
          BlobRef.readFrom(decoder),
          decoder.readVarint(),
          decoder.readBoolean());
    }
  }

  /**
   * Gives changesets the ids that a mirror has for them. Later ones are derived from the last.
   *
   * @param ids 20 bytes for each sequence from {@code firstSequence}; zero for one without a commit
   */
  public record Anchor(long firstSequence, BlobRef ids) {
    public Anchor {
      Decoder.check(
          firstSequence > 0 && ids.sizeBytes() > 0 && ids.sizeBytes() % GitId.SIZE_BYTES == 0,
          "an anchor needs whole ids, from sequence 1 or later");
    }

    public long getLastSequence() {
      return firstSequence + ids.sizeBytes() / GitId.SIZE_BYTES - 1;
    }

    public void writeTo(Encoder encoder) {
      ids.writeTo(encoder.writeVarint(firstSequence));
    }

    public static Anchor readFrom(Decoder decoder) {
      return new Anchor(decoder.readVarint(), BlobRef.readFrom(decoder));
    }
  }

  /** Selects those of {@code ids} that are neither archived nor derived through a sequence. */
  public record Query(long throughSequence, List<GitId> ids) {}

  /** A larger commit cannot be archived. */
  public static final int MAX_COMMIT_BYTES = 8 << 20;

  private static final Codec<List<GitId>> IDS =
      new Codec<>(
          (ids, encoder) -> encoder.writeList(ids, (id, output) -> id.writeTo(output)),
          decoder -> decoder.readList("id count", GitIndex.MAX_BATCH_COUNT, GitId::readFrom));

  public static final Codec<List<Entry>> ENTRIES =
      new Codec<>(
          (entries, encoder) -> encoder.writeList(entries, Entry::writeTo),
          decoder -> decoder.readList("object count", GitIndex.MAX_BATCH_COUNT, Entry::readFrom));

  /** Returns nothing if the derivation still lags. A commit counts only if it is archived. */
  public static final ServiceMethod<Query, Optional<List<GitId>>> LIST_MISSING =
      new ServiceMethod<>(
          "git.list-missing",
          LONG_POLL,
          new Codec<>(
              (query, encoder) ->
                  IDS.writer().accept(query.ids(), encoder.writeVarint(query.throughSequence())),
              decoder -> new Query(decoder.readVarint(), IDS.reader().apply(decoder))),
          new Codec<>(
              (ids, encoder) -> encoder.writeOptional(ids.orElse(null), IDS.writer()),
              decoder -> Optional.ofNullable(decoder.readOptional(IDS.reader()))));

  /** Returns the id of a landed changeset's tree, which no anchor changes. */
  public static final ServiceMethod<ChangesetId, GitId> READ_TREE_ID =
      new ServiceMethod<>(
          "git.read-tree-id",
          LOOKUP,
          new Codec<>((id, encoder) -> encoder.writeDigest(id.digest()), Decoder::readChangesetId),
          new Codec<>((id, encoder) -> id.writeTo(encoder), GitId::readFrom));

  /**
   * Returns a changeset's commit id, if the ids are sealed and that commit has exactly the
   * changeset's files.
   */
  public static final ServiceMethod<ChangesetId, Optional<GitId>> FIND_EXACT_COMMIT =
      new ServiceMethod<>(
          "git.find-exact-commit",
          LOOKUP,
          new Codec<>((id, encoder) -> encoder.writeDigest(id.digest()), Decoder::readChangesetId),
          new Codec<>(
              (id, encoder) -> encoder.writeOptional(id.orElse(null), GitId::writeTo),
              decoder -> Optional.ofNullable(decoder.readOptional(GitId::readFrom))));

  /** Needs the admin scope. An id that is archived already keeps its entry. */
  public static final ServiceMethod<List<Entry>, Boolean> ADD_OBJECTS =
      new ServiceMethod<>("git.add-objects", WRITE, ENTRIES, Codec.NONE);

  /** Needs the admin scope. It has no effect once the ids are sealed. */
  public static final ServiceMethod<Anchor, Boolean> SET_ANCHOR =
      new ServiceMethod<>(
          "git.set-anchor", WRITE, new Codec<>(Anchor::writeTo, Anchor::readFrom), Codec.NONE);

  private GitArchive() {}
}
