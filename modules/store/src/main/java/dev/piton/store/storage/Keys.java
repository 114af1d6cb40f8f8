package dev.piton.store.storage;

import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.GitCommitId;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/** The key of every record except objects, whose key is {@link ObjectId#toKey}. */
final class Keys {
  static final byte[] VERSION = {'v'};
  static final byte[] APPLIED_INDEX = {'a'};
  static final byte[] TIP = {'t'};
  static final byte[] COLLECTION_COUNT = {'g'};
  static final byte[] HAS_DRAFT_UPDATES = {'p'};
  static final byte[] HAS_CHANGE_RULES = {'r'};
  static final byte[] HISTORY_ID = {'h'};
  static final byte[] RESTORED_INDEX = {'i'};
  static final byte[] RESTORED_SEQUENCE = {'N'};
  static final byte[] RESTORED_HISTORY_ID = {'3', 'h'};
  static final byte[] CLUSTER_VERSION = {'V'};
  static final byte[] POLICY = {'A'};
  static final byte[] RESUMPTION = {'3', 'r'};
  static final byte[] LOOSE_COPY_PREFIX = {'3', 'c'};
  static final byte[] DRAFT_PREFIX = {'d'};
  static final byte[] CHANGE_PREFIX = {'C'};
  static final byte[] BACKLOG_PREFIX = {'b'};
  static final byte[] SEQUENCE_PREFIX = {'s'};
  static final byte[] UPLOAD_PREFIX = {'u'};
  static final byte[] IDEMPOTENCY_PREFIX = {'k'};
  static final byte[] FILE_TOUCH_PREFIX = {'f'};
  static final byte[] CHUNK_LINK_PREFIX = {'m'};
  static final byte[] MERGE_LINK_PREFIX = {'5'};
  static final byte[] GIT_COMMIT_PREFIX = {'c'};
  private static final byte[] LONG_PATH_PREFIX = {'/'};

  /** Shorter than every object key. */
  static final byte[] REFERENCE_CURSOR = {'c'};

  /** Shorter than every key of {@link #encodePathAtSequence}. */
  static final byte[] BLAME_CURSOR = {'c'};

  private static final int MAX_PLAIN_PATH_BYTES = 255;

  private Keys() {}

  /** Returns the least key that is greater than {@code key}. */
  static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  static byte[] encodeSequence(long sequence) {
    return encodeNumber(SEQUENCE_PREFIX, sequence);
  }

  static byte[] encodeDraft(long logIndex) {
    return encodeNumber(DRAFT_PREFIX, logIndex);
  }

  static byte[] encodeChange(ChangesetId change) {
    return addPrefix(CHANGE_PREFIX, change.digest().toBytes());
  }

  static byte[] encodeBacklogItem(long sequence) {
    return encodeNumber(BACKLOG_PREFIX, sequence);
  }

  /** Returns the number in the key of a sequence, a draft or a backlog item. */
  static long decodeNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  static byte[] encodeChunkPrefix(ObjectId chunk) {
    return addPrefix(CHUNK_LINK_PREFIX, chunk.toKey());
  }

  static byte[] encodeChunkLink(ObjectId chunk, ObjectId manifest) {
    return new Encoder().writeRaw(encodeChunkPrefix(chunk)).writeObjectId(manifest).toByteArray();
  }

  /** The key of a link continues with the digest of the merged blob. */
  static byte[] encodeMergeLinkPrefix(BlobId source) {
    return addPrefix(MERGE_LINK_PREFIX, source.digest().toBytes());
  }

  static byte[] encodeIdempotencyKey(Digest key) {
    return addPrefix(IDEMPOTENCY_PREFIX, key.toBytes());
  }

  static byte[] encodeGitCommit(GitCommitId commit) {
    return addPrefix(GIT_COMMIT_PREFIX, HexFormat.of().parseHex(commit.hex()));
  }

  static byte[] encodeLooseCopy(ObjectId id) {
    return new Encoder().writeRaw(LOOSE_COPY_PREFIX).writeObjectId(id).toByteArray();
  }

  static byte[] encodeUpload(ObjectId id) {
    return addPrefix(UPLOAD_PREFIX, id.toKey());
  }

  static byte[] encodeFileTouch(RepositoryPath path) {
    return addPrefix(FILE_TOUCH_PREFIX, encodePath(path));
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
        : addPrefix(LONG_PATH_PREFIX, Digest.compute(bytes).toBytes());
  }

  static byte[] encodeNumber(byte[] prefix, long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(number).array();
  }

  private static byte[] addPrefix(byte[] prefix, byte[] suffix) {
    return ByteBuffer.allocate(1 + suffix.length).put(prefix).put(suffix).array();
  }
}
