package dev.piton.model;

import java.util.Locale;

/** The key of an immutable object: its kind and the SHA-256 of its uncompressed bytes. */
public sealed interface ObjectId permits BlobId, TreeId, ChangesetId, ManifestId, FileListId {
  int KEY_BYTES = 1 + Digest.SIZE_BYTES;

  ObjectKind kind();

  Digest digest();

  /** Returns the kind's code followed by the digest. */
  default byte[] toKey() {
    byte[] key = new byte[KEY_BYTES];
    key[0] = (byte) kind().getCode();
    digest().writeTo(key, 1);
    return key;
  }

  static ObjectId fromKey(byte[] bytes, int offset) {
    return ObjectKind.fromCode(bytes[offset]).createId(Digest.fromBytes(bytes, offset + 1));
  }

  /** Returns the kind and the id, for messages. */
  default String describe() {
    return kind().name().toLowerCase(Locale.ROOT) + " " + digest();
  }
}
