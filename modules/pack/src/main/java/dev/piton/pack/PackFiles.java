package dev.piton.pack;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Limits;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * What packs and indexes share: reads of ranges, checksums, and a footer before a fixed trailer.
 */
final class PackFiles {
  /** The footer's size, its checksum, and the file's magic number. */
  private static final int TRAILER_BYTES = 3 * Integer.BYTES;

  /** The footer of an index of 2 billion objects has 55 MB. */
  private static final int MAX_FOOTER_BYTES = 64 << 20;

  /** A verified footer, which starts at {@code offset}. */
  record Footer(byte[] bytes, long offset) {}

  private PackFiles() {}

  static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  /** Opens the file for each read: an interrupt would close a shared channel for all readers. */
  record LocalFile(Path file) implements RangeSource {
    @Override
    public long readSize() throws IOException {
      return Files.size(file);
    }

    @Override
    public byte[] readRange(long offset, int length) throws IOException {
      try (var input = new RandomAccessFile(file.toFile(), "r")) {
        byte[] bytes = new byte[length];
        input.seek(offset);
        input.readFully(bytes);
        return bytes;
      } catch (EOFException e) {
        throw new CorruptDataException("file=" + file + " is truncated", e);
      }
    }

    @Override
    public String toString() {
      return file.toString();
    }
  }

  static void checkIntact(boolean condition, Object file, String part) {
    if (!condition) {
      throw new CorruptDataException("file=" + file + " has a damaged " + part);
    }
  }

  /** Returns {@code footer} followed by its trailer. */
  static byte[] encodeFooter(byte[] footer, int magic) {
    Limits.checkLimit("footer size_bytes", footer.length, MAX_FOOTER_BYTES);
    return ByteBuffer.allocate(footer.length + TRAILER_BYTES)
        .put(footer)
        .putInt(footer.length)
        .putInt(computeChecksum(footer, footer.length))
        .putInt(magic)
        .array();
  }

  static Footer readFooter(RangeSource file, int magic) throws IOException {
    long trailerOffset = file.readSize() - TRAILER_BYTES;
    checkIntact(trailerOffset >= 0, file, "trailer");
    ByteBuffer trailer = ByteBuffer.wrap(file.readRange(trailerOffset, TRAILER_BYTES));
    int sizeBytes = trailer.getInt();
    int checksum = trailer.getInt();
    checkIntact(
        trailer.getInt() == magic
            && sizeBytes >= 0
            && sizeBytes <= Math.min(trailerOffset, MAX_FOOTER_BYTES),
        file,
        "trailer");
    byte[] footer = file.readRange(trailerOffset - sizeBytes, sizeBytes);
    checkIntact(computeChecksum(footer, sizeBytes) == checksum, file, "footer");
    return new Footer(footer, trailerOffset - sizeBytes);
  }
}
