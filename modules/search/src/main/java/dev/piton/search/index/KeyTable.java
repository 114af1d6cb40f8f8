package dev.piton.search.index;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.TreeId;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Maps the keys of one segment to their indexes, in 14 bytes each outside the heap. Thread-safe.
 */
final class KeyTable implements AutoCloseable {
  static final int ABSENT = -1;

  /** A larger table is freed at once, which costs a handshake with every thread. */
  private static final int MAX_COLLECTED_KEY_COUNT = 1 << 15;

  private final Arena arena;
  private final MemorySegment keys;

  /** Each holds a key's index plus 1, or 0. */
  private final MemorySegment slots;

  private final int keyCount;
  private final long slotCount;

  @SuppressWarnings("MustBeClosedChecker") // Closed by close().
  KeyTable(BitReader reader, int keyCount, Runnable pacer) throws IOException {
    this.keyCount = keyCount;
    arena = keyCount > MAX_COLLECTED_KEY_COUNT ? Arena.ofShared() : Arena.ofAuto();
    slotCount = keyCount * 3L / 2 + 1;
    keys = arena.allocate(JAVA_LONG, keyCount);
    slots = arena.allocate(JAVA_INT, slotCount);
    try {
      for (int index = 0; index < keyCount; index++) {
        long key = reader.readBits(Long.SIZE);
        keys.setAtIndex(JAVA_LONG, index, key);
        slots.setAtIndex(JAVA_INT, findSlot(key), index + 1);
        if (index % 8192 == 0) {
          pacer.run();
        }
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** The salt is secret, so nobody can make a file that hides behind the key of another. */
  static long computeKey(long salt, ObjectId id) {
    Digest digest = id.digest();
    long key = id instanceof TreeId ? ~salt : salt;
    return mixBits(
        mixBits(mixBits(mixBits(key ^ digest.word0()) + digest.word1()) ^ digest.word2())
            + digest.word3());
  }

  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 32)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 29)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 32);
  }

  private long findSlot(long key) {
    long slot = Math.unsignedMultiplyHigh(key, slotCount);
    for (int entry; (entry = slots.getAtIndex(JAVA_INT, slot)) != 0 && getKey(entry - 1) != key; ) {
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    return slot;
  }

  long getKey(int index) {
    return keys.getAtIndex(JAVA_LONG, index);
  }

  /** Returns {@link #ABSENT} also once the table is closed, so that a search reads the object. */
  int findIndex(long key) {
    try {
      return slots.getAtIndex(JAVA_INT, findSlot(key)) - 1;
    } catch (IllegalStateException _) {
      return ABSENT;
    }
  }

  @Override
  public void close() {
    if (keyCount > MAX_COLLECTED_KEY_COUNT) {
      arena.close();
    }
  }
}
