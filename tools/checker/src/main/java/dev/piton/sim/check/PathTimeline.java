package dev.piton.sim.check;

import java.util.Arrays;

/**
 * For one path, the sequences that touched it or anything under it, and its totals after each. A
 * directory near the root has an entry for every changeset, so the entries are packed.
 */
final class PathTimeline {
  private static final int FIELD_COUNT = 3;

  private long[] sequences = new long[1];
  private long[] differences = new long[FIELD_COUNT];
  private int size;

  /** Adds a touch. {@code sequence} is not below that of any earlier call. */
  void addTouch(long sequence, PathTotals difference) {
    PathTotals total = getDifference(sequence).plus(difference);
    if (size == 0 || sequences[size - 1] != sequence) {
      if (size == sequences.length) {
        sequences = Arrays.copyOf(sequences, 2 * size);
        differences = Arrays.copyOf(differences, 2 * size * FIELD_COUNT);
      }
      sequences[size++] = sequence;
    }
    int offset = (size - 1) * FIELD_COUNT;
    differences[offset] = total.digest();
    differences[offset + 1] = total.fileCount();
    differences[offset + 2] = total.entryCount();
  }

  int getTouchCount() {
    return size;
  }

  /** Returns the sum of all touches through {@code sequence}. */
  PathTotals getDifference(long sequence) {
    int offset = (countTouches(sequence) - 1) * FIELD_COUNT;
    return offset < 0
        ? PathTotals.EMPTY
        : new PathTotals(differences[offset], differences[offset + 1], differences[offset + 2]);
  }

  /** Returns the first touch after {@code sequence}, or {@link Long#MAX_VALUE}. */
  long findNextTouch(long sequence) {
    int index = countTouches(sequence);
    return index == size ? Long.MAX_VALUE : sequences[index];
  }

  private int countTouches(long throughSequence) {
    int index = Arrays.binarySearch(sequences, 0, size, throughSequence);
    return index >= 0 ? index + 1 : -index - 1;
  }
}
