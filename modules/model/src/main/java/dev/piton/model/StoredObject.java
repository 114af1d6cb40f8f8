package dev.piton.model;

import java.nio.ByteBuffer;

/**
 * An object in the form in which it rests and travels: a codec byte, the uncompressed size in three
 * bytes, and the payload. {@link #decode} verifies the content. Immutable: the array is shared and
 * never modified.
 */
public record StoredObject(ObjectId id, byte[] encoded) {
  private static final int HEADER_BYTES = 4;
  public static final int MAX_ENCODED_BYTES = HEADER_BYTES + Limits.MAX_OBJECT_BYTES;
  private static final byte CODEC_NONE = 0;
  private static final byte CODEC_ZSTD = 1;
  private static final int MIN_COMPRESSIBLE_BYTES = 64;

  public StoredObject {
    Decoder.check(
        encoded.length >= HEADER_BYTES && encoded.length <= MAX_ENCODED_BYTES,
        "an object's encoded length is out of range");
    Decoder.check(
        readSize(encoded, 0) <= Limits.MAX_OBJECT_BYTES, "an object's stated size exceeds 1 MiB");
  }

  /**
   * Hashes and encodes {@code content}. Kinds that consist mostly of digests are not compressed.
   */
  public static StoredObject create(ObjectKind kind, byte[] content) {
    Limits.checkLimit("object size_bytes", content.length, Limits.MAX_OBJECT_BYTES);
    boolean isCompressible =
        (kind == ObjectKind.BLOB || kind == ObjectKind.FILE_LIST)
            && content.length >= MIN_COMPRESSIBLE_BYTES;
    byte[] compressed = isCompressible ? Compression.compress(content) : content;
    boolean isCompressed = compressed.length < content.length;
    byte[] payload = isCompressed ? compressed : content;
    byte[] encoded = new byte[HEADER_BYTES + payload.length];
    ByteBuffer.wrap(encoded)
        .putInt((isCompressed ? CODEC_ZSTD : CODEC_NONE) << 24 | content.length)
        .put(payload);
    return new StoredObject(kind.createId(Digest.compute(content)), encoded);
  }

  /** Returns the stated uncompressed size, which {@link #decode} verifies. */
  public int getSizeBytes() {
    return readSize(encoded, 0);
  }

  /**
   * Returns the uncompressed bytes; throws {@link CorruptDataException} unless they match the id.
   */
  public byte[] decode() {
    byte[] content = new byte[getSizeBytes()];
    decode(content, 0);
    return content;
  }

  /** As {@link #decode()}, into {@link #getSizeBytes} of {@code output}. */
  public void decode(byte[] output, int offset) {
    decodeVerified(output, offset);
    checkDigest(output, offset);
  }

  /** As {@link #decode()}, without a copy of content that is not compressed. */
  public void verifyContent() {
    if (encoded[0] == CODEC_NONE && encoded.length - HEADER_BYTES == getSizeBytes()) {
      checkDigest(encoded, HEADER_BYTES);
    } else {
      decode();
    }
  }

  private void checkDigest(byte[] content, int offset) {
    if (!Digest.compute(content, offset, getSizeBytes()).equals(id.digest())) {
      throw new CorruptDataException("the content of " + id.describe() + " does not match its id");
    }
  }

  /** As {@link #decode()} without its check, for an instance on which that has succeeded. */
  public byte[] decodeVerified() {
    byte[] content = new byte[getSizeBytes()];
    decodeVerified(content, 0);
    return content;
  }

  public void decodeVerified(byte[] output, int offset) {
    decodeInto(encoded, 0, encoded.length, output, offset);
  }

  public void writeTo(Encoder encoder) {
    encoder.writeObjectId(id).writeBytes(encoded);
  }

  public static StoredObject readFrom(Decoder decoder) {
    return new StoredObject(decoder.readObjectId(), decoder.readBytes());
  }

  static int readSize(byte[] bytes, int offset) {
    return (bytes[offset + 1] & 0xff) << 16
        | (bytes[offset + 2] & 0xff) << 8
        | (bytes[offset + 3] & 0xff);
  }

  /**
   * As {@link #decodeVerified()}, from a range of {@code bytes} to {@code contentOffset}. Returns
   * whether it was compressed.
   */
  static boolean decodeInto(byte[] bytes, int offset, int end, byte[] content, int contentOffset) {
    int start = offset + HEADER_BYTES;
    int sizeBytes = readSize(bytes, offset);
    if (bytes[offset] == CODEC_ZSTD) {
      Compression.decompress(bytes, start, end - start, content, contentOffset, sizeBytes);
      return true;
    }
    Decoder.check(
        bytes[offset] == CODEC_NONE && end - start == sizeBytes,
        "an object has an unknown codec or a wrong size");
    System.arraycopy(bytes, start, content, contentOffset, sizeBytes);
    return false;
  }
}
