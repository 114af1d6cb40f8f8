package dev.piton.model;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The binary form of a request or a response. */
public record Codec<T>(BiConsumer<T, Encoder> writer, Function<Decoder, T> reader) {
  private static final int VERSION = 1;

  /** For a request or a response with no content. */
  public static final Codec<Boolean> NONE = new Codec<>((_, _) -> {}, _ -> true);

  public static final Codec<Long> VARINT =
      new Codec<>((value, encoder) -> encoder.writeVarint(value), Decoder::readVarint);

  public static final Codec<String> STRING =
      new Codec<>((text, encoder) -> encoder.writeString(text), Decoder::readString);
  public static final Codec<ChangesetId> CHANGESET_ID =
      new Codec<>((id, encoder) -> encoder.writeDigest(id.digest()), Decoder::readChangesetId);

  /** Returns the form that can gain fields; see {@link Decoder#readMessage}. */
  public Codec<T> toMessageCodec() {
    return new Codec<>(
        (value, encoder) -> encoder.writeMessage(value, writer),
        decoder -> decoder.readMessage(reader));
  }

  public Codec<List<T>> toListCodec() {
    return new Codec<>(
        (values, encoder) -> encoder.writeList(values, writer),
        decoder -> decoder.readList(reader));
  }

  public Codec<Optional<T>> toOptionalCodec() {
    return new Codec<>(
        (value, encoder) -> encoder.writeOptional(value.orElse(null), writer),
        decoder -> Optional.ofNullable(decoder.readOptional(reader)));
  }

  public byte[] encode(T value) {
    return Encoder.encodeAll(encoder -> writer.accept(value, encoder.writeByte(VERSION)));
  }

  public T decode(byte[] bytes) {
    return decode(bytes, null);
  }

  /** Also passes the heap size of each decoded value to {@code memoryMeter}. */
  public T decode(byte[] bytes, @Nullable LongConsumer memoryMeter) {
    return Decoder.decodeAll(
        bytes,
        memoryMeter,
        decoder -> {
          decoder.readVersion("protocol", VERSION);
          return reader.apply(decoder);
        });
  }

  /**
   * As {@link #decode}, for bytes from a client: a malformed body is INVALID_REQUEST, or TOO_LARGE
   * past a limit.
   */
  public T decodeRequest(byte[] bytes) {
    return decodeRequest(bytes, null);
  }

  /** Also passes the heap size of each decoded value to {@code memoryMeter}. */
  public T decodeRequest(byte[] bytes, @Nullable LongConsumer memoryMeter) {
    try {
      return decode(bytes, memoryMeter);
    } catch (CorruptDataException e) {
      throw e.getCause() instanceof PitonException cause
          ? cause
          : new PitonException(
              ErrorCode.INVALID_REQUEST, "malformed request body: " + e.getMessage(), e);
    }
  }
}
