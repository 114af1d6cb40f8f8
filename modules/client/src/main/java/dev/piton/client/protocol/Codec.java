package dev.piton.client.protocol;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The binary form of a request or a response. */
public record Codec<T>(BiConsumer<T, Encoder> writer, Function<Decoder, T> reader) {
  private static final int VERSION = 1;

  /** For a request or a response with no content. */
  public static final Codec<Boolean> NONE = new Codec<>((_, _) -> {}, _ -> true);

  public Codec<List<T>> toListCodec() {
    return new Codec<>(
        (values, encoder) -> encoder.writeList(values, writer),
        decoder -> decoder.readList(reader));
  }

  public byte[] encode(T value) {
    Encoder encoder = new Encoder().writeByte(VERSION);
    writer.accept(value, encoder);
    return encoder.toByteArray();
  }

  public T decode(byte[] bytes) {
    return Decoder.decodeAll(
        bytes,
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
    try {
      return decode(bytes);
    } catch (CorruptDataException e) {
      throw e.getCause() instanceof PitonException cause
          ? cause
          : new PitonException(
              ErrorCode.INVALID_REQUEST, "malformed request body: " + e.getMessage(), e);
    }
  }
}
