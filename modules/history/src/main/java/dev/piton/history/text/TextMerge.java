package dev.piton.history.text;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Three-way merge by lines. As in Git, edits of the two sides conflict if they overlap or are
 * adjacent, unless both sides give that region the same text.
 */
public final class TextMerge {
  private TextMerge() {}

  /**
   * Returns the merged content, or null for a conflict. Content that is not {@link
   * Lines#isDiffable} merges only if at most one side changed it, or both alike.
   */
  public static byte @Nullable [] mergeText(byte[] base, byte[] ours, byte[] theirs) {
    if (Arrays.equals(base, ours)) {
      return theirs;
    }
    if (Arrays.equals(base, theirs) || Arrays.equals(ours, theirs)) {
      return ours;
    }
    if (!Lines.isDiffable(base) || !Lines.isDiffable(ours) || !Lines.isDiffable(theirs)) {
      return null;
    }
    Lines baseLines = new Lines(base);
    return mergeSides(baseLines, new Side(baseLines, ours), new Side(baseLines, theirs));
  }

  private static byte @Nullable [] mergeSides(Lines base, Side ours, Side theirs) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(base.getContent().length);
    int end = 0;
    while (ours.hasNextEdit() || theirs.hasNextEdit()) {
      int start = Math.min(ours.getNextStart(), theirs.getNextStart());
      base.copyLines(end, start, output);
      end = start;
      while (Math.min(ours.getNextStart(), theirs.getNextStart()) <= end) {
        end = Math.max(end, (ours.getNextStart() <= end ? ours : theirs).consumeEdit());
      }
      byte[] ourText = ours.finishRegion(start, end);
      byte[] theirText = theirs.finishRegion(start, end);
      if (ourText != null && theirText != null && !Arrays.equals(ourText, theirText)) {
        return null;
      }
      output.writeBytes(requireNonNull(ourText != null ? ourText : theirText));
    }
    base.copyLines(end, base.getCount(), output);
    return output.toByteArray();
  }

  /** One side's edits, consumed region by region. */
  private static final class Side {
    private final Lines lines;
    private final List<Edit> edits;
    private int regionIndex;
    private int nextIndex;

    Side(Lines base, byte[] content) {
      lines = new Lines(content);
      edits = TextDiff.findEdits(base, lines, false);
    }

    boolean hasNextEdit() {
      return nextIndex < edits.size();
    }

    int getNextStart() {
      return hasNextEdit() ? edits.get(nextIndex).oldStart() : Integer.MAX_VALUE;
    }

    /** Adds the next edit to the current region, and returns its end in the base. */
    int consumeEdit() {
      return edits.get(nextIndex++).oldEnd();
    }

    /** Returns this side's text for a range of base lines, or null if it has no edit there. */
    byte @Nullable [] finishRegion(int start, int end) {
      if (regionIndex == nextIndex) {
        return null;
      }
      Edit first = edits.get(regionIndex);
      Edit last = edits.get(nextIndex - 1);
      regionIndex = nextIndex;
      return Arrays.copyOfRange(
          lines.getContent(),
          lines.getOffset(first.newStart() - (first.oldStart() - start)),
          lines.getOffset(last.newEnd() + (end - last.oldEnd())));
    }
  }
}
