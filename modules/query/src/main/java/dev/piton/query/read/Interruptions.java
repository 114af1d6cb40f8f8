package dev.piton.query.read;

import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;

/** Cancellation of long or blocking work by {@link Thread#interrupt}. */
public final class Interruptions {
  /** Runs on the working thread at each step of a query, so that a waiting client can be told. */
  public static final ScopedValue<Runnable> STEP_LISTENER = ScopedValue.newInstance();

  private Interruptions() {}

  /** Restores the interrupt status, and returns the error that ends {@code operation}. */
  public static PitonException createError(String operation, InterruptedException cause) {
    Thread.currentThread().interrupt();
    return PitonException.unavailable(operation + " was interrupted", cause);
  }

  /**
   * Throws UNAVAILABLE if the thread is interrupted or its request is over. Otherwise it yields,
   * because the scheduler does not preempt a virtual thread that computes.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding affects fairness, not correctness.
  public static void yieldOrCancel(String operation) {
    if (Thread.currentThread().isInterrupted()) {
      throw createError(operation, new InterruptedException());
    }
    RequestContext.getCurrent().checkDeadline();
    if (STEP_LISTENER.isBound()) {
      STEP_LISTENER.get().run();
    }
    if (Thread.currentThread().isVirtual()) {
      Thread.yield();
    }
  }
}
