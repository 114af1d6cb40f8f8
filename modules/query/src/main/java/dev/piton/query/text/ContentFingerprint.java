package dev.piton.query.text;

import dev.piton.model.Limits;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** The multiset of a file's lines, by hash and length, from which similarity is estimated. */
public final class ContentFingerprint {
  private static final int MAX_SEGMENT_BYTES = 64;

  /** The low bits of an entry, which can count every byte of {@link Limits#MAX_BLAME_BYTES}. */
  private static final int SIZE_BITS = 25;

  private static final long SIZE_MASK = (1L << SIZE_BITS) - 1;

  /** Bounds the number of distinct lines of under 4 bytes. */
  private static final int MAX_SHORT_SEGMENT_COUNT = 1 << 16;

  /** A table with more entries is not trimmed, since that needs a second copy. */
  private static final int MAX_COPIED_SEGMENT_COUNT = 1 << 20;

  /** Random, so that no input can force long probe sequences. The entries do not depend on it. */
  private static final long SLOT_MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  /** Sorted; each holds the hash of a distinct segment above the total bytes of its occurrences. */
  private final long[] segments;

  private final int segmentCount;
  private final int sizeBytes;

  /** Takes at most 2.25 bytes for each byte of a large {@code content}. */
  public ContentFingerprint(byte[] content) {
    Limits.checkLimit("compared file size_bytes", content.length, Limits.MAX_BLAME_BYTES);
    int maxSegmentCount = Lines.countLines(content) + content.length / MAX_SEGMENT_BYTES;
    long[] table =
        new long
            [1 + Math.min(2 * maxSegmentCount, content.length / 32 * 9 + MAX_SHORT_SEGMENT_COUNT)];
    long hash = 0;
    int lengthBytes = 0;
    for (int offset = 0; offset < content.length; offset++) {
      // As in Git, a change of line endings does not hide a rename.
      if (content[offset] == '\r' && offset + 1 < content.length && content[offset + 1] == '\n') {
        continue;
      }
      hash = (hash ^ (content[offset] & 0xff)) * 0x100000001b3L;
      lengthBytes++;
      if (content[offset] == '\n'
          || lengthBytes == MAX_SEGMENT_BYTES
          || offset == content.length - 1) {
        addSegment(table, hash, lengthBytes);
        hash = 0;
        lengthBytes = 0;
      }
    }
    int count = 0;
    for (long entry : table) {
      if (entry != 0) {
        table[count++] = entry;
      }
    }
    Arrays.sort(table, 0, count);
    segments = count <= MAX_COPIED_SEGMENT_COUNT ? Arrays.copyOf(table, count) : table;
    segmentCount = count;
    sizeBytes = content.length;
  }

  /** {@code table} uses open addressing, and always has a free slot. */
  private static void addSegment(long[] table, long hash, int lengthBytes) {
    long key = ((hash ^ (hash >>> Integer.SIZE)) * 0x9e3779b97f4a7c15L) & ~SIZE_MASK;
    long slotHash = (key >>> SIZE_BITS) * SLOT_MULTIPLIER;
    int slot =
        (int)
            Math.unsignedMultiplyHigh(
                (slotHash ^ (slotHash >>> Integer.SIZE)) * SLOT_MULTIPLIER, table.length);
    while (table[slot] != 0 && (table[slot] & ~SIZE_MASK) != key) {
      slot = slot + 1 < table.length ? slot + 1 : 0;
    }
    table[slot] = (table[slot] | key) + lengthBytes;
  }

  /** Returns the number of distinct segments. */
  public int getSegmentCount() {
    return segmentCount;
  }

  /** Returns false if the sizes alone rule out a similarity of one half. */
  public boolean hasComparableSize(ContentFingerprint other) {
    return 2L * Math.min(sizeBytes, other.sizeBytes) >= Math.max(sizeBytes, other.sizeBytes);
  }

  /** Returns the fraction of the larger file's bytes that both have. */
  public double measureSimilarity(ContentFingerprint other) {
    long commonBytes = 0;
    int index = 0;
    int otherIndex = 0;
    while (index < segmentCount && otherIndex < other.segmentCount) {
      long segment = segments[index] & ~SIZE_MASK;
      long otherSegment = other.segments[otherIndex] & ~SIZE_MASK;
      if (segment == otherSegment) {
        commonBytes += Math.min(segments[index], other.segments[otherIndex]) & SIZE_MASK;
      }
      index += segment <= otherSegment ? 1 : 0;
      otherIndex += segment >= otherSegment ? 1 : 0;
    }
    return (double) commonBytes / Math.max(sizeBytes, other.sizeBytes);
  }
}
