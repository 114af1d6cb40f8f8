package dev.piton.remote.pack;

import dev.piton.model.git.GitId;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A set of millions of ids in at most 43 bytes each. It compares their first 16 bytes. Not
 * thread-safe.
 */
final class GitIdSet {
  /** Random, so that a writer cannot choose content whose ids share a slot. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private long[] words = new long[256];
  private int count;

  /** Returns whether {@code id} is new. */
  boolean add(GitId id) {
    if (8L * count >= 3L * words.length) {
      long[] oldWords = words;
      words = new long[2 * oldWords.length];
      for (int index = 0; index < oldWords.length; index += 2) {
        if (oldWords[index] != 0) {
          insertWords(oldWords[index], oldWords[index + 1]);
        }
      }
    }
    // The lowest bit marks a slot as used.
    boolean isNew = insertWords(id.word0() | 1, id.word1());
    count += isNew ? 1 : 0;
    return isNew;
  }

  /** Includes the array that the next growth allocates, once that is near. */
  long getHeapBytes() {
    return (long) Long.BYTES * words.length * (3L * count >= words.length ? 3 : 1);
  }

  private boolean insertWords(long first, long second) {
    int mask = words.length - 2;
    int index = (int) ((first * multiplier) >>> 32) & mask;
    while (words[index] != 0) {
      if (words[index] == first && words[index + 1] == second) {
        return false;
      }
      index = (index + 2) & mask;
    }
    words[index] = first;
    words[index + 1] = second;
    return true;
  }
}
