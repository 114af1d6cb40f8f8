package dev.piton.cache.feed;

import dev.piton.api.Want;
import dev.piton.cache.fetch.Fetcher;
import dev.piton.cache.tip.TipTracker;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loads the parts of the tip that the feed did not deliver, as far as the capacity allows. It has
 * one request upstream at a time, so a region that restarts cold does not flood the upstream. One
 * thread runs it; the rest is thread-safe.
 */
public final class TipWarmer implements Runnable {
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

  public TipWarmer(Fetcher fetcher, TipTracker tips, long cacheBytes) {
    this.fetcher = fetcher;
    this.tips = tips;
    this.capacityBytes = cacheBytes * 3 / 4;
  }

  public synchronized void requestPath(RepositoryPath path) {
    requestedPaths.add(requestedPaths.size() < MAX_PATH_COUNT ? path : RepositoryPath.ROOT);
    notifyAll();
  }

  public boolean hasWarmedTip() {
    return hasWarmedTip;
  }

  @Override
  public void run() {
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
    try {
      fetcher.fetch(
          List.of(
              new Want.Walk(
                  tips.getWarmingTip().changeset(), PathSelection.of(paths), Want.Depth.CONTENT)),
          object -> {
            if (sizeBytes.addAndGet(object.encoded().length) > capacityBytes) {
              throw new CapacityReachedException();
            }
          });
      hasWarmedTip = true;
    } catch (CapacityReachedException _) {
      hasWarmedTip = true;
    } catch (PitonException _) {
      paths.forEach(this::requestPath);
    }
  }
}
