package dev.piton.api;

import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A point on the monotonic clock that bounds a sequence of waits. */
public record Deadline(long nanos) {
  public static Deadline after(Duration timeout) {
    // Saturates far below the range of nanoTime differences.
    long timeoutNanos = Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 4);
    return new Deadline(System.nanoTime() + timeoutNanos);
  }

  public long getRemainingNanos() {
    return nanos - System.nanoTime();
  }

  public boolean isExpired() {
    return getRemainingNanos() <= 0;
  }

  /**
   * Returns the result or throws the failure of {@code future}. A timeout or an interrupt is
   * UNAVAILABLE.
   */
  public <T> T awaitResult(Future<T> future, String subject) {
    if (!awaitCompletion(future)) {
      throw PitonException.unavailable("timeout while waiting for " + subject);
    }
    if (future.state() == Future.State.SUCCESS) {
      return future.resultNow();
    }
    Throwable cause = future.exceptionNow();
    throw cause instanceof RuntimeException failure ? failure : new IllegalStateException(cause);
  }

  /** Returns whether {@code future} completed in time, normally or not. */
  public boolean awaitCompletion(Future<?> future) {
    try {
      future.get(getRemainingNanos(), TimeUnit.NANOSECONDS);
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
      return semaphore.tryAcquire(permitCount, getRemainingNanos(), TimeUnit.NANOSECONDS);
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
