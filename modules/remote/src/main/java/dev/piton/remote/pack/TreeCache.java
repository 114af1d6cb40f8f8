package dev.piton.remote.pack;

import static java.util.Objects.requireNonNull;

import dev.piton.model.git.GitId;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Formatted Git trees with their subtrees, so that a fetch of every tree builds only those that
 * have changed. It is a ring outside the heap, which grows on demand and then overwrites its oldest
 * records. Thread-safe.
 */
public final class TreeCache {
  private static final int MAX_CHUNK_BYTES = 4 << 20;
  private static final int HEADER_BYTES = GitId.SIZE_BYTES + 2 * Integer.BYTES;
  private static final int BYTES_PER_SLOT = 128;
  private static final int BUCKET_SLOT_COUNT = 8;

  /** A slot has a tag from the id above these bits, which hold a record's position plus 1. */
  private static final long POSITION_MASK = (1L << 48) - 1;

  private final int chunkBytes;
  private final @Nullable ByteBuffer[] chunks;
  private final int bucketCount;
  private final ReentrantLock lock = new ReentrantLock();

  // Guarded by lock.
  private @Nullable ByteBuffer index;
  private long endPosition;
  private boolean isDisabled;

  public TreeCache(long capacityBytes) {
    chunkBytes = Math.clamp(capacityBytes / 8, 1, MAX_CHUNK_BYTES);
    chunks = new ByteBuffer[Math.toIntExact(capacityBytes / chunkBytes)];
    bucketCount = Math.clamp(capacityBytes / BYTES_PER_SLOT / BUCKET_SLOT_COUNT, 1, 1 << 24);
  }

  /**
   * Returns the subtrees of {@code id} in the form of {@link TreeList}, or null. A record in the
   * oldest quarter is appended again. Otherwise new trees would overwrite those that never change,
   * and each one that a walk adds again would overwrite the next that it needs.
   */
  byte @Nullable [] findSubtrees(GitId id) {
    lock.lock();
    try {
      long position = findPosition(id);
      if (position < 0) {
        return null;
      }
      byte[] subtrees = readPart(position, false);
      if (endPosition - position > getCapacityBytes() / 4 * 3) {
        appendRecord(id, subtrees, readPart(position, true));
      }
      return subtrees;
    } finally {
      lock.unlock();
    }
  }

  byte @Nullable [] findContent(GitId id) {
    lock.lock();
    try {
      long position = findPosition(id);
      return position < 0 ? null : readPart(position, true);
    } finally {
      lock.unlock();
    }
  }

  void addTree(GitId id, byte[] subtrees, byte[] content) {
    lock.lock();
    try {
      if (findPosition(id) < 0) {
        appendRecord(id, subtrees, content);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns the size of all records that were ever appended. */
  long getAppendedBytes() {
    lock.lock();
    try {
      return endPosition;
    } finally {
      lock.unlock();
    }
  }

  long getCapacityBytes() {
    return (long) chunks.length * chunkBytes;
  }

  private void appendRecord(GitId id, byte[] subtrees, byte[] content) {
    int sizeBytes = HEADER_BYTES + subtrees.length + content.length;
    if (isDisabled || sizeBytes > chunkBytes) {
      return;
    }
    try {
      long position = endPosition;
      if (position % chunkBytes + sizeBytes > chunkBytes) {
        position += chunkBytes - position % chunkBytes;
      }
      int chunkIndex = getChunkIndex(position);
      if (index == null) {
        index = ByteBuffer.allocateDirect(bucketCount * BUCKET_SLOT_COUNT * Long.BYTES);
      }
      if (chunks[chunkIndex] == null) {
        chunks[chunkIndex] = ByteBuffer.allocateDirect(chunkBytes);
      }
      ByteBuffer chunk = requireNonNull(chunks[chunkIndex]).position((int) (position % chunkBytes));
      id.writeTo(chunk);
      chunk.putInt(subtrees.length).putInt(content.length).put(subtrees).put(content);
      endPosition = position + sizeBytes;
      index.putLong(findReplacedSlot(index, id), getTag(id) | (position + 1));
    } catch (OutOfMemoryError _) {
      // The JVM's limit of direct memory is reached. A full heap ends the process instead.
      isDisabled = true;
    }
  }

  private byte[] readPart(long position, boolean isContent) {
    ByteBuffer chunk = requireNonNull(chunks[getChunkIndex(position)]);
    int offset = (int) (position % chunkBytes);
    int subtreeBytes = chunk.getInt(offset + GitId.SIZE_BYTES);
    byte[] part =
        new byte
            [isContent ? chunk.getInt(offset + GitId.SIZE_BYTES + Integer.BYTES) : subtreeBytes];
    chunk.get(offset + HEADER_BYTES + (isContent ? subtreeBytes : 0), part);
    return part;
  }

  /** Returns -1 unless the ring still has the record of {@code id}. */
  private long findPosition(GitId id) {
    for (int slot = 0; index != null && slot < BUCKET_SLOT_COUNT; slot++) {
      long value = index.getLong(getSlotOffset(id, slot));
      long position = (value & POSITION_MASK) - 1;
      if ((value & ~POSITION_MASK) == getTag(id)
          && position >= Math.max(0, endPosition - getCapacityBytes())) {
        ByteBuffer chunk = requireNonNull(chunks[getChunkIndex(position)]);
        int offset = (int) (position % chunkBytes);
        if (TreeList.readId(chunk, offset).equals(id)) {
          return position;
        }
      }
    }
    return -1;
  }

  /** Returns the slot with the tag of {@code id}, or else the oldest of its bucket. */
  private int findReplacedSlot(ByteBuffer slots, GitId id) {
    int oldest = getSlotOffset(id, 0);
    for (int slot = 0; slot < BUCKET_SLOT_COUNT; slot++) {
      int offset = getSlotOffset(id, slot);
      long value = slots.getLong(offset);
      if ((value & ~POSITION_MASK) == getTag(id)) {
        return offset;
      }
      if ((value & POSITION_MASK) < (slots.getLong(oldest) & POSITION_MASK)) {
        oldest = offset;
      }
    }
    return oldest;
  }

  private int getSlotOffset(GitId id, int slot) {
    return (Math.floorMod(id.word0(), bucketCount) * BUCKET_SLOT_COUNT + slot) * Long.BYTES;
  }

  private int getChunkIndex(long position) {
    return (int) (position / chunkBytes % chunks.length);
  }

  private static long getTag(GitId id) {
    return id.word1() & ~POSITION_MASK;
  }
}
