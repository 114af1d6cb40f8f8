package dev.piton.cache.log;

import java.lang.foreign.Arena;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The newest entry of each key, outside the heap: hash tables with linear probing and slots of 24
 * bytes. Nothing is removed. An entry of a deleted segment counts as absent, and is left behind
 * when its table is rebuilt. Thread-safe.
 */
final class LogIndex implements AutoCloseable {
  /** The mean, between the load factors of 0.5 and 0.75. */
  static final int BYTES_PER_ENTRY = 39;

  private static final int SHARD_COUNT = 64;

  /** Smaller tables, 2 MiB in all, stay in the heap: freeing an arena pauses every thread. */
  private static final int MAX_HEAP_WORD_COUNT = 4096;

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

  /** A slot is the key's hash or 0; the segment and offset; the use count, length and checksum. */
  private final class Shard {
    private LongBuffer words = LongBuffer.allocate(MIN_SLOT_COUNT * SLOT_WORD_COUNT);

    private @Nullable Arena arena;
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
      words.put(index, keyHash).put(index + 1, location).put(index + 2, range);
      if (100L * SLOT_WORD_COUNT * usedCount > 75L * words.capacity()) {
        rebuildTable();
      }
    }

    /** Returns the index of the first word of the key's slot, or of the free slot for it. */
    private int findSlot(long keyHash) {
      int wordCount = words.capacity();
      int index =
          SLOT_WORD_COUNT * (int) (((keyHash >>> 32) * (wordCount / SLOT_WORD_COUNT)) >>> 32);
      for (long word = words.get(index); word != 0 && word != keyHash; word = words.get(index)) {
        index = index + SLOT_WORD_COUNT == wordCount ? 0 : index + SLOT_WORD_COUNT;
      }
      return index;
    }

    @SuppressWarnings("MustBeClosedChecker") // The next rebuild, or close, frees the arena.
    private void rebuildTable() {
      LongBuffer old = words;
      Arena oldArena = arena;
      long liveCount = 0;
      for (int index = 0; index < old.capacity(); index += SLOT_WORD_COUNT) {
        if (old.get(index) != 0 && isLiveSegment.test((int) (old.get(index + 1) >>> 32))) {
          liveCount++;
        } else {
          old.put(index, 0);
        }
      }
      long wordCount = SLOT_WORD_COUNT * Math.max(MIN_SLOT_COUNT, 2 * liveCount);
      arena = wordCount > MAX_HEAP_WORD_COUNT ? Arena.ofShared() : null;
      words =
          arena == null
              ? LongBuffer.allocate((int) wordCount)
              : arena
                  .allocate(wordCount * Long.BYTES, Long.BYTES)
                  .asByteBuffer()
                  .order(ByteOrder.nativeOrder())
                  .asLongBuffer();
      usedCount = 0;
      for (int index = 0; index < old.capacity(); index += SLOT_WORD_COUNT) {
        if (old.get(index) != 0) {
          putSlot(old.get(index), old.get(index + 1), old.get(index + 2));
        }
      }
      if (oldArena != null) {
        oldArena.close();
      }
    }

    synchronized void close() {
      if (!isClosed && arena != null) {
        arena.close();
      }
      isClosed = true;
    }
  }
}
