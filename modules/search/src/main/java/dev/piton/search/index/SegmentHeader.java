package dev.piton.search.index;

import java.io.IOException;
import java.util.Arrays;

/**
 * The start of a segment's file, which fixes the offsets of its sections. Each starts at a word:
 *
 * <ol>
 *   <li>The 64-bit key of each node. A node is a blob or a tree, and they are numbered across
 *       segments.
 *   <li>The edges, 32 bits each: for each tree its children, and then the complement of its own
 *       node. A child precedes its parents.
 *   <li>For each group, which is a field and a width: the 32-bit node of each signature, and the
 *       signatures as the columns of a bit matrix. So a search reads one row for each gram.
 * </ol>
 *
 * @param salt the seed of the keys, equal in all segments of an index
 * @param previousId the id of the segment whose nodes precede these, or 0
 * @param columnCounts by group
 */
record SegmentHeader(
    long salt, long previousId, int firstNode, int nodeCount, int edgeCount, int[] columnCounts) {
  static final int WIDTH_COUNT =
      SignatureBuilder.MAX_WIDTH_LOG - SignatureBuilder.MIN_WIDTH_LOG + 1;
  static final int GROUP_COUNT = 2 * WIDTH_COUNT;
  static final int WORD_COUNT = 6 + GROUP_COUNT;

  /** An index of any other format is built again. */
  private static final long FORMAT = 0x7069746f6e530001L;

  static int getFirstGroup(Field field) {
    return field == Field.CONTENT ? 0 : WIDTH_COUNT;
  }

  static int getGroup(Field field, long[] signature) {
    return getFirstGroup(field) + Integer.numberOfTrailingZeros(signature.length);
  }

  static int getRowCount(int group) {
    return Long.SIZE << (group % WIDTH_COUNT);
  }

  int getEndNode() {
    return firstNode + nodeCount;
  }

  long getEdgeOffset() {
    return (long) WORD_COUNT + nodeCount;
  }

  /** For {@link #GROUP_COUNT}, returns the number of words in the file. */
  long getGroupOffset(int group) {
    long offset = getEdgeOffset() + Math.ceilDiv(edgeCount, 2);
    for (int earlier = 0; earlier < group; earlier++) {
      offset +=
          Math.ceilDiv(columnCounts[earlier], 2)
              + (long) columnCounts[earlier] * (getRowCount(earlier) / Long.SIZE);
    }
    return offset;
  }

  long getMatrixOffset(int group) {
    return getGroupOffset(group) + Math.ceilDiv(columnCounts[group], 2);
  }

  long getSizeBytes() {
    return PagedFile.getSizeBytes(getGroupOffset(GROUP_COUNT));
  }

  void writeTo(BitWriter writer) throws IOException {
    for (long word : new long[] {FORMAT, salt, previousId, firstNode, nodeCount, edgeCount}) {
      writer.writeLong(word);
    }
    for (int count : columnCounts) {
      writer.writeLong(count);
    }
  }

  static SegmentHeader parseWords(long[] words) throws IOException {
    if (words[0] != FORMAT) {
      throw new IOException("format=" + Long.toHexString(words[0]) + " is unknown");
    }
    return new SegmentHeader(
        words[1],
        words[2],
        (int) words[3],
        (int) words[4],
        (int) words[5],
        Arrays.stream(words, WORD_COUNT - GROUP_COUNT, WORD_COUNT)
            .mapToInt(count -> (int) count)
            .toArray());
  }
}
