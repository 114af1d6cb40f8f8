package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.ChangesetId;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The keys of {@link Column#DRAFTS}. A draft's number is its position in the order of listing. */
final class DraftKeys {
  static final byte[] HEAD = {'h'};
  static final byte[] EVENT_PREFIX = {'e'};
  static final byte[] STATE_BLOCK_PREFIX = {'s'};

  /** The posting list of the drafts whose paths are too many to have a posting each. */
  static final byte[] LARGE_DRAFTS = encodeTerm('l', new byte[0]);

  /** The number of drafts whose states share a record. */
  static final int STATE_BLOCK_SIZE = 512;

  private DraftKeys() {}

  static byte[] encodeId(ChangesetId id) {
    return new Encoder(40).writeByte('i').writeDigest(id.digest()).toByteArray();
  }

  static byte[] encodeDraftKey(String key) {
    return new Encoder(72).writeByte('k').writeBytes(key.getBytes(UTF_8)).toByteArray();
  }

  static byte[] encodeRecord(long number) {
    return appendNumber(new byte[] {'r'}, number);
  }

  static byte[] encodeStateBlock(long blockIndex) {
    return appendNumber(STATE_BLOCK_PREFIX, blockIndex);
  }

  static byte[] encodeEvent(long eventId) {
    return appendNumber(EVENT_PREFIX, eventId);
  }

  static byte[] encodeSubjectTerm(String subject) {
    return encodeTerm('s', subject.getBytes(UTF_8));
  }

  static byte[] encodeChangeTerm(ChangesetId change) {
    return encodeTerm('c', change.digest().toBytes());
  }

  static byte[] encodePathTerm(RepositoryPath path) {
    return encodeTerm('p', path.toBytes());
  }

  /** The postings of one term are adjacent, newest first. */
  static byte[] encodePosting(byte[] term, long number) {
    return appendNumber(term, ~number);
  }

  static boolean isPosting(byte[] key, byte[] term) {
    return key.length == term.length + Long.BYTES
        && Arrays.equals(key, 0, term.length, term, 0, term.length);
  }

  /** Returns the number that ends {@code key}. */
  static long decodeNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  /** The length keeps one term from being a prefix of another. */
  private static byte[] encodeTerm(char kind, byte[] value) {
    return new Encoder(value.length + 8)
        .writeByte('p')
        .writeByte(kind)
        .writeBytes(value)
        .toByteArray();
  }

  private static byte[] appendNumber(byte[] prefix, long number) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(number).array();
  }
}
