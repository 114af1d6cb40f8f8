package dev.piton.io;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;

/** Runs file system and native calls, which pin a virtual thread's carrier, on platform threads. */
public final class BlockingCalls {
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("piton-disk-", 0).daemon().factory());

  /** A call that may wait for a disk. */
  @FunctionalInterface
  public interface Call<T, E extends Exception> {
    T run() throws E;
  }

  private BlockingCalls() {}

  /** Waits for {@code call} without a timeout, and ignores interrupts. */
  public static <T, E extends Exception> T runCall(Call<T, E> call) throws E {
    if (!Thread.currentThread().isVirtual()) {
      return call.run();
    }
    CompletableFuture<T> result;
    try {
      result = startCall(call);
    } catch (OutOfMemoryError _) {
      return call.run(); // The process cannot start a thread now.
    }
    return BlockingCalls.<T, E>awaitResult(result);
  }

  /** The caller bounds the number of calls in progress. */
  public static <T> CompletableFuture<T> startCall(Call<T, ?> call) {
    var result = new CompletableFuture<T>();
    EXECUTOR.execute(() -> completeResult(result, call));
    return result;
  }

  /** Runs {@code call} on this pool thread, while the pool activates a spare one. */
  static <T, E extends Exception> T runCompensated(Call<T, E> call) throws E {
    var result = new CompletableFuture<T>();
    try {
      ForkJoinPool.managedBlock(
          new ForkJoinPool.ManagedBlocker() {
            @Override
            public boolean block() {
              completeResult(result, call);
              return true;
            }

            @Override
            public boolean isReleasable() {
              return result.isDone();
            }
          });
    } catch (RejectedExecutionException _) {
      return call.run(); // The pool has no spare thread left.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return call.run();
    }
    return BlockingCalls.<T, E>awaitResult(result);
  }

  private static <T> void completeResult(CompletableFuture<T> result, Call<T, ?> call) {
    try {
      result.complete(call.run());
    } catch (Exception | Error e) {
      result.completeExceptionally(new CompletionException(e));
    }
  }

  @SuppressWarnings("unchecked") // A call's only checked exception is E.
  public static <T, E extends Exception> T awaitResult(CompletableFuture<T> result) throws E {
    try {
      return result.join();
    } catch (CompletionException e) {
      if (result.exceptionNow() instanceof Error error) {
        throw error;
      }
      throw (E) result.exceptionNow();
    }
  }
}
