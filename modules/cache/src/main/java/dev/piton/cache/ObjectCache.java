package dev.piton.cache;

import static java.util.Objects.requireNonNull;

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
  private final ObjectMemory memory;
  private final @Nullable DiskCache disk;
  private final Function<StoredObject, CachedObject> verifier;

  ObjectCache(CacheOptions options, Function<StoredObject, CachedObject> verifier) {
    this.verifier = verifier;
    memory =
        options.tier() == Tier.HOST
            ? new ClockMemory(options.memoryBytes())
            : new TinyLfuMemory(options.memoryBytes());
    disk =
        options.hasDisk()
            ? new DiskCache(requireNonNull(options.diskDirectory()), options.diskBytes())
            : null;
  }

  @Nullable CachedObject findObject(ObjectId id) {
    CachedObject cached = memory.findObject(id);
    if (cached != null) {
      memoryHitCount.increment();
      return cached;
    }
    cached = disk == null ? null : disk.readObject(id);
    if (cached != null) {
      diskHitCount.increment();
      memory.addObject(cached);
    }
    return cached;
  }

  /** Counts as a use of the object, but not as a hit. */
  @Nullable CachedObject findInMemory(ObjectId id) {
    return memory.findObject(id);
  }

  boolean hasDisk() {
    return disk != null;
  }

  /** Looks only in memory, and counts as neither a hit nor a use. */
  @Nullable CachedObject peekObject(ObjectId id) {
    return memory.peekObject(id);
  }

  /** Does not count as a use of an object that is in memory. */
  boolean hasObject(ObjectId id) {
    return peekObject(id) != null || findObject(id) != null;
  }

  /** Returns the cached copy, or else {@code object} once it is verified. */
  CachedObject verifyObject(StoredObject object) {
    CachedObject cached = peekObject(object.id());
    return cached != null ? cached : verifier.apply(object);
  }

  void admitObject(CachedObject cached) {
    if (memory.addObject(cached) && disk != null) {
      disk.writeObject(cached.object());
    }
  }

  long getMemoryBytes() {
    return memory.getSizeBytes();
  }

  @Override
  public void close() {
    if (disk != null) {
      disk.close();
    }
  }
}
