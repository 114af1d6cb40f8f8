package dev.piton.model;

import java.util.List;

/** The kinds of immutable object. An object is keyed by its kind and its digest. */
public enum ObjectKind {
  BLOB(1),
  TREE(2),
  CHANGESET(3),
  MANIFEST(4),
  FILE_LIST(5);

  private static final List<ObjectKind> KINDS = List.of(values());
  private final int code;

  ObjectKind(int code) {
    this.code = code;
  }

  /** Returns the byte that stands for this kind on disk and on the wire. */
  public int getCode() {
    return code;
  }

  public static ObjectKind fromCode(int code) {
    if (code < 1 || code > KINDS.size()) {
      throw new CorruptDataException("object kind=" + code + " is unknown");
    }
    return KINDS.get(code - 1);
  }

  public ObjectId createId(Digest digest) {
    return switch (this) {
      case BLOB -> new BlobId(digest);
      case TREE -> new TreeId(digest);
      case CHANGESET -> new ChangesetId(digest);
      case MANIFEST -> new ManifestId(digest);
      case FILE_LIST -> new FileListId(digest);
    };
  }
}
