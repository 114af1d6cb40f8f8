package dev.piton.model;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * A commit that records only the files it touched. Its id authenticates a whole checkout through
 * {@code root}. Stores keep a changeset that has a sequence only once it is on main.
 *
 * @param parent null only for {@link #GENESIS}
 * @param sequence the position on main; null for a draft, and on a release branch
 */
public record Changeset(
    @Nullable ChangesetId parent,
    @Nullable Long sequence,
    TreeId root,
    Description description,
    FileList files) {
  /** The empty changeset at sequence 0 of every repository. */
  public static final Changeset GENESIS =
      new Changeset(
          null,
          0L,
          Tree.EMPTY_ID,
          Description.of("", "", Instant.EPOCH.atOffset(ZoneOffset.UTC), Text.empty()),
          FileList.EMPTY);

  public static final ChangesetId GENESIS_ID = (ChangesetId) GENESIS.toObject().id();
  private static final int VERSION = 1;

  public boolean isOnMain() {
    return sequence != null;
  }

  /** Returns whether it has landed off main, and so has a {@link BranchLink}. */
  public boolean isOnBranch() {
    return sequence == null && description.extensions().containsKey(BranchLink.POSITION_KEY);
  }

  public boolean isDraft() {
    return !isOnMain() && !isOnBranch();
  }

  /** Returns the branch on which it landed or for which it was drafted; null for an import. */
  public @Nullable String findBranch() {
    return isOnMain() ? null : description.extensions().get(BranchLink.BRANCH_KEY);
  }

  /** Returns the number of ancestors of a changeset that has landed, on main or on a branch. */
  public long getPosition() {
    return isOnBranch()
        ? Long.parseLong(requireNonNull(description.extensions().get(BranchLink.POSITION_KEY)))
        : getLandedSequence();
  }

  /** Returns the sequence of a changeset that is known to be on main. */
  public long getLandedSequence() {
    return requireNonNull(sequence, "only a changeset on main has a sequence");
  }

  public StoredObject toObject() {
    Encoder encoder = new Encoder(512).writeByte(VERSION);
    encoder.writeOptional(parent, (id, output) -> output.writeDigest(id.digest()));
    encoder
        .writeOptional(sequence, (value, output) -> output.writeVarint(value))
        .writeDigest(root.digest());
    description.writeTo(encoder);
    files.writeTo(encoder);
    return StoredObject.create(ObjectKind.CHANGESET, encoder.toByteArray());
  }

  /** Verifies {@code object} and returns its root, without parsing its description and files. */
  public static TreeId decodeRoot(StoredObject object) {
    Decoder decoder = new Decoder(object.decode());
    decoder.readVersion("changeset", VERSION);
    decoder.readOptional(Decoder::readChangesetId);
    decoder.readOptional(Decoder::readVarint);
    return new TreeId(decoder.readDigest());
  }

  public static Changeset decode(StoredObject object) {
    return Decoder.decodeAll(
        object.decode(),
        decoder -> {
          decoder.readVersion("changeset", VERSION);
          return new Changeset(
              decoder.readOptional(Decoder::readChangesetId),
              decoder.readOptional(Decoder::readVarint),
              new TreeId(decoder.readDigest()),
              Description.readFrom(decoder),
              FileList.readFrom(decoder));
        });
  }
}
