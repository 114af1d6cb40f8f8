package dev.piton.cache.fetch;

import static java.util.Objects.requireNonNull;

import dev.piton.api.RequestContext;
import dev.piton.api.WalkStep;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.cache.log.FrameBatch;
import dev.piton.cache.log.LogKey;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.WalkRecorder;
import dev.piton.model.BlobId;
import dev.piton.model.ObjectFrames;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a walk as far as the cache has its objects. It passes blobs and extents by their index
 * entries alone, and then reads them as one {@link FrameBatch}. Not thread-safe.
 */
final class LocalWalk {
  /** A batch becomes one write. With its last part, it rarely is a humongous object for G1. */
  private static final int BATCH_BYTES = 512 << 10;

  /** With its copies, such an object exceeds what a response has reserved. */
  static final int LARGE_OBJECT_BYTES = 512 << 10;

  /** A step takes more heap than the frame of a tiny object. */
  private static final int MAX_BATCH_STEP_COUNT = 512;

  /** Reads of trees from a slow disk must not keep a response silent. */
  private static final long MAX_BATCH_NANOS = Duration.ofMillis(100).toNanos();

  /** So many requests to the device cost as much CPU time as writing the subtree again. */
  private static final int MIN_SCATTERED_SEEK_COUNT = 16;

  final Walker walker;
  final Iterable<WalkStep> pendingSteps;

  private final ObjectCache objects;
  private final FetchPolicy.FetchState policyState;
  private final Consumer<TreeId> scatteredListener;
  private @Nullable CachedObject current;

  private FrameBatch batch = new FrameBatch();
  private long batchStartNanos;

  /** The steps that yield exactly the frames of {@link #batch}. */
  private final List<WalkStep.Read> batchSteps = new ArrayList<>();

  /** While more steps are pending, they are those of a failed batch, and are read one by one. */
  private int maxBatchedStepCount = Integer.MAX_VALUE;

  private long sendCount;
  private boolean hasWaitedForDevice;

  /** The outermost small subtree in progress that the disk lacks as an extent. */
  private @Nullable TreeId scatteredId;

  private int outerStepCount;
  private long startSeekCount;
  private long sentSeekCount;
  private final List<TreeId> scatteredIds = new ArrayList<>();

  /**
   * @param scatteredListener gets the small subtrees that are widely scattered, if the walk has
   *     missed the page cache
   */
  LocalWalk(
      List<Want> wants,
      ObjectCache objects,
      FetchPolicy.FetchState policyState,
      Consumer<TreeId> scatteredListener) {
    this.objects = objects;
    this.policyState = policyState;
    this.scatteredListener = scatteredListener;
    walker = new Walker(wants, null, _ -> requireNonNull(current).getTree());
    pendingSteps = walker::iteratePendingSteps;
  }

  /** Passes {@code cached}, which is the walk's next object, without sending it. */
  void passObject(CachedObject cached) {
    current = cached;
    walker.accept(cached.object());
  }

  /** Sends until the walk ends, lacks an object or must wait. Returns whether it has sent any. */
  boolean sendObjects(@Nullable FetchBuffer fetchBuffer, Consumer<StoredObject> sink) {
    RequestContext context = RequestContext.getCurrent();
    long startSendCount = sendCount;
    boolean isAdvancing;
    do {
      WalkStep.Read step = walker.getNextStep();
      if (step != null && !(sink instanceof ObjectFrames.Sink) && isLargeObject(step)) {
        context.expectLargeObjects();
      }
      isAdvancing = step != null && !context.isWaitDue() && tryPassStep(step, fetchBuffer, sink);
      if (!batchSteps.isEmpty() && (!isAdvancing || isBatchDue(step))) {
        isAdvancing |= !trySendBatch(sink);
      }
    } while (isAdvancing);
    return sendCount > startSendCount;
  }

  private boolean isLargeObject(WalkStep.Read step) {
    return step instanceof WalkStep.Leaf leaf
        ? (leaf.sizeBytes() >= 0 ? leaf.sizeBytes() : objects.findStoredBytes(leaf.id()))
            >= LARGE_OBJECT_BYTES
        : step instanceof WalkStep.Chunks;
  }

  private boolean isBatchDue(WalkStep.@Nullable Read lastStep) {
    return batch.getSizeBytes() >= BATCH_BYTES
        || batchSteps.size() >= MAX_BATCH_STEP_COUNT
        || (!(lastStep instanceof WalkStep.Leaf leaf && leaf.id() instanceof BlobId)
            && System.nanoTime() - batchStartNanos > MAX_BATCH_NANOS);
  }

  private boolean tryPassStep(
      WalkStep.Read step, @Nullable FetchBuffer fetchBuffer, Consumer<StoredObject> sink) {
    boolean isBatched = walker.countPendingSteps() <= maxBatchedStepCount;
    maxBatchedStepCount = isBatched ? Integer.MAX_VALUE : maxBatchedStepCount;
    CachedObject cached = fetchBuffer == null ? null : fetchBuffer.findObject(step.id());
    if (cached == null && isBatched && step.id() instanceof BlobId) {
      cached = objects.findInMemory(step.id());
      if (cached == null && objects.addToBatch(LogKey.ofObject(step.id()), batch)) {
        policyState.recordStep(step);
        passBatchedStep(step);
        return true;
      }
    } else if (cached == null) {
      if (isBatched && step instanceof WalkStep.Directory directory && tryPassExtent(directory)) {
        return true;
      }
      cached = objects.findObject(step.id(), pendingSteps);
    }
    if (cached == null) {
      return false;
    }
    policyState.recordStep(step);
    passObject(cached);
    checkSubtreeEnd();
    StoredObject object = cached.object();
    if (batchSteps.isEmpty()
        && !(isBatched
            && sink instanceof ObjectFrames.Sink
            && object.encoded().length < BATCH_BYTES)) {
      sendCount++;
      sink.accept(object);
    } else {
      batch.addObject(object);
      addBatchStep(new WalkStep.Leaf(object.id(), object.getSizeBytes()));
    }
    return true;
  }

  private boolean tryPassExtent(WalkStep.Directory directory) {
    if (!WalkRecorder.mayBeExtent(directory)) {
      return false;
    }
    if (objects.addToBatch(LogKey.ofExtent(directory.id()), batch)) {
      policyState.recordExtent(directory);
      passBatchedStep(directory);
      return true;
    }
    if (scatteredId == null && directory.fileCount() != Long.MAX_VALUE) {
      scatteredId = directory.id();
      outerStepCount = walker.countPendingSteps() - 1;
      startSeekCount = countSeeks();
    }
    return false;
  }

  private void passBatchedStep(WalkStep.Read step) {
    walker.skipStep();
    checkSubtreeEnd();
    addBatchStep(step);
  }

  private void addBatchStep(WalkStep.Read step) {
    if (batchSteps.isEmpty()) {
      batchStartNanos = System.nanoTime();
    }
    batchSteps.add(step);
  }

  private long countSeeks() {
    return sentSeekCount + batch.getSeekCount();
  }

  private void checkSubtreeEnd() {
    if (scatteredId != null && walker.countPendingSteps() == outerStepCount) {
      if (countSeeks() - startSeekCount >= MIN_SCATTERED_SEEK_COUNT) {
        scatteredIds.add(scatteredId);
      }
      scatteredId = null;
    }
  }

  /** If a read fails, the walk returns to the start of the batch. */
  private boolean trySendBatch(Consumer<StoredObject> sink) {
    int sizeBytes = batch.getSizeBytes();
    byte[] frames = BatchBuffers.acquireBuffer(sizeBytes);
    boolean isRead = objects.readBatch(batch, pendingSteps, frames);
    hasWaitedForDevice |= batch.hasWaitedForDevice();
    if (!isRead) {
      maxBatchedStepCount = walker.countPendingSteps();
      batchSteps.reversed().forEach(walker::restoreStep);
      scatteredId = null;
    } else if (hasWaitedForDevice) {
      scatteredIds.forEach(scatteredListener);
    }
    scatteredIds.clear();
    batchSteps.clear();
    sentSeekCount = countSeeks();
    batch = new FrameBatch();
    if (isRead) {
      sendCount++;
      ObjectFrames.sendFrames(frames, sizeBytes, sink);
      // After a failed read or write, another thread may still use the array.
      BatchBuffers.releaseBuffer(frames);
    }
    return isRead;
  }
}
