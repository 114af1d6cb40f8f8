package dev.piton.model;

/** The id of one page of a {@link FileList}. */
public record FileListId(Digest digest) implements ObjectId {
  /** Parses 64 lowercase hex digits; throws INVALID_REQUEST otherwise. */
  public static FileListId parse(String hex) {
    return new FileListId(Digest.parse(hex));
  }

  @Override
  public ObjectKind kind() {
    return ObjectKind.FILE_LIST;
  }

  @Override
  public String toString() {
    return digest.toString();
  }
}
