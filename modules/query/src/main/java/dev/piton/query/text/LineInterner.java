package dev.piton.query.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Numbers the distinct lines of two files in order of first appearance. The hash seed is random so
 * that no input can force collisions; the numbers do not depend on it. Not thread-safe.
 */
final class LineInterner {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long SEED = ThreadLocalRandom.current().nextLong();
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int MAX_INITIAL_CAPACITY = 1 << 15;

  private final Lines oldLines;
  private final Lines newLines;

  /** Open addressing with linear probing; a slot holds an id plus 1, or 0. */
  private int[] slots;

  private int[] hashes;

  /** By id, the first such line: its old index, or the complement of its new index. */
  private int[] representatives;

  private int idCount;

  LineInterner(Lines oldLines, Lines newLines) {
    this.oldLines = oldLines;
    this.newLines = newLines;
    int capacity =
        2 * Integer.highestOneBit(Math.clamp(oldLines.getCount(), 8, MAX_INITIAL_CAPACITY));
    slots = new int[2 * capacity];
    hashes = new int[capacity];
    representatives = new int[capacity];
  }

  int[] internOldLines() {
    int[] ids = new int[oldLines.getCount()];
    Arrays.setAll(ids, index -> internLine(oldLines, index, index));
    return ids;
  }

  /** Tries the successor of the previous line's match first, which avoids most hashing. */
  int[] internNewLines(int[] oldIds) {
    int[] ids = new int[newLines.getCount()];
    int oldIndex = 0;
    for (int index = 0; index < ids.length; index++, oldIndex++) {
      if (oldIndex >= 0
          && oldIndex < oldIds.length
          && newLines.isLineEqual(index, oldLines, oldIndex)) {
        ids[index] = oldIds[oldIndex];
      } else {
        ids[index] = internLine(newLines, index, ~index);
        oldIndex = representatives[ids[index]];
      }
    }
    return ids;
  }

  /** Frees the tables. Only {@link #getIdCount} may follow. */
  void releaseTables() {
    slots = new int[0];
    hashes = slots;
    representatives = slots;
  }

  int getIdCount() {
    return idCount;
  }

  private int internLine(Lines lines, int index, int representative) {
    int hash = hashBytes(lines.getContent(), lines.getOffset(index), lines.getOffset(index + 1));
    int slot = hash & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int id = slots[slot] - 1;
      int other = representatives[id];
      if (hashes[id] == hash
          && (other >= 0
              ? lines.isLineEqual(index, oldLines, other)
              : lines.isLineEqual(index, newLines, ~other))) {
        return id;
      }
    }
    hashes[idCount] = hash;
    representatives[idCount] = representative;
    slots[slot] = ++idCount;
    if (idCount == hashes.length) {
      growTable();
    }
    return idCount - 1;
  }

  private void growTable() {
    // Frees the old slots before the larger arrays are allocated.
    slots = new int[0];
    hashes = Arrays.copyOf(hashes, 2 * idCount);
    representatives = Arrays.copyOf(representatives, 2 * idCount);
    slots = new int[4 * idCount];
    for (int id = 0; id < idCount; id++) {
      int slot = hashes[id] & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = id + 1;
    }
  }

  private static int hashBytes(byte[] content, int startOffset, int endOffset) {
    long hash = mixWord(SEED + endOffset - startOffset);
    int offset = startOffset;
    for (; offset + Long.BYTES <= endOffset; offset += Long.BYTES) {
      hash = mixWord(hash ^ (long) WORDS.get(content, offset));
    }
    long tail = 0;
    for (; offset < endOffset; offset++) {
      tail = tail << Byte.SIZE | (content[offset] & 0xff);
    }
    return (int) mixWord(hash ^ tail);
  }

  private static long mixWord(long word) {
    return (word * MULTIPLIER) ^ Math.unsignedMultiplyHigh(word, MULTIPLIER);
  }
}
