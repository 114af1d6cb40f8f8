package dev.piton.model;

/** The id of a {@link Manifest}. */
public record ManifestId(Digest digest) implements ObjectId {
  /** Parses 64 lowercase hex digits; throws INVALID_REQUEST otherwise. */
  public static ManifestId parse(String hex) {
    return new ManifestId(Digest.parse(hex));
  }

  @Override
  public ObjectKind kind() {
    return ObjectKind.MANIFEST;
  }

  @Override
  public String toString() {
    return digest.toString();
  }
}
