package dev.piton.query.text;

import java.util.stream.LongStream;

/** The multiset of a file's lines, by hash and length, from which similarity is estimated. */
public final class ContentFingerprint {
  private static final int MAX_SEGMENT_BYTES = 64;

  /** Sorted; each holds a segment's hash above its length in the low byte. */
  private final long[] segments;

  private final int sizeBytes;

  public ContentFingerprint(byte[] content) {
    LongStream.Builder builder = LongStream.builder();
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
        builder.add(hash << Byte.SIZE | lengthBytes);
        hash = 0;
        lengthBytes = 0;
      }
    }
    segments = builder.build().sorted().toArray();
    sizeBytes = content.length;
  }

  public int getSegmentCount() {
    return segments.length;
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
    while (index < segments.length && otherIndex < other.segments.length) {
      long segment = segments[index];
      long otherSegment = other.segments[otherIndex];
      commonBytes += segment == otherSegment ? segment & 0xff : 0;
      index += segment <= otherSegment ? 1 : 0;
      otherIndex += segment >= otherSegment ? 1 : 0;
    }
    return (double) commonBytes / Math.max(sizeBytes, other.sizeBytes);
  }
}
