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
        (ourText, theirText, output) -> {
          writeSection("<<<<<<< " + ourLabel, ourText, output);
          writeSection("=======", theirText, output);
          writeSection(">>>>>>> " + theirLabel, new byte[0], output);
        });
  }

  /** As {@link #mergeText}, except that a conflict of text becomes our lines and then theirs. */
  public static byte @Nullable [] mergeUnion(byte[] base, byte[] ours, byte[] theirs) {
    return mergeContent(base, ours, theirs, TextMerge::writeUnion);
  }

  /** As {@link #mergeText}, except that a conflict of text becomes their lines. */
  public static byte @Nullable [] mergePreferringTheirs(byte[] base, byte[] ours, byte[] theirs) {
    return mergeContent(base, ours, theirs, (_, theirText, output) -> output.writeBytes(theirText));
  }

  @FunctionalInterface
  private interface ConflictWriter {
    void writeConflict(byte[] ourText, byte[] theirText, ByteArrayOutputStream output);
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
    Lines baseLines = new Lines(base);
    return mergeSides(baseLines, new Side(baseLines, ours), new Side(baseLines, theirs), writer);
  }

  private static byte @Nullable [] mergeSides(
      Lines base, Side ours, Side theirs, @Nullable ConflictWriter writer) {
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
        if (writer == null) {
          return null;
        }
        writer.writeConflict(ourText, theirText, output);
      } else {
        output.writeBytes(requireNonNull(ourText != null ? ourText : theirText));
      }
    }
    base.copyLines(end, base.getCount(), output);
    return output.toByteArray();
  }

  private static void writeSection(String marker, byte[] text, ByteArrayOutputStream output) {
    output.writeBytes((marker + "\n").getBytes(UTF_8));
    writeTerminated(text, output);
  }

  /** As in Git, common lines appear once, except for a short run between two differences. */
  private static void writeUnion(byte[] ourText, byte[] theirText, ByteArrayOutputStream output) {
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
          output);
      theirs.copyLines(first.newStart(), last.newEnd(), output);
    }
    ours.copyLines(end, ours.getCount(), output);
  }

  private static void writeTerminated(byte[] text, ByteArrayOutputStream output) {
    output.writeBytes(text);
    if (text.length > 0 && text[text.length - 1] != '\n') {
      output.write('\n');
    }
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
