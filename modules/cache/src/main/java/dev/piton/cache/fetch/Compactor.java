package dev.piton.cache.fetch;

import dev.piton.api.Want;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.WalkRecorder;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.BlobId;
import dev.piton.model.Limits;
import dev.piton.model.ObjectFrames;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.TreeId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes a small subtree again as one extent, after a fetch has had to gather it from many ranges
 * of the disk. Lands scatter a subtree, since they append only what they change. Thread-safe.
 */
final class Compactor {
  private static final int MAX_QUEUED_COUNT = 4096;
  private static final long MAX_BYTES_PER_SECOND = 16 << 20;

  /** File counts do not bound the trees, since a path may have 2,000 components. */
  private static final long MAX_SUBTREE_BYTES = 1 << 20;

  private final ObjectCache objects;
  private final SequencedSet<TreeId> queue = new LinkedHashSet<>();
  private boolean isRunning;

  Compactor(ObjectCache objects) {
    this.objects = objects;
  }

  synchronized void requestExtent(TreeId id) {
    if (objects.hasHealthyDisk()
        && queue.size() < MAX_QUEUED_COUNT
        && queue.add(id)
        && !isRunning) {
      isRunning = true;
      Thread.startVirtualThread(() -> BackgroundThreads.repeatUntilDone(this::drainQueue));
    }
  }

  private void drainQueue() {
    while (true) {
      TreeId id;
      synchronized (this) {
        isRunning = !queue.isEmpty();
        if (!isRunning) {
          return;
        }
        id = queue.removeFirst();
      }
      long sizeBytes = objects.hasExtent(id) ? 0 : writeExtent(id);
      LockSupport.parkNanos(Duration.ofSeconds(sizeBytes).toNanos() / MAX_BYTES_PER_SECOND);
    }
  }

  /** Returns the bytes that it has read. */
  private long writeExtent(TreeId id) {
    List<Want> wants = List.of(new Want.Walk(id, PathSelection.ALL, Want.Depth.CONTENT));
    WalkRecorder walk = new WalkRecorder(wants);
    long[] sizeBytes = {0};
    LocalWalk reader = new LocalWalk(wants, objects, FetchPolicy.WARM.beginFetch(wants), _ -> {});
    try {
      reader.sendObjects(
          null,
          object -> {
            sizeBytes[0] += ObjectFrames.HEADER_BYTES + object.encoded().length;
            Limits.checkLimit("subtree size_bytes", sizeBytes[0], MAX_SUBTREE_BYTES);
            walk.addObject(
                object.id() instanceof BlobId
                    ? new CachedObject(object, null)
                    : objects.verifyObject(object));
          });
      if (walk.getNextStep() == null) {
        objects.rewriteWalk(walk);
      }
    } catch (PitonException _) {
      // The subtree stays as it is.
    }
    return sizeBytes[0];
  }
}
