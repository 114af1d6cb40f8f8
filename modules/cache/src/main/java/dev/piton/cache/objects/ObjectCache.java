package dev.piton.cache.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.cache.log.FrameBatch;
import dev.piton.cache.log.LogKey;
import dev.piton.cache.log.ObjectLog;
import dev.piton.cache.log.ReadAhead;
import dev.piton.cache.log.Run;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectFrames;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Verified objects in the heap, over an optional disk. With a disk, the page cache is the memory
 * for content, and the heap holds parsed trees. Any object may be evicted at any time. Thread-safe.
 */
public final class ObjectCache implements AutoCloseable {
  private static final int MAX_MANIFEST_ID_COUNT = 16_384;

  /** Enough for 6 million objects, whatever the heap. */
  private static final long MIN_INDEX_BYTES = 256 << 20;

  private static final int MAX_GUESSED_BYTES = 256 << 10;
  private static final int LAND_BYTES = 16 << 10;

  /** The tag of a frame that maps a large blob to its manifest. No kind of object has it. */
  private static final int MANIFEST_ID_TAG = 0x80;

  public final LongAdder memoryHitCount = new LongAdder();
  public final LongAdder diskHitCount = new LongAdder();

  /** The manifests of large blobs, since no object has such a blob's id. */
  private final Cache<BlobId, ManifestId> manifestIds =
      Caffeine.newBuilder().maximumSize(MAX_MANIFEST_ID_COUNT).executor(Runnable::run).build();

  private final LongAdder admittedBytes = new LongAdder();
  private final AtomicBoolean hasLostMemory = new AtomicBoolean();
  private final ObjectMemory memory;
  private final long diskBytes;
  private final @Nullable ObjectLog log;
  private final Function<StoredObject, CachedObject> verifier;

  /** There is no disk if {@code diskDirectory} is null or {@code diskBytes} is 0. */
  public ObjectCache(
      ObjectMemory memory,
      @Nullable Path diskDirectory,
      long diskBytes,
      Function<StoredObject, CachedObject> verifier) {
    this.memory = memory;
    this.diskBytes = diskBytes;
    this.verifier = verifier;
    log =
        diskDirectory != null && diskBytes > 0
            ? new ObjectLog(
                diskDirectory,
                diskBytes,
                Math.max(MIN_INDEX_BYTES, memory.getCapacityBytes()),
                memory.getPageAdmissionInterval())
            : null;
  }

  public @Nullable CachedObject findObject(ObjectId id) {
    return findObject(id, null);
  }

  /** {@code pendingSteps} are those of the caller's walk, for which the disk may read ahead. */
  public @Nullable CachedObject findObject(ObjectId id, @Nullable Iterable<WalkStep> pendingSteps) {
    CachedObject cached = findInMemory(id);
    if (cached != null) {
      return cached;
    }
    byte[] frame = readFrames(LogKey.ofObject(id), pendingSteps);
    if (frame == null) {
      return null;
    }
    diskHitCount.increment();
    StoredObject object = new StoredObject(id, ObjectFrames.copyPayload(frame, 0));
    if (id instanceof BlobId) {
      return new CachedObject(object, null);
    }
    try {
      cached = CachedObject.verify(object);
    } catch (CorruptDataException e) {
      discardObject(id, e);
      return null;
    }
    memory.addObject(cached);
    return cached;
  }

  /** As {@link #findObject}, without the disk. */
  public @Nullable CachedObject findInMemory(ObjectId id) {
    CachedObject cached = memory.findObject(id);
    if (cached != null) {
      memoryHitCount.increment();
      if (log != null) {
        log.recordUse(LogKey.ofObject(id));
      }
    }
    return cached;
  }

  /** Returns false if the disk lacks {@code key}. */
  public boolean addToBatch(LogKey key, FrameBatch batch) {
    return log != null && log.addToBatch(key, batch);
  }

  /** As {@link ObjectLog#readBatch}. {@code pendingSteps} are those that follow {@code batch}. */
  public boolean readBatch(FrameBatch batch, Iterable<WalkStep> pendingSteps, byte[] output) {
    if (log == null) {
      batch.writeHeapFrames(output);
      return true;
    }
    boolean isRead = log.readBatch(batch, readAhead -> planSteps(pendingSteps, readAhead), output);
    diskHitCount.add(isRead ? batch.countLogFrames(output) : 0);
    return isRead;
  }

  private byte @Nullable [] readFrames(LogKey key, @Nullable Iterable<WalkStep> pendingSteps) {
    if (log == null) {
      return null;
    }
    return pendingSteps == null
        ? log.readFrames(key)
        : log.readFrames(key, readAhead -> planSteps(pendingSteps, readAhead));
  }

  /** Follows the walk through the trees in the heap. Its depth is bounded by the keys of a plan. */
  private void planSteps(Iterable<WalkStep> steps, ReadAhead readAhead) {
    for (WalkStep step : steps) {
      if (readAhead.isFull()) {
        return;
      }
      if (!(step instanceof WalkStep.Read read)
          || (step instanceof WalkStep.Directory directory
              && WalkRecorder.mayBeExtent(directory)
              && readAhead.addKey(LogKey.ofExtent(directory.id()), 0))) {
        continue;
      }
      CachedObject cached = memory.peekObject(read.id());
      if (cached == null) {
        readAhead.addKey(LogKey.ofObject(read.id()), estimateFollowingBytes(read));
      } else {
        readAhead.skipKey();
        planSteps(cached.expandStep(read), readAhead);
      }
    }
  }

  /**
   * The content of a tree that is not yet read probably follows it, at a third of its size. A small
   * one without an extent is a land's, and is followed only by the rest of that land.
   */
  private static int estimateFollowingBytes(WalkStep.Read step) {
    return step instanceof WalkStep.Directory directory
            && directory.depth() == Want.Depth.CONTENT
            && directory.paths().isSelected()
        ? (int)
            Math.min(
                directory.sizeBytes() / 3,
                WalkRecorder.mayBeExtent(directory) ? LAND_BYTES : MAX_GUESSED_BYTES)
        : 0;
  }

  /** As {@link #findObject}, for background work: a hit in the heap counts as no use. */
  public @Nullable CachedObject findQuietly(ObjectId id) {
    CachedObject cached = peekObject(id);
    return cached != null ? cached : findObject(id);
  }

  /** Looks only in the heap, and counts as neither a hit nor a use. */
  public @Nullable CachedObject peekObject(ObjectId id) {
    return memory.peekObject(id);
  }

  /** Reads nothing, and counts as neither a hit nor a use. */
  public boolean hasObject(ObjectId id) {
    return peekObject(id) != null || (log != null && log.findSize(LogKey.ofObject(id)) > 0);
  }

  /** Returns about the encoded size of an object, or 0 if it is absent. */
  public int findStoredBytes(ObjectId id) {
    CachedObject cached = peekObject(id);
    return cached != null
        ? cached.object().encoded().length
        : log == null ? 0 : log.findSize(LogKey.ofObject(id));
  }

  /**
   * As {@link #hasObject}, for a walk that reads the object after it has admitted its misses. Those
   * would otherwise evict it first, if it is old.
   */
  public boolean expectRead(ObjectId id) {
    return memory.findObject(id) != null || (log != null && log.expectRead(LogKey.ofObject(id)));
  }

  public boolean expectExtentRead(TreeId id) {
    return log != null && log.expectRead(LogKey.ofExtent(id));
  }

  public boolean hasExtent(TreeId id) {
    return log != null && log.findSize(LogKey.ofExtent(id)) > 0;
  }

  /**
   * Keeps the object past its next eviction, without reading the disk. Returns the capacity that it
   * takes, or 0 if it is absent.
   */
  public int retainObject(ObjectId id) {
    int sizeBytes = log == null ? 0 : log.retainFrames(LogKey.ofObject(id));
    CachedObject cached = sizeBytes > 0 ? null : memory.findObject(id);
    if (cached == null) {
      return sizeBytes;
    }
    writeObject(cached.object());
    return cached.estimateHeapBytes();
  }

  /** As {@link #retainObject}, for the extent of {@code id}. */
  public int retainExtent(TreeId id) {
    return log == null ? 0 : log.retainFrames(LogKey.ofExtent(id));
  }

  /** Returns the cached copy, or else {@code object} once it is verified. */
  public CachedObject verifyObject(StoredObject object) {
    CachedObject cached = peekObject(object.id());
    return cached != null ? cached : verifier.apply(object);
  }

  /**
   * As {@link StoredObject#decode}. Only the heap's copy, which was hashed on arrival, is trusted.
   */
  public byte[] decodeContent(StoredObject object) {
    CachedObject cached = peekObject(object.id());
    return cached == null ? object.decode() : cached.object().decodeVerified();
  }

  /** As above, into the stated size of {@code object} at {@code offset}. */
  public void decodeContent(StoredObject object, byte[] output, int offset) {
    CachedObject cached = peekObject(object.id());
    if (cached != null && cached.object().getSizeBytes() == object.getSizeBytes()) {
      cached.object().decodeVerified(output, offset);
    } else {
      object.decode(output, offset);
    }
  }

  /** Throws unless {@code content} has the size that {@code object} states. */
  public static void copyContent(StoredObject object, byte[] content, byte[] output, int offset) {
    Decoder.check(content.length == object.getSizeBytes(), "an object's stated size is wrong");
    System.arraycopy(content, 0, output, offset, content.length);
  }

  /** Makes {@code id} a miss, since the disk's copy has passed its checksum and is wrong. */
  public void discardObject(ObjectId id, CorruptDataException cause) {
    if (log != null) {
      log.discardFrames(LogKey.ofObject(id), cause.toString());
    }
  }

  /**
   * Takes new objects, of which parents precede their children. The heap gets those that the disk
   * does not take, and all but blobs.
   */
  public void admitObjects(List<CachedObject> added) {
    List<StoredObject> unwritten = new ArrayList<>();
    for (CachedObject cached : added) {
      if (log != null && log.findSize(LogKey.ofObject(cached.object().id())) == 0) {
        unwritten.add(cached.object());
      }
    }
    addObjects(added, unwritten.isEmpty() ? null : Run.ofObjects(unwritten), false);
  }

  /**
   * Takes the objects of {@code walk} so far. The heap gets those that the disk does not take, and
   * unless {@code isBulk}, all but blobs.
   */
  public void admitWalk(WalkRecorder walk, boolean isBulk) {
    addObjects(walk.getObjects(), log == null ? null : walk.buildRun(log), isBulk);
    walk.clearObjects();
  }

  private void addObjects(List<CachedObject> added, @Nullable Run run, boolean isBulk) {
    // A disk that is smaller than the heap would evict first.
    boolean isOnDisk =
        log != null && (run == null || log.appendRun(run)) && diskBytes > memory.getCapacityBytes();
    // Parents last: a walk that found a parent early would request its children again.
    for (CachedObject cached : added.reversed()) {
      if (!isOnDisk || !(isBulk || cached.object().id() instanceof BlobId)) {
        addToMemory(cached);
      }
      indexManifest(cached.object());
    }
  }

  /** Writes {@code walk} to the disk only, since its blobs came from there and were not hashed. */
  public void rewriteWalk(WalkRecorder walk) {
    Run run = log == null ? null : walk.buildRun(log);
    if (log != null && run != null) {
      log.appendRun(run);
    }
  }

  private void addToMemory(CachedObject cached) {
    admittedBytes.add(memory.addObject(cached) ? cached.estimateHeapBytes() : 0);
  }

  private void writeObject(StoredObject object) {
    writeFrame(LogKey.ofObject(object.id()), object.encoded());
  }

  private void writeFrame(LogKey key, byte[] payload) {
    if (log != null && log.findSize(key) == 0) {
      log.appendRun(Run.ofFrame(key, payload));
    }
  }

  private void indexManifest(StoredObject object) {
    if (object.id() instanceof ManifestId id) {
      retainManifestId(Manifest.decode(object).blob(), id);
    }
  }

  /** Lets {@link #findBlob} find a large blob for as long as its manifest is retained. */
  public void retainManifestId(BlobId blob, ManifestId manifest) {
    manifestIds.put(blob, manifest);
    if (log != null && log.retainFrames(createManifestKey(blob)) == 0) {
      writeFrame(createManifestKey(blob), manifest.digest().toBytes());
    }
  }

  private static LogKey createManifestKey(BlobId blob) {
    return new LogKey(MANIFEST_ID_TAG, blob.digest(), false);
  }

  /** Returns the reference to a blob whose only object or whose manifest is cached. */
  public @Nullable BlobRef findBlob(BlobId id) {
    CachedObject single = findObject(id);
    if (single != null) {
      return BlobRef.of(single.object());
    }
    ManifestId manifestId = manifestIds.getIfPresent(id);
    byte[] frame = manifestId != null || log == null ? null : log.readFrames(createManifestKey(id));
    if (frame != null) {
      manifestId = new ManifestId(Digest.fromBytes(frame, ObjectFrames.HEADER_BYTES));
    }
    CachedObject cached = manifestId == null ? null : findObject(manifestId);
    Manifest manifest = cached == null ? null : Manifest.decode(cached.object());
    return manifest != null && manifest.blob().equals(id)
        ? new BlobRef(id, manifest.sizeBytes(), manifestId)
        : null;
  }

  /** As {@link ObjectLog#peekFrames}. It counts as neither a hit nor a use, and admits nothing. */
  public List<@Nullable StoredObject> peekObjects(List<? extends ObjectId> ids) {
    List<byte @Nullable []> frames =
        log == null ? null : log.peekFrames(ids.stream().map(LogKey::ofObject).toList());
    List<@Nullable StoredObject> found = new ArrayList<>();
    for (ObjectId id : ids) {
      byte[] frame = frames == null ? null : frames.get(found.size());
      CachedObject cached = frame == null ? peekObject(id) : null;
      found.add(
          frame != null
              ? new StoredObject(id, ObjectFrames.copyPayload(frame, 0))
              : cached == null ? null : cached.object());
    }
    return found;
  }

  /** As {@link ObjectLog#reserveBytes}. */
  public void reserveDiskBytes(long sizeBytes) {
    if (log != null) {
      log.reserveBytes(sizeBytes);
    }
  }

  public boolean hasHealthyDisk() {
    return log != null && log.isHealthy();
  }

  /** Paces background work by the disk, so that its objects are not refused. */
  public void awaitDisk() {
    if (log != null) {
      log.awaitQueueSpace();
    }
  }

  /** Returns how much the cache can hold now. */
  public long getCapacityBytes() {
    return Math.max(memory.getCapacityBytes(), hasHealthyDisk() ? diskBytes : 0);
  }

  /** Returns a sum that grows by the capacity between two chances of an object to be evicted. */
  public long getTurnoverBytes() {
    return log == null ? admittedBytes.sum() : log.getTurnoverBytes();
  }

  /** Returns true once after objects were lost in any other way than by eviction. */
  public boolean takeLoss() {
    return log == null ? hasLostMemory.getAndSet(false) : log.takeLoss();
  }

  /** Frees the heap of trees that main has replaced, if the disk can serve them. */
  public void evictReplacedTrees(List<TreeId> ids) {
    if (hasHealthyDisk() && diskBytes > memory.getCapacityBytes()) {
      memory.evictReplaced(ids);
    }
  }

  public void evictMemory() {
    memory.evictAll();
    hasLostMemory.set(true);
  }

  public long getMemoryBytes() {
    return memory.getSizeBytes();
  }

  public long getDiskBytes() {
    return log == null ? 0 : log.getSizeBytes();
  }

  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }
}
