package dev.piton.cache.upstream;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** How the outcome of a load passes from the request that runs it to those that joined it. */
public final class SharedLoads {
  private SharedLoads() {}

  /** Precedes claiming or joining a load, and returns the deadline for it. */
  public static Deadline beginLoad() {
    RequestContext context = RequestContext.getCurrent();
    context.beginUpstreamWork();
    return context.getDeadline();
  }

  /**
   * Waits for a load that another request started, and returns null if its failure says nothing
   * about this request. Only a transient failure is shared: the other request may have started
   * before what this one names was created.
   */
  public static <T> @Nullable T joinLoad(Future<T> load, Deadline deadline, String subject) {
    try {
      return deadline.awaitResult(load, subject);
    } catch (CancellationException _) {
      return null;
    } catch (PitonException e) {
      if (e.getCode().isTransient()) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Passes the failure of the calling thread's load to those who joined it. If the caller was
   * interrupted or reached its own deadline, the load is cancelled instead, and one of them claims
   * it again.
   */
  public static void shareFailure(CompletableFuture<?> load, RuntimeException failure) {
    if (Thread.currentThread().isInterrupted()
        || RequestContext.getCurrent().getDeadline().isExpired()) {
      load.cancel(false);
    } else if (failure instanceof PitonException) {
      load.completeExceptionally(failure);
    }
  }
}
