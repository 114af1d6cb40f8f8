package dev.piton.cache.upstream;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.api.RequestWaits;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How the outcome of a load passes from the request that runs it to those that joined it. */
public final class SharedLoads {
  /** Each tier gives the next up to 500 ms less, so the caller's own timeout arrives this early. */
  private static final long TIMEOUT_MARGIN_NANOS = Duration.ofSeconds(2).toNanos();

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
    return joinLoad(load, deadline, subject, true, () -> deadline);
  }

  /**
   * @param mayLendSlot false while the request holds objects
   * @param stallTime the time, which the load's progress moves, from which this returns null
   */
  public static <T> @Nullable T joinLoad(
      Future<T> load,
      Deadline deadline,
      String subject,
      boolean mayLendSlot,
      Supplier<Deadline> stallTime) {
    try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.UPSTREAM)) {
      return SharedLoads.<@Nullable T>runLendingSlot(
          mayLendSlot && !load.isDone() && !stallTime.get().isExpired(),
          () -> {
            T result =
                awaitStall(load, deadline, stallTime) ? null : deadline.awaitResult(load, subject);
            if (result == null) {
              RequestContext.getCurrent().recordStall();
            }
            return result;
          });
    } catch (CancellationException _) {
      return null;
    } catch (PitonException e) {
      if (e.getCode().isTransient()) {
        throw e;
      }
      return null;
    }
  }

  /** Returns whether {@code stallTime} passed before the end of {@code load} and the deadline. */
  private static boolean awaitStall(
      Future<?> load, Deadline deadline, Supplier<Deadline> stallTime) {
    while (!load.isDone() && !deadline.isExpired()) {
      Deadline stall = stallTime.get();
      if (stall.nanos() - deadline.nanos() >= 0) {
        deadline.awaitCompletion(load);
      } else if (stall.isExpired()) {
        return true;
      } else {
        stall.awaitCompletion(load);
      }
    }
    return false;
  }

  /** Runs {@code wait} as in {@link RequestContext#offerSlot}, if {@code mayLendSlot}. */
  static <T extends @Nullable Object> T runLendingSlot(boolean mayLendSlot, Supplier<T> wait) {
    RequestContext context = RequestContext.getCurrent();
    if (mayLendSlot) {
      context.offerSlot();
    }
    T result;
    try {
      result = wait.get();
    } catch (RuntimeException e) {
      context.recordFailedWait(e);
      throw e;
    }
    context.reclaimSlot();
    return result;
  }

  /**
   * Passes the failure of the calling thread's load to those who joined it. If it concerns only the
   * caller, the load is cancelled instead, and one of them claims it again.
   */
  public static void shareFailure(CompletableFuture<?> load, RuntimeException failure) {
    if (failure instanceof MemoryLimitException || isCallerEnding()) {
      load.cancel(false);
    } else if (failure instanceof PitonException) {
      load.completeExceptionally(failure);
    }
  }

  /**
   * Runs {@code action}, which must not block, after {@code delay} unless the result is completed
   * first.
   */
  public static CompletableFuture<Boolean> startTimer(Duration delay, Runnable action) {
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    var _ =
        timer
            .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(hasExpired -> {
              if (hasExpired) {
                action.run();
              }
            });
    return timer;
  }

  private static boolean isCallerEnding() {
    RequestContext context = RequestContext.getCurrent();
    try {
      context.checkDeadline();
    } catch (PitonException _) {
      return true;
    }
    return Thread.currentThread().isInterrupted()
        || context.getDeadline().getRemainingNanos() < TIMEOUT_MARGIN_NANOS;
  }
}
