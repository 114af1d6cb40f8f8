package dev.piton.query.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.model.Limits;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/**
 * Content split after each LF. A line includes its terminator, so a last line without one differs
 * from the same line with one. Immutable: the array is shared and never modified.
 */
public final class Lines {
  /** As in Git, content is binary if it has a NUL within this many bytes. */
  public static final int BINARY_PROBE_BYTES = 8000;

  private static final int MAX_DIFF_LINE_COUNT = 2_000_000;

  private final byte[] content;
  private final int[] offsets;

  public Lines(byte[] content) {
    this.content = content;
    offsets = new int[countLines(content) + 1];
    int lineCount = 0;
    for (int offset = 0; offset < content.length; offset++) {
      if (content[offset] == '\n') {
        offsets[++lineCount] = offset + 1;
      }
    }
    offsets[offsets.length - 1] = content.length;
  }

  public static boolean isBinary(byte[] content) {
    // The JDK vectorizes this copy and this search, and no loop over the bytes.
    return new String(content, 0, Math.min(content.length, BINARY_PROBE_BYTES), ISO_8859_1)
            .indexOf(0)
        >= 0;
  }

  /** Returns whether a patch or a merge, which may run in a host's small heap, compares lines. */
  public static boolean isDiffable(byte[] content) {
    return content.length <= Limits.MAX_BLAME_BYTES
        && !isBinary(content)
        && (content.length <= MAX_DIFF_LINE_COUNT || countLines(content) <= MAX_DIFF_LINE_COUNT);
  }

  public static int countLines(byte[] content) {
    boolean hasOpenLine = content.length > 0 && content[content.length - 1] != '\n';
    return countTerminators(content, 0, content.length) + (hasOpenLine ? 1 : 0);
  }

  /** Returns the number of LF bytes from {@code startOffset} up to {@code endOffset}. */
  public static int countTerminators(byte[] content, int startOffset, int endOffset) {
    int count = 0;
    for (int offset = startOffset; offset < endOffset; offset++) {
      count += content[offset] == '\n' ? 1 : 0;
    }
    return count;
  }

  public int getCount() {
    return offsets.length - 1;
  }

  public byte[] getContent() {
    return content;
  }

  /** Returns the offset at which a line starts; for the line count, the content's length. */
  public int getOffset(int index) {
    return offsets[index];
  }

  boolean isLineEqual(int index, Lines other, int otherIndex) {
    return Arrays.equals(
        content,
        offsets[index],
        offsets[index + 1],
        other.content,
        other.offsets[otherIndex],
        other.offsets[otherIndex + 1]);
  }

  void copyLines(int startIndex, int endIndex, ByteArrayOutputStream output) {
    output.write(content, offsets[startIndex], offsets[endIndex] - offsets[startIndex]);
  }
}
