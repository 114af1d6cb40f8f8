package dev.piton.cache.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.model.ObjectId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the most frequently used objects, so that a scan of history does not evict the tip. */
public final class TinyLfuMemory implements ObjectMemory {
  /** A load into the page cache takes the CPU time of five direct reads. */
  private static final int PAGE_ADMISSION_INTERVAL = 16;

  private final Cache<ObjectId, CachedObject> objects;
  private final long capacityBytes;

  public TinyLfuMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    objects =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .<ObjectId, CachedObject>weigher((_, cached) -> cached.estimateHeapBytes())
            .executor(Runnable::run)
            .build();
  }

  @Override
  public @Nullable CachedObject findObject(ObjectId id) {
    return objects.getIfPresent(id);
  }

  @Override
  public @Nullable CachedObject peekObject(ObjectId id) {
    return objects.policy().getIfPresentQuietly(id);
  }

  @Override
  public boolean addObject(CachedObject cached) {
    return objects.asMap().putIfAbsent(cached.object().id(), cached) == null;
  }

  @Override
  public long getSizeBytes() {
    return objects.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public void evictReplaced(List<? extends ObjectId> ids) {
    objects.invalidateAll(ids);
  }

  @Override
  public int getPageAdmissionInterval() {
    return PAGE_ADMISSION_INTERVAL;
  }

  @Override
  public void evictAll() {
    objects.invalidateAll();
  }
}
