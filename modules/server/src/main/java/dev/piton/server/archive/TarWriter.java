package dev.piton.server.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Decoder;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;

/**
 * Writes ustar entries, with GNU long-name entries for names that do not fit. Names are raw bytes,
 * so no locale can alter them. Commons Compress is not used because it takes eight times as long,
 * which adds a third to the cost of an archive. Not thread-safe.
 */
final class TarWriter {
  private static final int BLOCK_BYTES = 512;
  private static final int NAME_BYTES = 100;
  private static final int PREFIX_BYTES = 155;
  private static final int MODE_OFFSET = 100;
  private static final int OWNER_OFFSET = 108;
  private static final int GROUP_OFFSET = 116;
  private static final int SIZE_OFFSET = 124;
  private static final int TIME_OFFSET = 136;
  private static final int CHECKSUM_OFFSET = 148;
  private static final int TYPE_OFFSET = 156;
  private static final int TARGET_OFFSET = 157;
  private static final int MAGIC_OFFSET = 257;
  private static final int PREFIX_OFFSET = 345;
  private static final long MAX_TIME_SECONDS = (1L << 33) - 1;
  private static final byte[] USTAR_MAGIC = ("ustar\0" + "00").getBytes(US_ASCII);
  private static final byte[] GNU_MAGIC = "ustar  \0".getBytes(US_ASCII);
  private static final byte[] LONG_ENTRY_NAME = "././@LongLink".getBytes(US_ASCII);
  private static final byte[] NO_TARGET = new byte[0];
  private static final byte[] ZEROS = new byte[2 * BLOCK_BYTES];

  private final OutputStream output;
  private final long timeSeconds;
  private final byte[] header = new byte[BLOCK_BYTES];
  private long remainingBytes;
  private int paddingBytes;

  /** Gives every entry the modification time {@code time}. */
  TarWriter(OutputStream output, Instant time) {
    this.output = output;
    this.timeSeconds = Math.clamp(time.getEpochSecond(), 0, MAX_TIME_SECONDS);
  }

  void writeDirectory(RepositoryPath path) throws IOException {
    writeEntry((path + "/").getBytes(UTF_8), '5', 0755, 0, NO_TARGET);
  }

  void writeSymlink(RepositoryPath path, byte[] target) throws IOException {
    writeEntry(path.toBytes(), '2', 0777, 0, target);
  }

  /** Begins a file. {@link #writeContent} must then receive exactly {@code sizeBytes}. */
  void beginFile(RepositoryPath path, boolean isExecutable, long sizeBytes) throws IOException {
    writeEntry(path.toBytes(), '0', isExecutable ? 0755 : 0644, sizeBytes, NO_TARGET);
  }

  void writeContent(byte[] content) throws IOException {
    Decoder.check(content.length <= remainingBytes, "a file is longer than its tree entry states");
    output.write(content);
    remainingBytes -= content.length;
  }

  void finishArchive() throws IOException {
    finishEntry();
    output.write(ZEROS);
  }

  private void finishEntry() throws IOException {
    Decoder.check(remainingBytes == 0, "a file is shorter than its tree entry states");
    output.write(ZEROS, 0, paddingBytes);
  }

  private void writeEntry(byte[] name, char type, int mode, long sizeBytes, byte[] target)
      throws IOException {
    if (target.length > NAME_BYTES) {
      writeLongEntry('K', target);
    }
    int separatorIndex = findSeparator(name);
    if (separatorIndex < 0 && name.length > NAME_BYTES) {
      writeLongEntry('L', name);
    }
    writeHeader(name, separatorIndex, type, mode, sizeBytes, target);
  }

  private void writeLongEntry(char type, byte[] value) throws IOException {
    writeHeader(LONG_ENTRY_NAME, -1, type, 0644, value.length + 1L, NO_TARGET);
    writeContent(Arrays.copyOf(value, value.length + 1));
  }

  /** Returns the index of a slash that splits a long name into ustar's prefix and name, or -1. */
  private static int findSeparator(byte[] name) {
    if (name.length > NAME_BYTES) {
      int lastIndex = Math.min(PREFIX_BYTES, name.length - 2);
      for (int index = name.length - NAME_BYTES - 1; index <= lastIndex; index++) {
        if (name[index] == '/') {
          return index;
        }
      }
    }
    return -1;
  }

  private void writeHeader(
      byte[] name, int separatorIndex, char type, int mode, long sizeBytes, byte[] target)
      throws IOException {
    finishEntry();
    Arrays.fill(header, (byte) 0);
    int nameIndex = separatorIndex + 1;
    System.arraycopy(name, nameIndex, header, 0, Math.min(NAME_BYTES, name.length - nameIndex));
    System.arraycopy(name, 0, header, PREFIX_OFFSET, Math.max(0, separatorIndex));
    System.arraycopy(target, 0, header, TARGET_OFFSET, Math.min(NAME_BYTES, target.length));
    byte[] magic = type == 'K' || type == 'L' ? GNU_MAGIC : USTAR_MAGIC;
    System.arraycopy(magic, 0, header, MAGIC_OFFSET, magic.length);
    header[TYPE_OFFSET] = (byte) type;
    putOctal(MODE_OFFSET, 7, mode);
    putOctal(OWNER_OFFSET, 7, 0);
    putOctal(GROUP_OFFSET, 7, 0);
    putOctal(SIZE_OFFSET, 11, sizeBytes);
    putOctal(TIME_OFFSET, 11, timeSeconds);
    // The checksum counts its own field as eight spaces.
    int checksum = 8 * ' ';
    for (byte value : header) {
      checksum += value & 0xff;
    }
    putOctal(CHECKSUM_OFFSET, 7, checksum);
    output.write(header);
    remainingBytes = sizeBytes;
    paddingBytes = (int) (-sizeBytes & (BLOCK_BYTES - 1));
  }

  private void putOctal(int offset, int digitCount, long value) {
    for (int index = 0; index < digitCount; index++) {
      header[offset + digitCount - 1 - index] = (byte) ('0' + ((value >>> (3 * index)) & 7));
    }
  }
}
