package dev.piton.workspace.checkout;

import dev.piton.workspace.state.WorkspaceException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Lets the checkouts of one process write their files in order of arrival. Checkouts that share a
 * core all end as late as the last of them, and starve the JIT compiler that would speed them up.
 *
 * <p>It only schedules: a checkout that is large or waits for the network loses its permit and goes
 * on, and none waits longer than {@code maxWait}. Thread-safe. See journal/host-tail.md.
 */
final class CheckoutQueue {
  static final CheckoutQueue SHARED =
      new CheckoutQueue(
          Runtime.getRuntime().availableProcessors(), Duration.ofMillis(60), Duration.ofSeconds(5));

  private static final int MAX_FILE_COUNT = 600;
  private static final int MAX_SIZE_BYTES = 8 << 20;

  private final Semaphore permits;
  private final Executor stallTimer;
  private final Duration maxWait;

  CheckoutQueue(int permitCount, Duration stallTimeout, Duration maxWait) {
    this.permits = new Semaphore(permitCount, true);
    this.stallTimer =
        CompletableFuture.delayedExecutor(
            stallTimeout.toNanos(), TimeUnit.NANOSECONDS, Runnable::run);
    this.maxWait = maxWait;
  }

  Permit acquirePermit() {
    try {
      Permit permit = new Permit(permits.tryAcquire(maxWait.toNanos(), TimeUnit.NANOSECONDS));
      permit.scheduleStallCheck();
      return permit;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new WorkspaceException("interrupted");
    }
  }

  final class Permit implements AutoCloseable {
    private final AtomicBoolean isHeld;
    private volatile long progress;

    private Permit(boolean isHeld) {
      this.isHeld = new AtomicBoolean(isHeld);
    }

    void recordProgress(long fileCount, long sizeBytes) {
      progress = fileCount + sizeBytes;
      if (fileCount > MAX_FILE_COUNT || sizeBytes > MAX_SIZE_BYTES) {
        close();
      }
    }

    private void scheduleStallCheck() {
      long earlierProgress = progress;
      stallTimer.execute(() -> {
        if (progress == earlierProgress) {
          close();
        } else if (isHeld.get()) {
          scheduleStallCheck();
        }
      });
    }

    /** May run any number of times. */
    @Override
    public void close() {
      if (isHeld.getAndSet(false)) {
        permits.release();
      }
    }
  }
}
