package dev.piton.remote.pack;

import dev.piton.model.git.GitId;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A set of millions of ids in at most 43 bytes each, with the length of each one's delta chain. It
 * compares 122 of an id's bits. Not thread-safe.
 */
final class GitIdSet {
  /** What {@link #add} did. */
  enum Addition {
    NONE,
    WHOLE,
    DELTA
  }

  /** Git's default. */
  private static final int MAX_CHAIN_LENGTH = 50;

  /** These bits of a slot's first word hold its chain length plus 1, so a free slot is zero. */
  private static final long LENGTH_MASK = 0x3f;

  /** Random, so that a writer cannot choose content whose ids share a slot. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private long[] words = new long[256];
  private int count;

  /** Returns whether {@code id} is new. */
  boolean add(GitId id) {
    return add(id, null) != Addition.NONE;
  }

  /** A new id is a delta if the set has {@code base}, so no chain has a cycle. */
  Addition add(GitId id, @Nullable GitId base) {
    if (8L * count >= 3L * words.length) {
      long[] oldWords = words;
      words = new long[2 * oldWords.length];
      for (int index = 0; index < oldWords.length; index += 2) {
        if (oldWords[index] != 0) {
          System.arraycopy(
              oldWords, index, words, findSlot(oldWords[index], oldWords[index + 1]), 2);
        }
      }
    }
    int slot = findSlot(id.word0(), id.word1());
    if (words[slot] != 0) {
      return Addition.NONE;
    }
    long length = base == null ? 0 : words[findSlot(base.word0(), base.word1())] & LENGTH_MASK;
    length = length > MAX_CHAIN_LENGTH ? 0 : length;
    words[slot] = (id.word0() & ~LENGTH_MASK) | (length + 1);
    words[slot + 1] = id.word1();
    count++;
    return length == 0 ? Addition.WHOLE : Addition.DELTA;
  }

  /** Includes the array that the next growth allocates, once that is near. */
  long getHeapBytes() {
    return (long) Long.BYTES * words.length * (3L * count >= words.length ? 3 : 1);
  }

  /** Returns the slot of the id with these words, or else the free one for it. */
  private int findSlot(long first, long second) {
    int mask = words.length - 2;
    int index = (int) ((second * multiplier) >>> 32) & mask;
    while (words[index] != 0
        && (((words[index] ^ first) & ~LENGTH_MASK) != 0 || words[index + 1] != second)) {
      index = (index + 2) & mask;
    }
    return index;
  }
}
