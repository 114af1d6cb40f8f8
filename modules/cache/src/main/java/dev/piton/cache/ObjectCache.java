package dev.piton.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Verified objects in memory, over an optional disk. Any object may be evicted at any time.
 * Thread-safe.
 */
final class ObjectCache implements AutoCloseable {
  final LongAdder memoryHitCount = new LongAdder();
  final LongAdder diskHitCount = new LongAdder();
  private final Cache<ObjectId, CachedObject> memory;
  private final @Nullable DiskCache disk;
  private final Function<StoredObject, CachedObject> verifier;

  ObjectCache(CacheOptions options, Function<StoredObject, CachedObject> verifier) {
    this.verifier = verifier;
    memory =
        Caffeine.newBuilder()
            .maximumWeight(options.memoryBytes())
            .<ObjectId, CachedObject>weigher((_, cached) -> cached.estimateHeapBytes())
            .executor(Runnable::run)
            .build();
    disk =
        options.hasDisk()
            ? new DiskCache(requireNonNull(options.diskDirectory()), options.diskBytes())
            : null;
  }

  @Nullable CachedObject findObject(ObjectId id) {
    CachedObject cached = memory.getIfPresent(id);
    if (cached != null) {
      memoryHitCount.increment();
      return cached;
    }
    cached = disk == null ? null : disk.readObject(id);
    if (cached != null) {
      diskHitCount.increment();
      memory.put(id, cached);
    }
    return cached;
  }

  /** Looks only in memory, and counts as neither a hit nor a use. */
  @Nullable CachedObject peekObject(ObjectId id) {
    return memory.policy().getIfPresentQuietly(id);
  }

  /** Returns the cached copy, or else {@code object} once it is verified. */
  CachedObject verifyObject(StoredObject object) {
    CachedObject cached = peekObject(object.id());
    return cached != null ? cached : verifier.apply(object);
  }

  void admitObject(CachedObject cached) {
    if (memory.asMap().putIfAbsent(cached.object().id(), cached) == null && disk != null) {
      disk.writeObject(cached.object());
    }
  }

  long getMemoryBytes() {
    return memory.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  @Override
  public void close() {
    if (disk != null) {
      disk.close();
    }
  }
}
