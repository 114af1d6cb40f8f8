package dev.piton.cache.log;

import java.util.zip.CRC32C;

/**
 * A range of a segment, or of a {@link Run} before it is appended.
 *
 * @param keyHash of its {@link LogKey}
 * @param checksum the CRC32C of the range
 * @param useCount how many more evictions of its segment the range survives
 */
record LogEntry(long keyHash, int segment, int offset, int length, int checksum, int useCount) {
  static final int MAX_USE_COUNT = 3;

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  int getEnd() {
    return offset + length;
  }

  boolean hasLocationOf(LogEntry other) {
    return segment == other.segment && offset == other.offset;
  }

  LogEntry moveTo(int newSegment, int newOffset) {
    return new LogEntry(keyHash, newSegment, newOffset, length, checksum, useCount);
  }

  LogEntry withUseCount(int newUseCount) {
    return new LogEntry(keyHash, segment, offset, length, checksum, newUseCount);
  }
}
