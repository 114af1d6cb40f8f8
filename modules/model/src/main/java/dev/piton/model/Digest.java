package dev.piton.model;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A SHA-256 value, as four big-endian words. */
public record Digest(long word0, long word1, long word2, long word3) {
  public static final int SIZE_BYTES = 32;
  private static final MessageDigest PROTOTYPE = createPrototype();

  public static Digest compute(byte[] content) {
    return fromBytes(createHasher().digest(content), 0);
  }

  /** Returns a new SHA-256 instance, for content that arrives in parts. */
  public static MessageDigest createHasher() {
    try {
      return (MessageDigest) PROTOTYPE.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the SHA-256 provider does not support clone", e);
    }
  }

  private static MessageDigest createPrototype() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the runtime has no SHA-256", e);
    }
  }

  public static Digest fromBytes(byte[] bytes, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, SIZE_BYTES);
    return new Digest(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  /** Parses 64 lowercase hex digits; throws INVALID_REQUEST otherwise. */
  public static Digest parse(String hex) {
    if (hex.length() != 2 * SIZE_BYTES || !isLowercaseHex(hex)) {
      throw PitonException.invalidRequest(
          "id=" + PitonException.quoteValue(hex) + " is not 64 lowercase hex digits");
    }
    return fromBytes(HexFormat.of().parseHex(hex), 0);
  }

  static boolean isLowercaseHex(String text) {
    for (int index = 0; index < text.length(); index++) {
      char digit = text.charAt(index);
      if ((digit < '0' || digit > '9') && (digit < 'a' || digit > 'f')) {
        return false;
      }
    }
    return true;
  }

  public void writeTo(byte[] bytes, int offset) {
    ByteBuffer.wrap(bytes, offset, SIZE_BYTES)
        .putLong(word0)
        .putLong(word1)
        .putLong(word2)
        .putLong(word3);
  }

  public byte[] toBytes() {
    byte[] bytes = new byte[SIZE_BYTES];
    writeTo(bytes, 0);
    return bytes;
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes());
  }
}
