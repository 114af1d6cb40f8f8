package dev.piton.store.replication;

import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A point on the monotonic clock that bounds the waits of one request. */
public record Deadline(long nanos) {
  public static Deadline after(Duration timeout) {
    // Saturates far below the range of nanoTime differences.
    long timeoutNanos = Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 4);
    return new Deadline(System.nanoTime() + timeoutNanos);
  }

  public boolean isExpired() {
    return nanos - System.nanoTime() <= 0;
  }

  /** Returns whether {@code future} completed in time, normally or not. */
  public boolean awaitCompletion(Future<?> future) {
    try {
      future.get(nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException e) {
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      throw createInterruptedError(e);
    }
  }

  /** Returns whether the permits were acquired in time. */
  public boolean acquirePermits(Semaphore semaphore, int permitCount) {
    try {
      return semaphore.tryAcquire(permitCount, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw createInterruptedError(e);
    }
  }

  public void sleepUntilExpired() {
    awaitCompletion(new CompletableFuture<>());
  }

  private static PitonException createInterruptedError(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return PitonException.unavailable("the request was interrupted", cause);
  }
}
