package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the primitives of every binary format; {@link Decoder} reads them. Not thread-safe. */
public final class Encoder {
  private static final int MAX_SINGLE_PASS_BYTES = 8 << 20;

  private byte[] buffer;
  private int sizeBytes;
  private long maxRetainedBytes = Long.MAX_VALUE;
  private int discardedBytes;

  public Encoder() {
    this(256);
  }

  public Encoder(int capacityBytes) {
    buffer = new byte[capacityBytes];
  }

  /**
   * Returns what {@code writer} writes. It runs twice for a large result, first to measure it,
   * because a growing buffer and its copy would take three times the size.
   */
  public static byte[] encodeAll(Consumer<Encoder> writer) {
    Encoder encoder = new Encoder();
    encoder.maxRetainedBytes = MAX_SINGLE_PASS_BYTES;
    writer.accept(encoder);
    if (encoder.discardedBytes == 0) {
      return encoder.toByteArray();
    }
    encoder.buffer = new byte[0];
    Encoder exact = new Encoder(Math.addExact(encoder.discardedBytes, encoder.sizeBytes));
    writer.accept(exact);
    return exact.buffer;
  }

  public Encoder writeByte(int value) {
    int offset = reserveBytes(1);
    buffer[offset] = (byte) value;
    return this;
  }

  public Encoder writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes a non-negative value as minimal unsigned LEB128. */
  public Encoder writeVarint(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("varint value=" + value + " is negative");
    }
    long remainder = value;
    for (; remainder >= 0x80; remainder >>>= 7) {
      writeByte((int) remainder | 0x80);
    }
    return writeByte((int) remainder);
  }

  /** Writes a value of magnitude below 2^62 in zigzag form. */
  public Encoder writeSignedVarint(long value) {
    return writeVarint((value << 1) ^ (value >> 63));
  }

  public Encoder writeDigest(Digest digest) {
    int offset = reserveBytes(Digest.SIZE_BYTES);
    digest.writeTo(buffer, offset);
    return this;
  }

  public Encoder writeObjectId(ObjectId id) {
    return writeByte(id.kind().getCode()).writeDigest(id.digest());
  }

  /** Writes {@code bytes} with no length prefix. */
  public Encoder writeRaw(byte[] bytes) {
    int offset = reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, buffer, offset, bytes.length);
    return this;
  }

  public Encoder writeBytes(byte[] bytes) {
    return writeVarint(bytes.length).writeRaw(bytes);
  }

  public Encoder writeString(String text) {
    return writeBytes(text.getBytes(UTF_8));
  }

  public Encoder writePath(RepositoryPath path) {
    return writeString(path.toString());
  }

  /** Writes milliseconds since the epoch and the offset in whole minutes. */
  public Encoder writeTime(OffsetDateTime time) {
    return writeSignedVarint(time.toInstant().toEpochMilli())
        .writeSignedVarint(time.getOffset().getTotalSeconds() / 60);
  }

  /** Writes a presence byte, then the value if it is not null. */
  public <T> Encoder writeOptional(@Nullable T value, BiConsumer<T, Encoder> writer) {
    writeBoolean(value != null);
    if (value != null) {
      writer.accept(value, this);
    }
    return this;
  }

  /** Writes the element count, then each element. */
  public <T> Encoder writeList(Collection<T> values, BiConsumer<T, Encoder> writer) {
    writeVarint(values.size());
    for (T value : values) {
      writer.accept(value, this);
    }
    return this;
  }

  /** Writes the length of {@code value}'s fields, then those fields. */
  public <T> Encoder writeMessage(T value, BiConsumer<T, Encoder> writer) {
    return writeBytes(encodeAll(fields -> writer.accept(value, fields)));
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, sizeBytes);
  }

  private int reserveBytes(int byteCount) {
    if (byteCount > maxRetainedBytes - sizeBytes) {
      discardedBytes = Math.addExact(discardedBytes, sizeBytes);
      sizeBytes = 0;
    }
    int offset = sizeBytes;
    sizeBytes = Math.addExact(offset, byteCount);
    if (sizeBytes > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(sizeBytes, 2 * buffer.length));
    }
    return offset;
  }
}
