package dev.piton.cache.log;

import java.lang.foreign.Arena;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The newest entry of each key, outside the heap if there are many: hash tables with linear probing
 * and slots of 24 bytes. Nothing is removed. An entry of a deleted segment counts as absent, and is
 * left behind when its table is rebuilt. Thread-safe.
 */
final class LogIndex implements AutoCloseable {
  /** The mean, between the load factors of 0.5 and 0.75. */
  static final int BYTES_PER_ENTRY = 39;

  private static final int SHARD_COUNT = 64;

  /**
   * Smaller tables, a 32nd of the heap in all, are arrays: freeing an arena pauses every thread,
   * and code that C1 has compiled reads an array several times faster.
   */
  private static final long MAX_HEAP_WORD_COUNT =
      Math.min(1 << 15, Runtime.getRuntime().maxMemory() / 32 / SHARD_COUNT / Long.BYTES);

  private static final int MIN_SLOT_COUNT = 64;
  private static final int SLOT_WORD_COUNT = 3;
  private static final int USE_COUNT_SHIFT = 62;
  private static final long RANGE_MASK = (1L << USE_COUNT_SHIFT) - 1;

  private final Shard[] shards = new Shard[SHARD_COUNT];
  private final IntPredicate isLiveSegment;

  LogIndex(IntPredicate isLiveSegment) {
    this.isLiveSegment = isLiveSegment;
    for (int index = 0; index < SHARD_COUNT; index++) {
      shards[index] = new Shard();
    }
  }

  /** Returns the entry as it was before {@code useUpdate} changed its use count. */
  @Nullable LogEntry findEntry(long keyHash, IntUnaryOperator useUpdate) {
    LogEntry entry = getShard(keyHash).findEntry(keyHash, useUpdate);
    return entry != null && isLiveSegment.test(entry.segment()) ? entry : null;
  }

  void putEntry(LogEntry entry) {
    getShard(entry.keyHash())
        .putSlot(
            entry.keyHash(),
            (long) entry.segment() << 32 | entry.offset(),
            (long) entry.useCount() << USE_COUNT_SHIFT
                | (long) entry.length() << 32
                | Integer.toUnsignedLong(entry.checksum()));
  }

  private Shard getShard(long keyHash) {
    return shards[(int) (keyHash >>> 1) & (SHARD_COUNT - 1)];
  }

  /** A later lookup finds nothing. */
  @Override
  public void close() {
    for (Shard shard : shards) {
      shard.close();
    }
  }

  /** The memory of one table. */
  private static final class Words {
    final int count;
    private final long @Nullable [] array;
    private final @Nullable Arena arena;
    private final LongBuffer buffer;

    @SuppressWarnings("MustBeClosedChecker") // See close.
    Words(int count) {
      this.count = count;
      if (count <= MAX_HEAP_WORD_COUNT) {
        arena = null;
        array = new long[count];
        buffer = LongBuffer.wrap(array);
      } else {
        arena = Arena.ofShared();
        array = null;
        buffer =
            arena
                .allocate((long) count * Long.BYTES, Long.BYTES)
                .asByteBuffer()
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
      }
    }

    long get(int index) {
      return array != null ? array[index] : buffer.get(index);
    }

    void put(int index, long word) {
      if (array != null) {
        array[index] = word;
      } else {
        buffer.put(index, word);
      }
    }

    void close() {
      if (arena != null) {
        arena.close();
      }
    }
  }

  /** A slot is the key's hash or 0; the segment and offset; the use count, length and checksum. */
  private final class Shard {
    private Words words = new Words(MIN_SLOT_COUNT * SLOT_WORD_COUNT);
    private int usedCount;
    private boolean isClosed;

    synchronized @Nullable LogEntry findEntry(long keyHash, IntUnaryOperator useUpdate) {
      if (isClosed) {
        return null;
      }
      int index = findSlot(keyHash);
      if (words.get(index) == 0) {
        return null;
      }
      long location = words.get(index + 1);
      long lastWord = words.get(index + 2);
      long range = lastWord & RANGE_MASK;
      int useCount = (int) (lastWord >>> USE_COUNT_SHIFT);
      long newUseCount = Math.clamp(useUpdate.applyAsInt(useCount), 0, LogEntry.MAX_USE_COUNT);
      if (newUseCount != useCount) {
        words.put(index + 2, newUseCount << USE_COUNT_SHIFT | range);
      }
      return new LogEntry(
          keyHash,
          (int) (location >>> 32),
          (int) location,
          (int) (range >>> 32),
          (int) range,
          useCount);
    }

    synchronized void putSlot(long keyHash, long location, long range) {
      if (isClosed) {
        return;
      }
      int index = findSlot(keyHash);
      usedCount += words.get(index) == 0 ? 1 : 0;
      words.put(index, keyHash);
      words.put(index + 1, location);
      words.put(index + 2, range);
      if (100L * SLOT_WORD_COUNT * usedCount > 75L * words.count) {
        rebuildTable();
      }
    }

    /** Returns the index of the first word of the key's slot, or of the free slot for it. */
    private int findSlot(long keyHash) {
      int wordCount = words.count;
      int index =
          SLOT_WORD_COUNT * (int) (((keyHash >>> 32) * (wordCount / SLOT_WORD_COUNT)) >>> 32);
      for (long word = words.get(index); word != 0 && word != keyHash; word = words.get(index)) {
        index = index + SLOT_WORD_COUNT == wordCount ? 0 : index + SLOT_WORD_COUNT;
      }
      return index;
    }

    private void rebuildTable() {
      Words old = words;
      long liveCount = 0;
      for (int index = 0; index < old.count; index += SLOT_WORD_COUNT) {
        if (old.get(index) != 0 && isLiveSegment.test((int) (old.get(index + 1) >>> 32))) {
          liveCount++;
        } else {
          old.put(index, 0);
        }
      }
      words = new Words((int) (SLOT_WORD_COUNT * Math.max(MIN_SLOT_COUNT, 2 * liveCount)));
      usedCount = 0;
      for (int index = 0; index < old.count; index += SLOT_WORD_COUNT) {
        if (old.get(index) != 0) {
          putSlot(old.get(index), old.get(index + 1), old.get(index + 2));
        }
      }
      old.close();
    }

    synchronized void close() {
      if (!isClosed) {
        words.close();
      }
      isClosed = true;
    }
  }
}
