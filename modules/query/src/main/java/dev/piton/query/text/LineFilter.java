package dev.piton.query.text;

import java.util.BitSet;

/**
 * Removes the lines that cannot anchor a useful match before the search: those absent from the
 * other file, and very frequent ones (blank lines, braces) inside a block that is mostly absent.
 */
final class LineFilter {
  private static final int MAX_FREQUENCY_THRESHOLD = 1024;
  private static final int WINDOW_LINE_COUNT = 100;
  private static final int ABSENT_PER_FREQUENT_LINE = 3;

  private final int[] ids;
  private final int start;
  private final int end;
  private final int[] otherCounts;
  private final int frequencyThreshold;

  /** Filters {@code ids} from {@code start} to {@code end}, by their counts in the other file. */
  LineFilter(int[] ids, int start, int end, int[] otherCounts) {
    this.ids = ids;
    this.start = start;
    this.end = end;
    this.otherCounts = otherCounts;
    frequencyThreshold = Math.min(MAX_FREQUENCY_THRESHOLD, estimateSquareRoot(ids.length));
  }

  /** Returns the first power of two above the square root of {@code count}. */
  static int estimateSquareRoot(int count) {
    return 1 << Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(count), 2);
  }

  /** Moves the retained ids to the front of the array, and returns their former indexes. */
  BitSet retainLines() {
    BitSet absent = new BitSet(end);
    for (int index = start; index < end; index++) {
      if (otherCounts[ids[index]] == 0) {
        absent.set(index);
      }
    }
    BitSet retained = new BitSet(end);
    int nextAbsent = absent.nextSetBit(start);
    for (int index = start; index < end; index++) {
      if (index == nextAbsent) {
        nextAbsent = absent.nextSetBit(index + 1);
      } else if (nextAbsent < 0 || nextAbsent - index > WINDOW_LINE_COUNT || !isIncidental(index)) {
        retained.set(index);
      }
    }
    int retainedCount = 0;
    for (int index = retained.nextSetBit(0); index >= 0; index = retained.nextSetBit(index + 1)) {
      ids[retainedCount++] = ids[index];
    }
    return retained;
  }

  private boolean isIncidental(int index) {
    if (otherCounts[ids[index]] < frequencyThreshold) {
      return false;
    }
    int absentCount = 0;
    int frequentCount = 0;
    for (int step = -1; step <= 1; step += 2) {
      int previousAbsentCount = absentCount;
      frequentCount++;
      for (int neighbor = index + step;
          neighbor >= start && neighbor < end && Math.abs(neighbor - index) <= WINDOW_LINE_COUNT;
          neighbor += step) {
        int count = otherCounts[ids[neighbor]];
        if (count == 0) {
          absentCount++;
        } else if (count >= frequencyThreshold) {
          frequentCount++;
        } else {
          break;
        }
      }
      if (absentCount == previousAbsentCount) {
        return false;
      }
    }
    return absentCount > ABSENT_PER_FREQUENT_LINE * frequentCount;
  }
}
