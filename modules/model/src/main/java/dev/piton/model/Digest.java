package dev.piton.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A SHA-256 value, as four big-endian words. */
public record Digest(long word0, long word1, long word2, long word3) {
  public static final int SIZE_BYTES = 32;
  private static final MessageDigest PROTOTYPE = createPrototype();
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  public static Digest compute(byte[] content) {
    return compute(content, 0, content.length);
  }

  public static Digest compute(byte[] bytes, int offset, int length) {
    MessageDigest hasher = createHasher();
    hasher.update(bytes, offset, length);
    return fromBytes(hasher.digest(), 0);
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
    return new Digest(
        (long) WORDS.get(bytes, offset),
        (long) WORDS.get(bytes, offset + 8),
        (long) WORDS.get(bytes, offset + 16),
        (long) WORDS.get(bytes, offset + 24));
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
    WORDS.set(bytes, offset, word0);
    WORDS.set(bytes, offset + 8, word1);
    WORDS.set(bytes, offset + 16, word2);
    WORDS.set(bytes, offset + 24, word3);
  }

  public byte[] toBytes() {
    byte[] bytes = new byte[SIZE_BYTES];
    writeTo(bytes, 0);
    return bytes;
  }

  /**
   * Written out here and in the ids, because a record's generated methods run through method
   * handles, which are slow until the optimizing compiler has inlined them.
   */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Digest digest
        && word0 == digest.word0
        && word1 == digest.word1
        && word2 == digest.word2
        && word3 == digest.word3;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(word0 ^ word1 ^ word2 ^ word3);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes());
  }
}
