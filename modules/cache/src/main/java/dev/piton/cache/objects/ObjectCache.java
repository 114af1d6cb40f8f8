package dev.piton.cache.objects;

import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Verified objects in memory, over an optional disk. Any object may be evicted at any time.
 * Thread-safe.
 */
public final class ObjectCache implements AutoCloseable {
  public final LongAdder memoryHitCount = new LongAdder();
  public final LongAdder diskHitCount = new LongAdder();
  private final ObjectMemory memory;
  private final @Nullable DiskCache disk;
  private final Function<StoredObject, CachedObject> verifier;

  /** There is no disk if {@code diskDirectory} is null or {@code diskBytes} is 0. */
  public ObjectCache(
      ObjectMemory memory,
      @Nullable Path diskDirectory,
      long diskBytes,
      Function<StoredObject, CachedObject> verifier) {
    this.memory = memory;
    this.verifier = verifier;
    disk = diskDirectory != null && diskBytes > 0 ? new DiskCache(diskDirectory, diskBytes) : null;
  }

  public @Nullable CachedObject findObject(ObjectId id) {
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
  public @Nullable CachedObject findInMemory(ObjectId id) {
    return memory.findObject(id);
  }

  public boolean hasDisk() {
    return disk != null;
  }

  /** Looks only in memory, and counts as neither a hit nor a use. */
  public @Nullable CachedObject peekObject(ObjectId id) {
    return memory.peekObject(id);
  }

  /** Does not count as a use of an object that is in memory. */
  public boolean hasObject(ObjectId id) {
    return peekObject(id) != null || findObject(id) != null;
  }

  /** Returns the cached copy, or else {@code object} once it is verified. */
  public CachedObject verifyObject(StoredObject object) {
    CachedObject cached = peekObject(object.id());
    return cached != null ? cached : verifier.apply(object);
  }

  public void admitObject(CachedObject cached) {
    if (memory.addObject(cached) && disk != null) {
      disk.writeObject(cached.object());
    }
  }

  public long getMemoryBytes() {
    return memory.getSizeBytes();
  }

  @Override
  public void close() {
    if (disk != null) {
      disk.close();
    }
  }
}
