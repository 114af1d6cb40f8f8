package dev.piton.model;

/** The id of a {@link Changeset}. */
public record ChangesetId(Digest digest) implements ObjectId {
  /** Parses 64 lowercase hex digits; throws INVALID_REQUEST otherwise. */
  public static ChangesetId parse(String hex) {
    return new ChangesetId(Digest.parse(hex));
  }

  @Override
  public ObjectKind kind() {
    return ObjectKind.CHANGESET;
  }

  @Override
  public String toString() {
    return digest.toString();
  }
}
