package dev.piton.model;

import org.jspecify.annotations.Nullable;

/** The id of a {@link Tree}. */
public record TreeId(Digest digest) implements ObjectId {
  /** Parses 64 lowercase hex digits; throws INVALID_REQUEST otherwise. */
  public static TreeId parse(String hex) {
    return new TreeId(Digest.parse(hex));
  }

  @Override
  public ObjectKind kind() {
    return ObjectKind.TREE;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TreeId id && digest.equals(id.digest);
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
