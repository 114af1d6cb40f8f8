package dev.piton.store.storage;

import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The key of every record except objects, whose key is {@link ObjectId#toKey}. */
final class Keys {
  static final byte[] VERSION = {'v'};
  static final byte[] APPLIED_INDEX = {'a'};
  static final byte[] TIP = {'t'};

  /** Shorter than every key of {@link #encodePathAtSequence}. */
  static final byte[] BLAME_CURSOR = {'c'};

  private static final int MAX_PLAIN_PATH_BYTES = 255;

  private Keys() {}

  static byte[] encodeSequence(long sequence) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) 's').putLong(sequence).array();
  }

  static byte[] encodeIdempotencyKey(Digest key) {
    return addPrefix('k', key.toBytes());
  }

  static byte[] encodeUpload(ObjectId id) {
    return addPrefix('u', id.toKey());
  }

  static byte[] encodeFileTouch(RepositoryPath path) {
    return addPrefix('f', encodePath(path));
  }

  /** The keys of one path are adjacent, newest first. */
  static byte[] encodePathAtSequence(RepositoryPath path, long sequence) {
    byte[] pathBytes = encodePath(path);
    return ByteBuffer.allocate(pathBytes.length + 1 + Long.BYTES)
        .put(pathBytes)
        .put((byte) 0)
        .putLong(~sequence)
        .array();
  }

  /** Returns the sequence of {@code key}, or -1 if its path is not that of {@code referenceKey}. */
  static long decodeSequence(byte[] key, byte[] referenceKey) {
    int offset = referenceKey.length - Long.BYTES;
    return key.length == referenceKey.length
            && Arrays.equals(key, 0, offset, referenceKey, 0, offset)
        ? ~ByteBuffer.wrap(key).getLong(offset)
        : -1;
  }

  /**
   * A long path is replaced by its digest, or the keys of a deep file's directories would grow with
   * the square of its depth. No path starts with a slash or contains NUL, so keys stay unambiguous.
   */
  private static byte[] encodePath(RepositoryPath path) {
    byte[] bytes = path.toBytes();
    return bytes.length <= MAX_PLAIN_PATH_BYTES
        ? bytes
        : addPrefix('/', Digest.compute(bytes).toBytes());
  }

  private static byte[] addPrefix(char prefix, byte[] suffix) {
    return ByteBuffer.allocate(1 + suffix.length).put((byte) prefix).put(suffix).array();
  }
}
