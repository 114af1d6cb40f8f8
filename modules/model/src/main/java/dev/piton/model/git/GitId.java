package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The SHA-1 id of a Git object, as big-endian words. */
public record GitId(long word0, long word1, int word2) {
  public static final int SIZE_BYTES = 20;
  public static final GitId ZERO = new GitId(0, 0, 0);

  public static GitId compute(GitType type, byte[] content) {
    return fromBytes(createHasher(type, content.length).digest(content), 0);
  }

  /** Returns a hasher that still needs the object's {@code sizeBytes} of content. */
  public static MessageDigest createHasher(GitType type, long sizeBytes) {
    MessageDigest hasher = createHasher();
    hasher.update((type.getName() + " " + sizeBytes + "\0").getBytes(US_ASCII));
    return hasher;
  }

  public static MessageDigest createHasher() {
    try {
      return MessageDigest.getInstance("SHA-1");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the runtime has no SHA-1", e);
    }
  }

  public static GitId fromBytes(byte[] bytes, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new GitId(
        buffer.getLong(offset), buffer.getLong(offset + 8), buffer.getInt(offset + 16));
  }

  /** Parses 40 hex digits; throws INVALID_REQUEST otherwise. */
  public static GitId parse(String hex) {
    if (hex.length() != 2 * SIZE_BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
      throw PitonException.invalidRequest(
          "id=" + PitonException.quoteValue(hex) + " is not a SHA-1 id of 40 hex digits");
    }
    return fromBytes(HexFormat.of().parseHex(hex), 0);
  }

  /** Returns null if {@code commit} is zero or not SHA-1, so that no Git tree can hold it. */
  public static @Nullable GitId findValid(GitCommitId commit) {
    GitId id = commit.hex().length() == 2 * SIZE_BYTES ? parse(commit.hex()) : ZERO;
    return id.equals(ZERO) ? null : id;
  }

  public void writeTo(ByteBuffer buffer) {
    buffer.putLong(word0).putLong(word1).putInt(word2);
  }

  public void writeTo(Encoder encoder) {
    encoder.writeBytes(toBytes());
  }

  public static GitId readFrom(Decoder decoder) {
    byte[] bytes = decoder.readBytes();
    Decoder.check(bytes.length == SIZE_BYTES, "a Git id does not have 20 bytes");
    return fromBytes(bytes, 0);
  }

  public byte[] toBytes() {
    ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES);
    writeTo(buffer);
    return buffer.array();
  }

  /** Written out for the reason given at {@link dev.piton.model.Digest#equals}. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GitId id && word0 == id.word0 && word1 == id.word1 && word2 == id.word2;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(word0 ^ word1) ^ word2;
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes());
  }
}
