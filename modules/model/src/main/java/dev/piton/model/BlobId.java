package dev.piton.model;

import org.jspecify.annotations.Nullable;

/** The SHA-256 of a file's content, or of one chunk of a large file. */
public record BlobId(Digest digest) implements ObjectId {
  /** Parses 64 lowercase hex digits; throws INVALID_REQUEST otherwise. */
  public static BlobId parse(String hex) {
    return new BlobId(Digest.parse(hex));
  }

  @Override
  public ObjectKind kind() {
    return ObjectKind.BLOB;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BlobId id && digest.equals(id.digest);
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
