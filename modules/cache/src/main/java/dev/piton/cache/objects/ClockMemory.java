package dev.piton.cache.objects;

import dev.piton.model.ObjectId;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits every object, and evicts by the CLOCK algorithm with a small use count. A directory's
 * objects then leave together and the new version of a popular file stays, so a host needs fewer
 * upstream requests than with admission by frequency. Reads take no lock.
 */
public final class ClockMemory implements ObjectMemory {
  private static final int MAX_USE_COUNT = 3;

  private static final class Entry {
    final CachedObject cached;
    final int sizeBytes;

    /** Updated without a lock: a lost update only changes when the object is evicted. */
    int useCount;

    Entry(CachedObject cached) {
      this.cached = cached;
      sizeBytes = cached.estimateHeapBytes();
    }
  }

  private final Map<ObjectId, Entry> entries = new ConcurrentHashMap<>();
  private final Queue<Entry> queue = new ArrayDeque<>();
  private final long capacityBytes;
  private long sizeBytes;

  public ClockMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Override
  public @Nullable CachedObject findObject(ObjectId id) {
    Entry entry = entries.get(id);
    if (entry == null) {
      return null;
    }
    if (entry.useCount < MAX_USE_COUNT) {
      entry.useCount++;
    }
    return entry.cached;
  }

  @Override
  public @Nullable CachedObject peekObject(ObjectId id) {
    Entry entry = entries.get(id);
    return entry == null ? null : entry.cached;
  }

  @Override
  public synchronized boolean addObject(CachedObject cached) {
    Entry entry = new Entry(cached);
    if (entries.putIfAbsent(cached.object().id(), entry) != null) {
      return false;
    }
    queue.add(entry);
    sizeBytes += entry.sizeBytes;
    while (sizeBytes > capacityBytes) {
      Entry oldest = queue.remove();
      if (oldest.useCount > 0) {
        oldest.useCount--;
        queue.add(oldest);
      } else {
        entries.remove(oldest.cached.object().id());
        sizeBytes -= oldest.sizeBytes;
      }
    }
    return true;
  }

  @Override
  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public synchronized void evictAll() {
    entries.clear();
    queue.clear();
    sizeBytes = 0;
  }
}
