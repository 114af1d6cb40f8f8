package dev.piton.model;

import org.jspecify.annotations.Nullable;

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
  public boolean equals(@Nullable Object other) {
    return other instanceof ChangesetId id && digest.equals(id.digest);
  }

  @Override
  public int hashCode() {
    return digest.hashCode();
  }

  @Override
  public String toString() {
    return digest.toString();
  }
}
