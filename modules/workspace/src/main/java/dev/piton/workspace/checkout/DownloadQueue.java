package dev.piton.workspace.checkout;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Has the downloads of one process write their files in order of arrival. If they shared a single
 * core equally, each would end as late as the last. See journal/container-fleet.md. Thread-safe.
 */
final class DownloadQueue {
  /** With several cores, downloads rarely compete, so none waits. */
  static final DownloadQueue SHARED =
      new DownloadQueue(
          Duration.ofMillis(80),
          Duration.ofMillis(Runtime.getRuntime().availableProcessors() == 1 ? 300 : 0));

  private final Duration lease;
  private final Duration maxWait;
  private final AtomicReference<CompletableFuture<Void>> lastRelease =
      new AtomicReference<>(CompletableFuture.completedFuture(null));

  /**
   * Creates an empty queue.
   *
   * @param lease the longest that a large or stalled download delays its successor
   * @param maxWait the longest that a download waits for all its predecessors
   */
  DownloadQueue(Duration lease, Duration maxWait) {
    this.lease = lease;
    this.maxWait = maxWait;
  }

  /** Waits for the earlier downloads, and returns the action that ends this one's lease. */
  Runnable acquireLease() {
    if (maxWait.isZero()) {
      return () -> {};
    }
    CompletableFuture<Void> release = new CompletableFuture<>();
    try {
      lastRelease.getAndSet(release).get(maxWait.toNanos(), NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException _) {
      // The order only affects latency, so the download proceeds beside the others.
    }
    var _ = release.completeOnTimeout(null, lease.toNanos(), NANOSECONDS);
    return () -> release.complete(null);
  }
}
