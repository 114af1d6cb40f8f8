package dev.piton.cache.fetch;

import dev.piton.cache.objects.CachedObject;
import dev.piton.model.ObjectId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The objects that one fetch has gathered ahead of its response. It holds them by reference, so the
 * fetch progresses whatever the cache evicts. Not thread-safe.
 */
final class FetchBuffer implements AutoCloseable {
  private static final long MIN_BYTES = 1 << 20;
  private static final long MAX_IDLE_BYTES = 8 << 10;

  /**
   * A response sends no bytes while its buffer fills, nor do the requests that join its loads.
   * Filling this size takes under a second between regions, however much memory the cache has.
   */
  private static final long MAX_BYTES = 32 << 20;

  /**
   * Objects are verified before the first is sent, so a buffer also bounds their uncompressed size.
   */
  private static final int MAX_COMPRESSION_RATIO = 8;

  private final Map<ObjectId, CachedObject> objects = new HashMap<>();
  private final AtomicLong sharedFreeBytes;
  private final long capacityBytes;
  private long sizeBytes;

  /**
   * Takes a share of {@code sharedFreeBytes}, so buffers shrink, and never block, as concurrent
   * fetches multiply.
   */
  FetchBuffer(AtomicLong sharedFreeBytes) {
    this.sharedFreeBytes = sharedFreeBytes;
    this.capacityBytes = Math.clamp(sharedFreeBytes.get() / 4, MIN_BYTES, MAX_BYTES);
    sharedFreeBytes.addAndGet(-capacityBytes / 2);
  }

  @Nullable CachedObject findObject(ObjectId id) {
    return objects.get(id);
  }

  boolean addIfPresent(@Nullable CachedObject cached) {
    if (cached != null && objects.put(cached.object().id(), cached) == null) {
      sizeBytes +=
          Math.max(
              cached.estimateHeapBytes(), cached.object().getSizeBytes() / MAX_COMPRESSION_RATIO);
    }
    return cached != null;
  }

  /** Returns whether the fetch holds too little to need its slot while it waits. */
  boolean isNearlyEmpty() {
    return sizeBytes <= MAX_IDLE_BYTES;
  }

  long getFreeBytes() {
    return capacityBytes - sizeBytes;
  }

  boolean isFull() {
    return sizeBytes >= capacityBytes;
  }

  /**
   * Sizes are not always known before a request, so a response may pass the capacity by half before
   * it is cut.
   */
  boolean isOverflowing() {
    return sizeBytes >= capacityBytes + capacityBytes / 2;
  }

  /** Returns the mean size of the objects so far, or {@code fallback} if there is none. */
  long getMeanObjectBytes(long fallback) {
    return objects.isEmpty() ? fallback : sizeBytes / objects.size();
  }

  @Override
  public void close() {
    sharedFreeBytes.addAndGet(capacityBytes / 2);
  }
}
