package dev.piton.cache.fetch;

import dev.piton.cache.objects.CachedObject;
import dev.piton.model.ObjectId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The window of objects that one fetch has received ahead of its response. It holds them by
 * reference, and never drops the first, so the fetch progresses whatever the cache evicts. Not
 * thread-safe.
 */
final class FetchBuffer {
  /** Counted uncompressed, so that a host still has the content that it has just verified. */
  static final long WINDOW_BYTES = 1 << 20;

  private static final long MAX_IDLE_BYTES = 8 << 10;

  private final ObjectId firstId;
  private final Map<ObjectId, CachedObject> objects = new HashMap<>();
  private long sizeBytes;
  private long receivedBytes;
  private boolean hasStreamed;
  private boolean hasDelivered;

  FetchBuffer(ObjectId firstId) {
    this.firstId = firstId;
  }

  static long measureObject(CachedObject cached) {
    return Math.max(cached.estimateHeapBytes(), cached.object().getSizeBytes());
  }

  @Nullable CachedObject findObject(ObjectId id) {
    return objects.get(id);
  }

  boolean addIfPresent(@Nullable CachedObject cached) {
    if (cached != null && objects.put(cached.object().id(), cached) == null) {
      sizeBytes += measureObject(cached);
      receivedBytes += cached.object().encoded().length;
    }
    return cached != null;
  }

  /** Returns whether the fetch holds too little to need its slot while it waits. */
  boolean isNearlyEmpty() {
    return sizeBytes <= MAX_IDLE_BYTES;
  }

  boolean isFull() {
    return sizeBytes >= WINDOW_BYTES;
  }

  /** Returns the compressed size of all objects, the dropped ones included. */
  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Records that the objects arrive as a stream, which the fetch must deliver as it goes. */
  void markStreamed() {
    hasStreamed = true;
  }

  /** Records that the fetch has passed the first object, which it may have found in the cache. */
  void markDelivered() {
    hasDelivered = true;
  }

  /** Returns whether the fetch should deliver its objects before it loads more. */
  boolean isDeliveryDue() {
    return hasDelivered || ((hasStreamed || isFull()) && objects.containsKey(firstId));
  }

  /** Drops the window, which the cache has admitted. */
  void dropWindow() {
    objects.keySet().removeIf(id -> !id.equals(firstId));
    sizeBytes = 0;
  }
}
