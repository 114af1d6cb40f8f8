package dev.piton.api;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Supplier;

/** Uploads content that can be read again, and so can fail over. */
public final class BlobUploads {
  /** Counts from the first failure, and outlasts an election. */
  private static final Duration CLIENT_RETRY_TIMEOUT = Duration.ofSeconds(12);

  /** With the last attempt's {@link RequestContext#TIMEOUT}, a node still responds within 10 s. */
  private static final Duration NODE_RETRY_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration MIN_BACKOFF = Duration.ofMillis(50);
  private static final int MAX_BACKOFF_SHIFT = 5;

  private BlobUploads() {}

  /** As {@link Repository#putBlob}, but repeats after a transient error. Closes each stream. */
  public static BlobRef putBlob(
      Repository repository, Caller caller, BlobId id, Supplier<? extends InputStream> content) {
    Deadline deadline = null;
    for (int retryCount = 0; ; retryCount++) {
      try (InputStream input = content.get()) {
        return repository.putBlob(caller, id, input);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (PitonException e) {
        deadline = deadline != null ? deadline : Deadline.after(computeRetryTimeout());
        Duration backoff = MIN_BACKOFF.multipliedBy(1L << Math.min(retryCount, MAX_BACKOFF_SHIFT));
        // After an overload, only one other node is tried.
        boolean isRepeatable =
            e.getCode() == ErrorCode.UNAVAILABLE
                || (e.getCode() == ErrorCode.OVERLOADED && retryCount == 0);
        if (!isRepeatable
            || deadline.getRemainingNanos() < backoff.toNanos()
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        Deadline.after(backoff).sleepUntilExpired();
      }
    }
  }

  /** On a node, the time that the failed attempt spent without progress counts. */
  private static Duration computeRetryTimeout() {
    if (!RequestContext.CURRENT.isBound()) {
      return CLIENT_RETRY_TIMEOUT;
    }
    long idleNanos =
        RequestContext.TIMEOUT.toNanos()
            - RequestContext.CURRENT.get().getDeadline().getRemainingNanos();
    return NODE_RETRY_TIMEOUT.minusNanos(Math.max(0, idleNanos));
  }
}
