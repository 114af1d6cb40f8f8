package dev.piton.query.text;

import static java.nio.charset.StandardCharsets.UTF_8;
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
  private static final int MAX_REPEATED_LINE_COUNT = 3;

  private TextMerge() {}

  /**
   * Returns the merged content, or null for a conflict. Content that is not {@link
   * Lines#isDiffable} merges only if at most one side changed it, or both alike.
   */
  public static byte @Nullable [] mergeText(byte[] base, byte[] ours, byte[] theirs) {
    return mergeContent(base, ours, theirs, null);
  }

  /** As {@link #mergeText}, except that a conflict of text is written between Git's markers. */
  public static byte @Nullable [] mergeWithMarkers(
      byte[] base, byte[] ours, byte[] theirs, String ourLabel, String theirLabel) {
    return mergeContent(
        base,
        ours,
        theirs,
        (ourText, theirText, terminator, output) -> {
          writeSection("<<<<<<< " + ourLabel, ourText, terminator, output);
          writeSection("=======", theirText, terminator, output);
          writeSection(">>>>>>> " + theirLabel, new byte[0], terminator, output);
        });
  }

  /** As {@link #mergeText}, except that a conflict of text becomes our lines and then theirs. */
  public static byte @Nullable [] mergeUnion(byte[] base, byte[] ours, byte[] theirs) {
    return mergeContent(base, ours, theirs, TextMerge::writeUnion);
  }

  @FunctionalInterface
  private interface ConflictWriter {
    void writeConflict(
        byte[] ourText, byte[] theirText, String terminator, ByteArrayOutputStream output);
  }

  private static byte @Nullable [] mergeContent(
      byte[] base, byte[] ours, byte[] theirs, @Nullable ConflictWriter writer) {
    if (Arrays.equals(base, ours)) {
      return theirs;
    }
    if (Arrays.equals(base, theirs) || Arrays.equals(ours, theirs)) {
      return ours;
    }
    if (!Lines.isDiffable(base) || !Lines.isDiffable(ours) || !Lines.isDiffable(theirs)) {
      return null;
    }
    // The lines and the edits are garbage by the time that the result is copied.
    MergeOutput output = mergeLines(base, ours, theirs, writer);
    return output == null ? null : output.toByteArray();
  }

  private static @Nullable MergeOutput mergeLines(
      byte[] baseContent, byte[] ourContent, byte[] theirContent, @Nullable ConflictWriter writer) {
    Lines base = new Lines(baseContent);
    Side ours = new Side(base, ourContent);
    Side theirs = new Side(base, theirContent);
    MergeOutput output = new MergeOutput();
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
        if (writer == null) {
          return null;
        }
        // As in Git, the base's first line and each side's preceding one choose the terminator.
        boolean usesCrlf =
            endsWith(base, 0, "\r\n") && !ours.followsBareLf() && !theirs.followsBareLf();
        writer.writeConflict(ourText, theirText, usesCrlf ? "\r\n" : "\n", output);
      } else {
        output.writeBytes(requireNonNull(ourText != null ? ourText : theirText));
      }
    }
    base.copyLines(end, base.getCount(), output);
    return output;
  }

  private static boolean endsWith(Lines lines, int index, String suffix) {
    if (index >= lines.getCount()) {
      return false;
    }
    int end = lines.getOffset(index + 1);
    int start = Math.max(lines.getOffset(index), end - suffix.length());
    return Arrays.equals(
        lines.getContent(), start, end, suffix.getBytes(UTF_8), 0, suffix.length());
  }

  private static void writeSection(
      String marker, byte[] text, String terminator, ByteArrayOutputStream output) {
    output.writeBytes((marker + terminator).getBytes(UTF_8));
    writeTerminated(text, terminator, output);
  }

  /** As in Git, common lines appear once, except for a short run between two differences. */
  private static void writeUnion(
      byte[] ourText, byte[] theirText, String terminator, ByteArrayOutputStream output) {
    Lines ours = new Lines(ourText);
    Lines theirs = new Lines(theirText);
    List<Edit> edits = TextDiff.findEdits(ours, theirs, false);
    int end = 0;
    int index = 0;
    while (index < edits.size()) {
      Edit first = edits.get(index++);
      Edit last = first;
      while (index < edits.size()
          && edits.get(index).oldStart() - last.oldEnd() <= MAX_REPEATED_LINE_COUNT) {
        last = edits.get(index++);
      }
      ours.copyLines(end, first.oldStart(), output);
      end = last.oldEnd();
      writeTerminated(
          Arrays.copyOfRange(ourText, ours.getOffset(first.oldStart()), ours.getOffset(end)),
          terminator,
          output);
      theirs.copyLines(first.newStart(), last.newEnd(), output);
    }
    ours.copyLines(end, ours.getCount(), output);
  }

  private static void writeTerminated(
      byte[] text, String terminator, ByteArrayOutputStream output) {
    output.writeBytes(text);
    if (text.length > 0 && text[text.length - 1] != '\n') {
      output.writeBytes(terminator.getBytes(UTF_8));
    }
  }

  /** One side's edits, consumed region by region. */
  private static final class Side {
    private final Lines lines;
    private final List<Edit> edits;
    private int regionIndex;
    private int nextIndex;
    private int finishedRegionStart;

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

    /** Returns whether the line before the finished region, or else the first, ends in LF alone. */
    boolean followsBareLf() {
      int index = Math.max(0, finishedRegionStart - 1);
      return endsWith(lines, index, "\n") && !endsWith(lines, index, "\r\n");
    }

    /** Returns this side's text for a range of base lines, or null if it has no edit there. */
    byte @Nullable [] finishRegion(int start, int end) {
      if (regionIndex == nextIndex) {
        return null;
      }
      Edit first = edits.get(regionIndex);
      Edit last = edits.get(nextIndex - 1);
      regionIndex = nextIndex;
      finishedRegionStart = first.newStart() - (first.oldStart() - start);
      return Arrays.copyOfRange(
          lines.getContent(),
          lines.getOffset(finishedRegionStart),
          lines.getOffset(last.newEnd() + (end - last.oldEnd())));
    }
  }
}
