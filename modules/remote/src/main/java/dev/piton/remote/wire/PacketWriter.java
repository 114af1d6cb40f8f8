package dev.piton.remote.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Writes pkt-lines. Not thread-safe. */
public final class PacketWriter {
  static final int HEADER_BYTES = 4;
  static final int MAX_PACKET_BYTES = 65_520;

  public static final int DATA_BAND = 1;
  private static final int MESSAGE_BAND = 2;
  public static final int ERROR_BAND = 3;
  private static final int MAX_MESSAGE_LENGTH = 2000;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");

  private final OutputStream output;
  private boolean isMultiplexed;

  /** {@code output} should be buffered. */
  public PacketWriter(OutputStream output) {
    this.output = output;
  }

  /** Returns {@code message} as one line that a terminal does not interpret. */
  public static String formatMessage(String message) {
    String start = message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
    return CONTROL_CHARACTER.matcher(start).replaceAll("?");
  }

  /**
   * Moves the lines to the data band, as {@code sideband-all} asks, so keep-alives may precede
   * them.
   */
  public void multiplexLines() {
    isMultiplexed = true;
  }

  public boolean isMultiplexed() {
    return isMultiplexed;
  }

  /** Appends a newline to {@code line}. */
  public void writeLine(String line) throws IOException {
    writeText(line + "\n");
  }

  public void writeText(String text) throws IOException {
    byte[] data = text.getBytes(UTF_8);
    if (isMultiplexed) {
      writeBand(DATA_BAND, data, 0, data.length);
    } else {
      writePacket(data);
    }
  }

  private void writePacket(byte[] data) throws IOException {
    writeLength(HEADER_BYTES + data.length);
    output.write(data);
  }

  public void writeFlush() throws IOException {
    writeLength(0);
  }

  public void writeDelimiter() throws IOException {
    writeLength(1);
  }

  /** Ends a response whose side band has not begun. Git prints the message, and fails. */
  public void writeError(String message) throws IOException {
    writePacket(("ERR " + formatMessage(message) + "\n").getBytes(UTF_8));
  }

  /** As {@link #writeError}, within the side band. */
  public void writeBandError(String message) throws IOException {
    writeBandText(ERROR_BAND, message);
  }

  /** Git prints the message after "remote: ". */
  public void writeBandMessage(String message) throws IOException {
    writeBandText(MESSAGE_BAND, message);
  }

  /** Sends an empty packet, so that no proxy takes the connection for idle. */
  public void sendKeepAlive() throws IOException {
    writeBand(isMultiplexed ? MESSAGE_BAND : DATA_BAND, new byte[0], 0, 0);
    output.flush();
  }

  /** Returns the data band. Each write is a packet, so the caller buffers. */
  public OutputStream openDataBand() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        int maxBytes = MAX_PACKET_BYTES - HEADER_BYTES - 1;
        for (int start = 0; start < length; start += maxBytes) {
          writeBand(DATA_BAND, bytes, offset + start, Math.min(maxBytes, length - start));
        }
      }
    };
  }

  /** Returns the stream itself, for a client without a side band. */
  public OutputStream getRawOutput() {
    return output;
  }

  private void writeBandText(int band, String message) throws IOException {
    byte[] data = (formatMessage(message) + "\n").getBytes(UTF_8);
    writeBand(band, data, 0, data.length);
  }

  private void writeBand(int band, byte[] bytes, int offset, int length) throws IOException {
    writeLength(HEADER_BYTES + 1 + length);
    output.write(band);
    output.write(bytes, offset, length);
  }

  private void writeLength(int length) throws IOException {
    output.write(HexFormat.of().toHexDigits((short) length).getBytes(US_ASCII));
  }
}
