package dev.piton.remote.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.PitonException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Reads pkt-lines, and no byte past the last one. Malformed input is INVALID_REQUEST. Not
 * thread-safe.
 */
public final class PacketReader {
  /** What ended a section. */
  public enum End {
    FLUSH,
    DELIMITER,
    INPUT
  }

  private final InputStream input;
  private End end = End.INPUT;

  /** {@code input} should be buffered. */
  public PacketReader(InputStream input) {
    this.input = input;
  }

  /** Returns the next line without its newline, or null at the end of a section. */
  public @Nullable String readLine() throws IOException {
    byte[] data = readPacket();
    if (data == null) {
      return null;
    }
    boolean hasNewline = data.length > 0 && data[data.length - 1] == '\n';
    return new String(data, 0, data.length - (hasNewline ? 1 : 0), UTF_8);
  }

  /** Returns the bytes of the next packet, or null at the end of a section. */
  public byte @Nullable [] readPacket() throws IOException {
    byte[] header = input.readNBytes(PacketWriter.HEADER_BYTES);
    if (header.length == 0) {
      end = End.INPUT;
      return null;
    }
    String digits = new String(header, UTF_8);
    int length =
        digits.length() == PacketWriter.HEADER_BYTES
                && digits.chars().allMatch(HexFormat::isHexDigit)
            ? HexFormat.fromHexDigits(digits)
            : -1;
    if (length == 0 || length == 1) {
      end = length == 0 ? End.FLUSH : End.DELIMITER;
      return null;
    }
    if (length < PacketWriter.HEADER_BYTES || length > PacketWriter.MAX_PACKET_BYTES) {
      throw PitonException.invalidRequest(
          "a pkt-line has the invalid length=" + PitonException.quoteValue(digits));
    }
    byte[] data = input.readNBytes(length - PacketWriter.HEADER_BYTES);
    if (data.length < length - PacketWriter.HEADER_BYTES) {
      throw PitonException.invalidRequest("the request ends within a pkt-line");
    }
    return data;
  }

  /** Returns why {@link #readLine} last returned null. */
  public End getEnd() {
    return end;
  }

  /** Throws unless the last section ended with a flush packet. */
  public void checkFlushed() {
    if (end != End.FLUSH) {
      throw PitonException.invalidRequest("a section of the request lacks its flush packet");
    }
  }
}
