package dev.piton.consensus.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A file of consecutive records, named after its first index.
 *
 * <p>A record is a header and a payload. The header holds the payload's size (4 bytes), the index
 * (8), the first index of the same write (8), the payload's CRC-32C (4) and its own CRC-32C (4).
 * Since format version 2, that last field is masked by the directory's salt and the record's
 * location, so that no payload can contain a valid header.
 *
 * <p>One thread writes; any may read, without waiting for a sync. It uses {@link RandomAccessFile}
 * because an interrupt would close a channel for every thread.
 */
final class LogSegment implements AutoCloseable {
  static final long NO_SALT = 0;

  private static final int INDEX_OFFSET = 4;
  private static final int WRITE_INDEX_OFFSET = 12;
  private static final int PAYLOAD_CHECKSUM_OFFSET = 20;
  private static final int HEADER_CHECKSUM_OFFSET = 24;
  private static final int HEADER_BYTES = 28;

  final long firstIndex;
  private final Path file;
  private final RandomAccessFile writer;
  private final RandomAccessFile reader;

  /** Record {@code i} spans {@code offsets[i]} to {@code offsets[i + 1]}. */
  private int[] offsets = new int[1024];

  private int recordCount;

  /** {@link #NO_SALT} for the records of format version 1. Set before there is a reader. */
  private long salt;

  LogSegment(Path file, long salt) throws IOException {
    this.salt = salt;
    this.file = file;
    firstIndex = IndexedFiles.parseIndex(file);
    writer = new RandomAccessFile(file.toFile(), "rw");
    reader = new RandomAccessFile(file.toFile(), "r");
  }

  /**
   * Verifies and indexes every record. A damaged record in the last write of the last segment is a
   * torn write, which was never acknowledged, and is dropped. Any other damage is corruption.
   */
  void recoverRecords(boolean lastSegment, Consumer<byte[]> payloadConsumer) throws IOException {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    } catch (IOException e) {
      throw CorruptLogException.classifyReadFailure(file, e);
    }
    if (hasHeaderChecksum(bytes, 0, 0)) {
      salt = NO_SALT;
    }
    int offset = 0;
    int lastWriteOffset = 0;
    while (isValidRecord(bytes, offset, offset, getLastIndex() + 1)) {
      if (bytes.getLong(offset + WRITE_INDEX_OFFSET) == getLastIndex() + 1) {
        lastWriteOffset = offset;
      }
      int endOffset = offset + HEADER_BYTES + bytes.getInt(offset);
      payloadConsumer.accept(Arrays.copyOfRange(bytes.array(), offset + HEADER_BYTES, endOffset));
      addRecord(endOffset - offset);
      offset = endOffset;
    }
    if (offset < bytes.limit() && (!lastSegment || hasLaterWrite(bytes, offset))) {
      throw createCorruptionError(getLastIndex() + 1);
    }
    if (lastSegment) {
      // Only the last write can be unconfirmed. If its writeback failed, its pages are readable but
      // clean, and a sync alone would skip them.
      writer.seek(lastWriteOffset);
      writer.write(bytes.array(), lastWriteOffset, offset - lastWriteOffset);
      truncateAfter(getLastIndex());
    }
  }

  private boolean hasLaterWrite(ByteBuffer bytes, int damagedOffset) {
    long damagedIndex = getLastIndex() + 1;
    int offset = damagedOffset;
    // An intact header gives the end of its payload, which may look like records.
    for (long index = damagedIndex;
        isValidHeader(bytes, offset, offset)
            && bytes.getLong(offset + INDEX_OFFSET) == index
            && bytes.getLong(offset + WRITE_INDEX_OFFSET) <= damagedIndex;
        index++) {
      offset += HEADER_BYTES + bytes.getInt(offset);
    }
    for (; offset + HEADER_BYTES <= bytes.limit(); offset++) {
      long distance = bytes.getLong(offset + WRITE_INDEX_OFFSET) - damagedIndex;
      if (distance > 0 && distance < bytes.limit() && isValidHeader(bytes, offset, offset)) {
        return true;
      }
    }
    return false;
  }

  boolean hasSalt(long expectedSalt) {
    return salt == expectedSalt;
  }

  /** A salted mask is never 0, so the first header tells the two versions apart. */
  private int computeMask(int fileOffset) {
    if (salt == NO_SALT) {
      return 0;
    }
    long mixed = (salt ^ Long.rotateLeft(firstIndex, 32) ^ fileOffset) * 0x9e3779b97f4a7c15L;
    return (int) (mixed >>> 32) | 1;
  }

  private boolean isValidHeader(ByteBuffer bytes, int offset, int fileOffset) {
    return hasHeaderChecksum(bytes, offset, computeMask(fileOffset));
  }

  private static boolean hasHeaderChecksum(ByteBuffer bytes, int offset, int mask) {
    return bytes.limit() - offset >= HEADER_BYTES
        && bytes.getInt(offset + HEADER_CHECKSUM_OFFSET)
            == (RecordCodec.computeChecksum(bytes, offset, HEADER_CHECKSUM_OFFSET) ^ mask);
  }

  private boolean isValidRecord(ByteBuffer bytes, int offset, int fileOffset, long expectedIndex) {
    if (!isValidHeader(bytes, offset, fileOffset)
        || bytes.getLong(offset + INDEX_OFFSET) != expectedIndex) {
      return false;
    }
    int sizeBytes = bytes.getInt(offset);
    return sizeBytes <= bytes.limit() - offset - HEADER_BYTES
        && bytes.getInt(offset + PAYLOAD_CHECKSUM_OFFSET)
            == RecordCodec.computeChecksum(bytes, offset + HEADER_BYTES, sizeBytes);
  }

  /** Appends {@code payloads} with one write and one sync. */
  void appendRecords(List<byte[]> payloads) throws IOException {
    long writeIndex = getLastIndex() + 1;
    ByteBuffer bytes =
        ByteBuffer.allocate(payloads.stream().mapToInt(p -> HEADER_BYTES + p.length).sum());
    long index = writeIndex;
    int startOffset = getSizeBytes();
    for (byte[] payload : payloads) {
      int offset = bytes.position();
      bytes.putInt(payload.length).putLong(index++).putLong(writeIndex);
      bytes.putInt(RecordCodec.computeChecksum(ByteBuffer.wrap(payload), 0, payload.length));
      bytes.putInt(
          RecordCodec.computeChecksum(bytes, offset, HEADER_CHECKSUM_OFFSET)
              ^ computeMask(startOffset + offset));
      bytes.put(payload);
    }
    writer.seek(startOffset);
    writer.write(bytes.array());
    writer.getFD().sync();
    payloads.forEach(payload -> addRecord(HEADER_BYTES + payload.length));
  }

  private synchronized void addRecord(int sizeBytes) {
    if (recordCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[recordCount + 1] = offsets[recordCount] + sizeBytes;
    recordCount++;
  }

  byte[] readPayload(long index) throws IOException {
    byte[] bytes;
    int fileOffset;
    synchronized (this) {
      int position = Math.toIntExact(index - firstIndex);
      bytes = new byte[offsets[position + 1] - offsets[position]];
      if (reader.length() < offsets[position + 1]) {
        throw createCorruptionError(index);
      }
      fileOffset = offsets[position];
      reader.seek(fileOffset);
      try {
        reader.readFully(bytes);
      } catch (IOException e) {
        throw CorruptLogException.classifyReadFailure(file, e);
      }
    }
    if (!isValidRecord(ByteBuffer.wrap(bytes), 0, fileOffset, index)) {
      throw createCorruptionError(index);
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  void truncateAfter(long lastIndexKept) throws IOException {
    synchronized (this) {
      recordCount = Math.clamp(lastIndexKept - firstIndex + 1, 0, recordCount);
    }
    writer.setLength(getSizeBytes());
    writer.getFD().sync();
  }

  synchronized long getLastIndex() {
    return firstIndex + recordCount - 1;
  }

  synchronized int getSizeBytes() {
    return offsets[recordCount];
  }

  /** Deletes the file durably, so that a crash never leaves a gap between segments. */
  void deleteFile() throws IOException {
    boolean isOnlyLink;
    try (reader) {
      isOnlyLink = Files.getAttribute(file, "unix:nlink").equals(1);
      Files.delete(file);
      FileOperations.syncParent(file);
    } catch (IOException e) {
      writer.close();
      throw e;
    }
    if (isOnlyLink) {
      SpaceReclaimer.reclaimFile(writer);
    } else {
      writer.close(); // Truncation would damage a copy that was made with hard links.
    }
  }

  private CorruptLogException createCorruptionError(long index) {
    return new CorruptLogException("log entry index=" + index + " in file=" + file + " is damaged");
  }

  @Override
  public void close() throws IOException {
    try (reader) {
      writer.close();
    }
  }
}
