package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link Encoder} writes. Malformed or non-canonical input throws {@link
 * CorruptDataException}, and no allocation exceeds a multiple of the input's size. Not thread-safe.
 */
public final class Decoder {
  private static final int MAX_INITIAL_LIST_CAPACITY = 1024;

  private final byte[] bytes;
  private final @Nullable LongConsumer memoryMeter;
  private int position;
  private int limit;

  public Decoder(byte[] bytes) {
    this(bytes, null);
  }

  private Decoder(byte[] bytes, @Nullable LongConsumer memoryMeter) {
    this.bytes = bytes;
    this.limit = bytes.length;
    this.memoryMeter = memoryMeter;
  }

  /**
   * Decodes all of {@code bytes}; trailing bytes and values that fail validation are corrupt data.
   */
  public static <T> T decodeAll(byte[] bytes, Function<Decoder, T> reader) {
    return decodeAll(bytes, null, reader);
  }

  /**
   * Also passes the heap size of each decoded value to {@code memoryMeter}, which may throw {@link
   * MemoryLimitException}.
   */
  public static <T> T decodeAll(
      byte[] bytes, @Nullable LongConsumer memoryMeter, Function<Decoder, T> reader) {
    Decoder decoder = new Decoder(bytes, memoryMeter);
    try {
      T value = reader.apply(decoder);
      check(!decoder.hasRemaining(), "the encoding has trailing bytes");
      return value;
    } catch (CorruptDataException | MemoryLimitException e) {
      throw e;
    } catch (PitonException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException e) {
      throw new CorruptDataException(
          "invalid value before offset=" + decoder.position + ": " + e.getMessage(), e);
    }
  }

  /** Throws {@link CorruptDataException} with {@code message} unless {@code condition} holds. */
  public static void check(boolean condition, String message) {
    if (!condition) {
      throw new CorruptDataException(message);
    }
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  int getPosition() {
    return position;
  }

  /** Skips what {@link #readBytes} or {@link #readString} would read. */
  void skipBytes() {
    var _ = consumeBytes(readInt());
  }

  public int readByte() {
    return bytes[consumeBytes(1)] & 0xff;
  }

  /** Reads a format byte that must equal {@code expected}. */
  public void readVersion(String format, int expected) {
    int version = readByte();
    if (version != expected) {
      throw new CorruptDataException(
          format + " version=" + version + " is not the supported version " + expected);
    }
  }

  public boolean readBoolean() {
    int value = readByte();
    check(value <= 1, "a boolean is neither 0 nor 1");
    return value == 1;
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        check(next != 0 || shift == 0, "a varint is not minimal");
        return value;
      }
    }
    throw new CorruptDataException("a varint exceeds 63 bits");
  }

  public int readInt() {
    long value = readVarint();
    check(value <= Integer.MAX_VALUE, "a varint exceeds 31 bits");
    return (int) value;
  }

  public long readSignedVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  public Digest readDigest() {
    meterBytes(HeapSizes.ID_BYTES);
    return Digest.fromBytes(bytes, consumeBytes(Digest.SIZE_BYTES));
  }

  public ObjectId readObjectId() {
    meterBytes(HeapSizes.ID_BYTES);
    return ObjectId.fromKey(bytes, consumeBytes(ObjectId.KEY_BYTES));
  }

  public ChangesetId readChangesetId() {
    return new ChangesetId(readDigest());
  }

  public byte[] readBytes() {
    int offset = consumeBytes(readInt());
    meterBytes((long) HeapSizes.ARRAY_OVERHEAD_BYTES + position - offset);
    return Arrays.copyOfRange(bytes, offset, position);
  }

  public String readString() {
    int offset = consumeBytes(readInt());
    if (memoryMeter != null && position - offset > Limits.MAX_MESSAGE_BYTES) {
      // The temporary arrays of the conversion.
      meterBytes(4L * (position - offset));
    }
    String text = new String(bytes, offset, position - offset, UTF_8);
    if (memoryMeter != null) {
      meterBytes(HeapSizes.estimateTextBytes(text));
    }
    // Malformed input decodes to U+FFFD, so only such strings need the round trip.
    if (text.indexOf(0xfffd) >= 0) {
      byte[] encoded = text.getBytes(UTF_8);
      check(
          Arrays.equals(encoded, 0, encoded.length, bytes, offset, position),
          "a string is not UTF-8");
    }
    return text;
  }

  public RepositoryPath readPath() {
    return RepositoryPath.of(readString());
  }

  public OffsetDateTime readTime() {
    Instant instant = Instant.ofEpochMilli(readSignedVarint());
    return instant.atOffset(
        ZoneOffset.ofTotalSeconds(Math.multiplyExact(Math.toIntExact(readSignedVarint()), 60)));
  }

  public <T> @Nullable T readOptional(Function<Decoder, T> reader) {
    return readBoolean() ? reader.apply(this) : null;
  }

  public <T> List<T> readList(Function<Decoder, T> reader) {
    return readList("element count", Integer.MAX_VALUE, reader);
  }

  /** Throws TOO_LARGE before it reads an element, if there are more than {@code maxCount}. */
  public <T> List<T> readList(String parameter, int maxCount, Function<Decoder, T> reader) {
    int count = readInt();
    check(count <= limit - position, "a list's element count exceeds the remaining bytes");
    Limits.checkLimit(parameter, count, maxCount);
    List<T> values = new ArrayList<>(Math.min(count, MAX_INITIAL_LIST_CAPACITY));
    for (int index = 0; index < count; index++) {
      meterBytes(HeapSizes.ELEMENT_BYTES);
      values.add(reader.apply(this));
    }
    return values;
  }

  /**
   * Reads a value that can gain fields at its end. Fields that {@code reader} does not read are
   * skipped, and within it {@link #hasRemaining} tells whether the writer knew the next one.
   */
  public <T> T readMessage(Function<Decoder, T> reader) {
    int start = consumeBytes(readInt());
    int outerLimit = limit;
    limit = position;
    position = start;
    T value = reader.apply(this);
    position = limit;
    limit = outerLimit;
    return value;
  }

  private void meterBytes(long sizeBytes) {
    if (memoryMeter != null) {
      memoryMeter.accept(sizeBytes);
    }
  }

  private int consumeBytes(int byteCount) {
    check(byteCount <= limit - position, "the encoding is truncated");
    position += byteCount;
    return position - byteCount;
  }
}
