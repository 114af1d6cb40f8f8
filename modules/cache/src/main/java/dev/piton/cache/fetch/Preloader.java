package dev.piton.cache.fetch;

import dev.piton.api.WalkStep;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import java.util.List;

/** Makes the cache hold and keep some steps of a walk, without reading what it has. Thread-safe. */
public final class Preloader {
  /** Trees, blobs and chunks take three. A cache with little memory needs one for each level. */
  private static final int MAX_PASS_COUNT = 32;

  private final ObjectCache objects;
  private final ObjectLoader loader;

  public Preloader(ObjectCache objects, ObjectLoader loader) {
    this.objects = objects;
    this.loader = loader;
  }

  /**
   * Returns the capacity that {@code steps} and all that follows from them take, or more than
   * {@code maxBytes} if it has stopped there.
   *
   * @param isCold whether a missing tree means that its content is missing too
   * @param onProgress runs for each window that arrives
   */
  public long loadSteps(
      List<WalkStep.Read> steps, boolean isCold, long maxBytes, Runnable onProgress) {
    PathSelection coldPaths = isCold ? PathSelection.ALL : PathSelection.of(List.of());
    List<WalkStep> scanned = List.copyOf(steps);
    ObjectId previousId = null;
    long loadedBytes = 0;
    for (int passCount = 1; ; passCount++) {
      FetchBuffer fetchBuffer = new FetchBuffer(steps.getFirst().id());
      MissScanner scanner = new MissScanner(objects, fetchBuffer, coldPaths, true);
      List<Miss> misses = scanner.scanSteps(scanned.iterator());
      // A miss that repeats is one that the cache does not keep.
      if (misses.isEmpty()
          || misses.getFirst().id().equals(previousId)
          || loadedBytes > maxBytes
          || passCount == MAX_PASS_COUNT) {
        return Math.max(scanner.getHeldBytes(), misses.isEmpty() ? 0 : loadedBytes);
      }
      boolean isFollowing = loader.isStreaming(misses.getFirst().id(), Delivery.NONE);
      loader.loadMisses(
          misses,
          fetchBuffer,
          new Delivery() {
            @Override
            public boolean deliverObjects() {
              onProgress.run();
              objects.awaitDisk();
              return fetchBuffer.getReceivedBytes() <= maxBytes;
            }

            @Override
            public boolean isPreload() {
              return true;
            }
          });
      loadedBytes += fetchBuffer.getReceivedBytes();
      // Another request's batch may have ended without the object, or be far from its end.
      previousId = fetchBuffer.getReceivedBytes() > 0 ? misses.getFirst().id() : null;
      passCount -= isFollowing ? 1 : 0;
    }
  }
}
