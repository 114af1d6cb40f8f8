package dev.piton.query;

import dev.piton.api.query.PageRequest;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.Base64;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the cursors of one kind of query. A cursor holds only ids and a position, so any node of
 * the same epoch continues it. Its checksum detects damage; forging one grants nothing.
 */
final class CursorCodec<T> {
  private static final int VERSION = 1;

  /** A position in the result at {@code changeset}. */
  record Cursor<T>(ChangesetId changeset, T position) {}

  private final String query;
  private final String epoch;
  private final BiConsumer<T, Encoder> writer;
  private final Function<Decoder, T> reader;

  CursorCodec(
      String query, String epoch, BiConsumer<T, Encoder> writer, Function<Decoder, T> reader) {
    this.query = query;
    this.epoch = epoch;
    this.writer = writer;
    this.reader = reader;
  }

  static CursorCodec<RepositoryPath> ofPaths(String query, String epoch) {
    return new CursorCodec<>(
        query, epoch, (path, encoder) -> encoder.writePath(path), Decoder::readPath);
  }

  String encodeCursor(ChangesetId changeset, T position) {
    Encoder encoder =
        new Encoder()
            .writeByte(VERSION)
            .writeString(query)
            .writeString(epoch)
            .writeDigest(changeset.digest());
    writer.accept(position, encoder);
    byte[] payload = encoder.toByteArray();
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(
            new Encoder().writeVarint(computeChecksum(payload)).writeBytes(payload).toByteArray());
  }

  /** Returns null for the first page. Throws INVALID_REQUEST for any cursor of another origin. */
  @Nullable Cursor<T> decodeCursor(PageRequest page) {
    String text = page.cursor();
    if (text == null) {
      return null;
    }
    try {
      byte[] payload =
          Decoder.decodeAll(
              Base64.getUrlDecoder().decode(text),
              decoder -> {
                long checksum = decoder.readVarint();
                byte[] bytes = decoder.readBytes();
                Decoder.check(checksum == computeChecksum(bytes), "its checksum does not match");
                return bytes;
              });
      return Decoder.decodeAll(payload, this::readCursor);
    } catch (IllegalArgumentException | CorruptDataException e) {
      throw PitonException.invalidRequest(
          "cursor=" + PitonException.quoteValue(text) + " is invalid: " + e.getMessage());
    }
  }

  private Cursor<T> readCursor(Decoder decoder) {
    decoder.readVersion("cursor", VERSION);
    Decoder.check(decoder.readString().equals(query), "it does not continue a " + query + " query");
    Decoder.check(
        decoder.readString().equals(epoch),
        "it belongs to another cluster or predates a restore; start again");
    return new Cursor<>(decoder.readChangesetId(), reader.apply(decoder));
  }

  private static long computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return checksum.getValue();
  }
}
