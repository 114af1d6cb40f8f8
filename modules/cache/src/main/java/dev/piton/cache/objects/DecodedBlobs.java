package dev.piton.cache.objects;

import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.StoredObject;
import java.nio.ByteBuffer;

/**
 * The content of the blobs that a host verified last, so that neither the job that missed them nor
 * the next jobs of a stampede decompress and hash them again. It is a ring buffer outside the heap,
 * where young collections do not copy it. See journal/small-checkout-tail.md. Thread-safe.
 */
public final class DecodedBlobs {
  /** A blob has about 8 KiB, so few of the ring's blobs share a slot. */
  private static final int BYTES_PER_SLOT = 1024;

  /** A slot has a digest's four words, and the content's size and position. */
  private static final int SLOT_WORD_COUNT = 6;

  private final ByteBuffer ring;
  private final long[] slots;

  /**
   * Counts all bytes that the ring has passed. It starts after one lap, so an empty slot is stale.
   */
  private long endPosition;

  public DecodedBlobs(int capacityBytes) {
    ring = ByteBuffer.allocateDirect(capacityBytes);
    slots = new long[SLOT_WORD_COUNT * (1 + capacityBytes / BYTES_PER_SLOT)];
    endPosition = capacityBytes + 1L;
  }

  /** Equivalent to {@link CachedObject#verify}. */
  public CachedObject verifyObject(StoredObject object) {
    if (!(object.id() instanceof BlobId)) {
      return CachedObject.verify(object);
    }
    addContent(object, object.decode(), 0);
    return new CachedObject(object, null);
  }

  /** {@code bytes} has the verified content of {@code object} at {@code offset}. */
  public synchronized void addContent(StoredObject object, byte[] bytes, int offset) {
    int sizeBytes = object.getSizeBytes();
    if (sizeBytes >= ring.capacity()) {
      return;
    }
    int remainingBytes = ring.capacity() - getRingOffset(endPosition);
    long position = endPosition + (sizeBytes > remainingBytes ? remainingBytes : 0);
    endPosition = position + sizeBytes;
    ring.put(getRingOffset(position), bytes, offset, sizeBytes);
    Digest digest = object.id().digest();
    int index = getSlotIndex(digest);
    slots[index] = digest.word0();
    slots[index + 1] = digest.word1();
    slots[index + 2] = digest.word2();
    slots[index + 3] = digest.word3();
    slots[index + 4] = sizeBytes;
    slots[index + 5] = position;
  }

  /** Returns false if the content is absent, or has another size than {@code object} states. */
  public synchronized boolean tryCopyContent(StoredObject object, byte[] output, int offset) {
    Digest digest = object.id().digest();
    int index = getSlotIndex(digest);
    long position = slots[index + 5];
    if (slots[index] != digest.word0()
        || slots[index + 1] != digest.word1()
        || slots[index + 2] != digest.word2()
        || slots[index + 3] != digest.word3()
        || slots[index + 4] != object.getSizeBytes()
        || endPosition - position > ring.capacity()) {
      return false;
    }
    ring.get(getRingOffset(position), output, offset, object.getSizeBytes());
    return true;
  }

  private int getRingOffset(long position) {
    return (int) (position % ring.capacity());
  }

  private int getSlotIndex(Digest digest) {
    return SLOT_WORD_COUNT * Math.floorMod(digest.word1(), slots.length / SLOT_WORD_COUNT);
  }
}
