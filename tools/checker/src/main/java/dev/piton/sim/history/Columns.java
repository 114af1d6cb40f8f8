package dev.piton.sim.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Named sequences of variable-length integers and strings, in one gzip stream. Values of one kind
 * are adjacent, so each kind gets a Huffman code of its own.
 */
final class Columns {
  /** A shorter column shares the code of the next, since a code's table takes about 50 bytes. */
  private static final int MIN_BLOCK_BYTES = 300;

  private Columns() {}

  static final class Writer {
    private final Map<String, ByteArrayOutputStream> columns = new TreeMap<>();
    private final Map<String, Long> previousValues = new HashMap<>();

    void putNumber(String column, long value) {
      ByteArrayOutputStream bytes = getColumn(column);
      long rest = (value << 1) ^ (value >> 63);
      for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
        bytes.write((int) rest | 0x80);
      }
      bytes.write((int) rest);
    }

    /** Stores the difference from the column's previous value. */
    void putDelta(String column, long value) {
      putNumber(column, value - previousValues.getOrDefault(column, 0L));
      previousValues.put(column, value);
    }

    /** Stores the low {@code byteCount} bytes of a hash. */
    void putBits(String column, long value, int byteCount) {
      for (int index = 0; index < byteCount; index++) {
        getColumn(column).write((int) (value >>> (8 * index)));
      }
    }

    void putText(String column, String text) {
      byte[] bytes = text.getBytes(UTF_8);
      putNumber(column, bytes.length);
      getColumn(column).writeBytes(bytes);
    }

    private ByteArrayOutputStream getColumn(String name) {
      return columns.computeIfAbsent(name, _ -> new ByteArrayOutputStream());
    }

    /** Closes {@code file}. */
    void writeTo(OutputStream file) throws IOException {
      try (DataOutputStream output =
          new DataOutputStream(
              new GZIPOutputStream(file, true) {
                {
                  def.setLevel(Deflater.BEST_COMPRESSION);
                }
              })) {
        output.writeInt(columns.size());
        for (Map.Entry<String, ByteArrayOutputStream> column : columns.entrySet()) {
          output.writeUTF(column.getKey());
          output.writeInt(column.getValue().size());
        }
        for (ByteArrayOutputStream column : columns.values()) {
          if (column.size() >= MIN_BLOCK_BYTES) {
            output.flush();
          }
          column.writeTo(output);
        }
      }
    }
  }

  /** Each method returns the next value that the same method of {@link Writer} stored. */
  static final class Reader {
    private final Map<String, ByteArrayInputStream> columns = new HashMap<>();
    private final Map<String, Long> previousValues = new HashMap<>();

    Reader(InputStream file) throws IOException {
      DataInputStream input =
          new DataInputStream(new ByteArrayInputStream(new GZIPInputStream(file).readAllBytes()));
      Map<String, Integer> sizes = new TreeMap<>();
      for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
        sizes.put(input.readUTF(), input.readInt());
      }
      for (Map.Entry<String, Integer> size : sizes.entrySet()) {
        columns.put(
            size.getKey(),
            new ByteArrayInputStream(input.readNBytes(Math.max(0, size.getValue()))));
      }
    }

    boolean hasMore(String column) {
      ByteArrayInputStream bytes = columns.get(column);
      return bytes != null && bytes.available() > 0;
    }

    long takeNumber(String column) throws EOFException {
      long bits = 0;
      for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
        next = takeByte(column);
        bits |= (long) (next & 0x7f) << shift;
      }
      return (bits >>> 1) ^ -(bits & 1);
    }

    long takeDelta(String column) throws EOFException {
      return previousValues.merge(column, takeNumber(column), Long::sum);
    }

    long takeBits(String column, int byteCount) throws EOFException {
      long value = 0;
      for (int index = 0; index < byteCount; index++) {
        value |= (long) takeByte(column) << (8 * index);
      }
      return value;
    }

    String takeText(String column) throws EOFException {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      for (long remainingCount = takeNumber(column); remainingCount > 0; remainingCount--) {
        bytes.write(takeByte(column));
      }
      return bytes.toString(UTF_8);
    }

    private int takeByte(String column) throws EOFException {
      ByteArrayInputStream bytes = columns.get(column);
      int value = bytes == null ? -1 : bytes.read();
      if (value < 0) {
        throw new EOFException("column=" + column + " has no further value");
      }
      return value;
    }
  }
}
