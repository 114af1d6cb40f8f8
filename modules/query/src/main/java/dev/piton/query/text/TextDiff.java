package dev.piton.query.text;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Compares two files by lines, deterministically, in time and memory linear in their size. Stored
 * blame depends on the exact result, so a change of the algorithm invalidates it.
 */
public final class TextDiff {
  private TextDiff() {}

  /** Returns the edits in order, with hunks placed where a reader expects them. */
  public static List<Edit> findEdits(Lines oldLines, Lines newLines) {
    return findEdits(oldLines, newLines, true);
  }

  /** Without {@code usesIndentation}, a hunk that can slide takes its lowest position. */
  static List<Edit> findEdits(Lines oldLines, Lines newLines, boolean usesIndentation) {
    EditList edits = new EditList();
    visitEdits(oldLines, newLines, usesIndentation, edits::appendEdit);
    return edits;
  }

  /**
   * Passes the result of {@link #findEdits(Lines, Lines)} to {@code visitor}, and keeps no edit.
   */
  public static void visitEdits(Lines oldLines, Lines newLines, Consumer<Edit> visitor) {
    visitEdits(oldLines, newLines, true, visitor);
  }

  private static void visitEdits(
      Lines oldLines, Lines newLines, boolean usesIndentation, Consumer<Edit> visitor) {
    ComparisonMemory.checkDiff(oldLines.getContent(), newLines.getContent());
    BitSet deleted = new BitSet();
    BitSet inserted = new BitSet();
    markChanges(oldLines, newLines, deleted, inserted);
    new HunkSlider(oldLines, deleted, inserted, usesIndentation).slideHunks();
    new HunkSlider(newLines, inserted, deleted, usesIndentation).slideHunks();
    int oldIndex = 0;
    int newIndex = 0;
    while (oldIndex < oldLines.getCount() || newIndex < newLines.getCount()) {
      int oldEnd = deleted.nextClearBit(oldIndex);
      int newEnd = inserted.nextClearBit(newIndex);
      if (oldEnd > oldIndex || newEnd > newIndex) {
        visitor.accept(new Edit(oldIndex, oldEnd, newIndex, newEnd));
      }
      oldIndex = oldEnd + 1;
      newIndex = newEnd + 1;
    }
  }

  /**
   * Returns a bound on the memory of {@link #visitEdits} and its {@link Lines}, without the
   * contents.
   */
  public static long estimateHeapBytes(byte[] oldContent, byte[] newContent) {
    long lineCount = (long) Lines.countLines(oldContent) + Lines.countLines(newContent);
    long maxDistinctCount =
        Math.min(lineCount, (1L << 16) + countLongLines(oldContent) + countLongLines(newContent));
    // An offset, an id and some bits for each line, and the interner's tables, which double.
    return 9 * lineCount + 32 * Long.highestOneBit(maxDistinctCount);
  }

  /** Counts the lines of at least 4 bytes. There are under 2^16 distinct shorter ones. */
  private static int countLongLines(byte[] content) {
    int count = 0;
    int startOffset = 0;
    for (int offset = 0; offset < content.length; offset++) {
      if (content[offset] == '\n') {
        count += offset - startOffset >= 3 ? 1 : 0;
        startOffset = offset + 1;
      }
    }
    return count;
  }

  private static void markChanges(Lines oldLines, Lines newLines, BitSet deleted, BitSet inserted) {
    LineInterner interner = new LineInterner(oldLines, newLines);
    int[] oldIds = interner.internOldLines();
    int[] newIds = interner.internNewLines(oldIds);
    interner.releaseTables();
    int[] oldCounts = countIds(oldIds, interner.getIdCount());
    int[] newCounts = countIds(newIds, interner.getIdCount());
    Edit region =
        MyersSearch.trimRegion(oldIds, newIds, new Edit(0, oldIds.length, 0, newIds.length));
    BitSet oldRetained =
        new LineFilter(oldIds, region.oldStart(), region.oldEnd(), newCounts).retainLines();
    BitSet newRetained =
        new LineFilter(newIds, region.newStart(), region.newEnd(), oldCounts).retainLines();
    MyersSearch search =
        new MyersSearch(oldIds, oldRetained.cardinality(), newIds, newRetained.cardinality());
    markLines(region.oldStart(), region.oldEnd(), oldRetained, search.getDeleted(), deleted);
    markLines(region.newStart(), region.newEnd(), newRetained, search.getInserted(), inserted);
  }

  private static int[] countIds(int[] ids, int idCount) {
    int[] counts = new int[idCount];
    for (int id : ids) {
      counts[id]++;
    }
    return counts;
  }

  /** {@code unmatched} is indexed by position among the retained lines. */
  private static void markLines(
      int start, int end, BitSet retained, BitSet unmatched, BitSet changed) {
    int retainedIndex = 0;
    for (int index = start; index < end; index++) {
      if (!retained.get(index) || unmatched.get(retainedIndex++)) {
        changed.set(index);
      }
    }
  }
}
