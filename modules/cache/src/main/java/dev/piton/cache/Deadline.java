package dev.piton.cache;

import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The time by which a request must have an answer or an explicit error. */
record Deadline(long nanos) {
  /** Below the promised 10 seconds, and above an upstream request's own timeout. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(8500);

  static Deadline ofRequest() {
    return after(REQUEST_TIMEOUT);
  }

  static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  long getRemainingNanos() {
    return nanos - System.nanoTime();
  }

  /**
   * Returns the result or throws the failure of {@code future}. A timeout or an interrupt is
   * UNAVAILABLE.
   */
  <T> T awaitResult(Future<T> future, String subject) {
    try {
      return future.get(getRemainingNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (TimeoutException e) {
      throw PitonException.unavailable("timeout while waiting for " + subject, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PitonException.unavailable("interrupted while waiting for " + subject, e);
    }
  }

  /**
   * Waits for a load that another request started, and returns null if its failure says nothing
   * about this request. Only a transient failure is shared: the other request may have started
   * before what this one names was created.
   */
  <T> @Nullable T joinLoad(Future<T> load, String subject) {
    try {
      return awaitResult(load, subject);
    } catch (PitonException e) {
      if (e.getCode().isTransient()) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Passes the failure of the calling thread's load to those who joined it, unless the load was
   * merely cancelled.
   */
  static void shareFailure(CompletableFuture<?> load, RuntimeException failure) {
    if (failure instanceof PitonException && !Thread.currentThread().isInterrupted()) {
      load.completeExceptionally(failure);
    }
  }
}
