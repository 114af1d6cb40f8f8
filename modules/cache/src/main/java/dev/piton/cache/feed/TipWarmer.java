package dev.piton.cache.feed;

import dev.piton.api.Want;
import dev.piton.cache.fetch.Fetcher;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.tip.TipTracker;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Loads the parts of the tip that the feed did not deliver or that are evicted, as far as the
 * capacity allows. It has one request upstream at a time, so a region that restarts cold does not
 * flood the upstream. One thread runs it; the rest is thread-safe.
 */
public final class TipWarmer implements Runnable {
  /** A tip near the capacity evicts part of itself in every walk. */
  private static final int MAX_REPEAT_COUNT = 3;

  private static final int MAX_PATH_COUNT = 4096;
  private static final Duration MIN_PAUSE = Duration.ofMillis(100);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

  /** Ends a walk that would only evict what it has loaded. */
  private static final class CapacityReachedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Fetcher fetcher;
  private final TipTracker tips;
  private final long capacityBytes;
  private final Set<RepositoryPath> requestedPaths = new HashSet<>();
  private volatile boolean hasWarmedTip;

  private final ObjectCache objects;

  /** Half a generation of the disk, so that a walk finds each object before it is evicted. */
  private final long walkIntervalBytes;

  private final AtomicLong admittedBytes = new AtomicLong();
  private volatile @Nullable Thread thread;
  private int repeatCount;

  /** A tip that does not fit is walked less often, so that it loads no more than jobs do. */
  private volatile boolean exceedsCapacity;

  public TipWarmer(Fetcher fetcher, ObjectCache objects, TipTracker tips, long cacheBytes) {
    this.objects = objects;
    this.walkIntervalBytes = cacheBytes / 8;
    this.fetcher = fetcher;
    this.tips = tips;
    this.capacityBytes = cacheBytes * 3 / 4;
  }

  public synchronized void requestPath(RepositoryPath path) {
    requestedPaths.add(requestedPaths.size() < MAX_PATH_COUNT ? path : RepositoryPath.ROOT);
    notifyAll();
  }

  /** Counts a new object of the cache. The warmer's own do not count, or it would never rest. */
  public void recordAdmission(int sizeBytes) {
    if (!Thread.currentThread().equals(thread)
        && admittedBytes.addAndGet(sizeBytes)
            > (exceedsCapacity ? capacityBytes : walkIntervalBytes)) {
      admittedBytes.set(0);
      requestPath(RepositoryPath.ROOT);
    }
  }

  public boolean hasWarmedTip() {
    return hasWarmedTip;
  }

  @Override
  public void run() {
    thread = Thread.currentThread();
    try {
      while (true) {
        awaitRequest();
        // A path is requested just before its tip is published.
        Thread.sleep(MIN_PAUSE);
        List<RepositoryPath> paths = takePaths();
        long startNanos = System.nanoTime();
        warmPaths(paths);
        // An import requests the whole tip again and again; the pause leaves most of the time to
        // jobs.
        Thread.sleep(
            Duration.ofNanos(
                Math.clamp(2 * (System.nanoTime() - startNanos), 0, MAX_PAUSE.toNanos())));
      }
    } catch (InterruptedException _) {
      // The cache is closed.
    }
  }

  private synchronized void awaitRequest() throws InterruptedException {
    while (requestedPaths.isEmpty()) {
      wait();
    }
  }

  private synchronized List<RepositoryPath> takePaths() {
    List<RepositoryPath> paths = List.copyOf(requestedPaths);
    requestedPaths.clear();
    return paths;
  }

  private void warmPaths(List<RepositoryPath> paths) {
    AtomicLong sizeBytes = new AtomicLong();
    long evictionCount = objects.getDiskEvictionCount();
    try {
      fetcher.fetch(
          List.of(
              new Want.Walk(
                  tips.getWarmingTip().changeset(), PathSelection.of(paths), Want.Depth.CONTENT)),
          object -> {
            if (sizeBytes.addAndGet(object.encoded().length) > capacityBytes) {
              throw new CapacityReachedException();
            }
            objects.retainObject(object);
          });
      hasWarmedTip = true;
      if (paths.contains(RepositoryPath.ROOT)) {
        exceedsCapacity = false;
      }
      // The walk's own writes may have evicted objects that it had passed.
      repeatCount =
          objects.getDiskEvictionCount() != evictionCount && repeatCount < MAX_REPEAT_COUNT
              ? repeatCount + 1
              : 0;
      if (repeatCount > 0) {
        requestPath(RepositoryPath.ROOT);
      }
    } catch (CapacityReachedException _) {
      exceedsCapacity = true;
      hasWarmedTip = true;
    } catch (PitonException _) {
      paths.forEach(this::requestPath);
    }
  }
}
