package dev.piton.cache.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Verified objects in memory, over an optional disk. Any object may be evicted at any time.
 * Thread-safe.
 */
public final class ObjectCache implements AutoCloseable {
  private static final int MAX_MANIFEST_ID_COUNT = 16_384;

  public final LongAdder memoryHitCount = new LongAdder();
  public final LongAdder diskHitCount = new LongAdder();

  /** The manifests of large blobs, since no object has such a blob's id. */
  private final Cache<BlobId, ManifestId> manifestIds =
      Caffeine.newBuilder().maximumSize(MAX_MANIFEST_ID_COUNT).executor(Runnable::run).build();

  private volatile IntConsumer admissionListener = _ -> {};
  private volatile Runnable lossListener = () -> {};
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
    if (memory.addObject(cached)) {
      admissionListener.accept(cached.estimateHeapBytes());
      indexObject(cached.object(), disk == null ? (_, _) -> {} : disk::writeRecord);
    }
  }

  /**
   * Makes sure that the disk holds {@code object} past its next eviction. It may wait for the disk.
   */
  public void retainObject(StoredObject object) {
    indexObject(object, disk == null ? (_, _) -> {} : disk::retainRecord);
  }

  /** Passes the key and the value of each disk record of {@code object} to {@code writer}. */
  private void indexObject(StoredObject object, BiConsumer<byte[], byte[]> writer) {
    writer.accept(object.id().toKey(), object.encoded());
    if (object.id() instanceof ManifestId id) {
      BlobId blob = Manifest.decode(object).blob();
      manifestIds.put(blob, id);
      writer.accept(encodeDigest(blob), encodeDigest(id));
    }
  }

  /** One byte shorter than the key of an object, so that no release takes the record for one. */
  private static byte[] encodeDigest(ObjectId id) {
    return new Encoder(Digest.SIZE_BYTES).writeDigest(id.digest()).toByteArray();
  }

  /** Returns the reference to a blob whose only object or whose manifest is cached. */
  public @Nullable BlobRef findBlob(BlobId id) {
    CachedObject single = findObject(id);
    if (single != null) {
      return BlobRef.of(single.object());
    }
    ManifestId manifestId = manifestIds.getIfPresent(id);
    byte[] record = manifestId != null || disk == null ? null : disk.readRecord(encodeDigest(id));
    if (record != null && record.length == Digest.SIZE_BYTES) {
      manifestId = new ManifestId(Digest.fromBytes(record, 0));
    }
    CachedObject cached = manifestId == null ? null : findObject(manifestId);
    Manifest manifest = cached == null ? null : Manifest.decode(cached.object());
    return manifest != null && manifest.blob().equals(id)
        ? new BlobRef(id, manifest.sizeBytes(), manifestId)
        : null;
  }

  /**
   * @param onAdmission gets the size of each new object, which may evict others
   * @param onLoss runs after a fault of the disk or {@link #evictMemory} has lost objects
   */
  public void setListeners(IntConsumer onAdmission, Runnable onLoss) {
    admissionListener = onAdmission;
    lossListener = onLoss;
    if (disk != null) {
      disk.setLossListener(onLoss);
    }
  }

  /** Returns a number that changes whenever the disk evicts objects. */
  public long getDiskEvictionCount() {
    return disk == null ? 0 : disk.getEvictionCount();
  }

  public void evictMemory() {
    memory.evictAll();
    if (disk == null) {
      lossListener.run();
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
