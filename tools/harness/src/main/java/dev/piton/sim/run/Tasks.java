package dev.piton.sim.run;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/** Runs blocking set-up work in parallel. */
public final class Tasks {
  private static final int MAX_CONCURRENCY = 32;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Work on one item. */
  public interface Task<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  /** Work that can be repeated. */
  public interface Step<T> {
    T run() throws InterruptedException;
  }

  private Tasks() {}

  /** Repeats {@code step} while Piton is unavailable or overloaded, for a bounded time. */
  public static <T> T retryTransient(Step<T> step) throws InterruptedException {
    return retryStep(step, ErrorCode::isTransient);
  }

  /** As {@link #retryTransient}, but also while the request is rejected as invalid. */
  public static <T> T retryRejected(Step<T> step) throws InterruptedException {
    return retryStep(step, code -> code.isTransient() || code == ErrorCode.INVALID_REQUEST);
  }

  private static <T> T retryStep(Step<T> step, Predicate<ErrorCode> isRetried)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      try {
        return step.run();
      } catch (PitonException e) {
        if (!isRetried.test(e.getCode()) || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Returns once {@code task} has run for every item, or throws the first failure. */
  public static <T> void runAll(Collection<T> items, Task<T> task) throws InterruptedException {
    runAll(items, MAX_CONCURRENCY, task);
  }

  /** As {@link #runAll(Collection, Task)}, for up to {@code concurrency} items at a time. */
  public static <T> void runAll(Collection<T> items, int concurrency, Task<T> task)
      throws InterruptedException {
    ExecutorService executor =
        Executors.newFixedThreadPool(concurrency, Thread.ofVirtual().factory());
    try {
      List<Callable<Void>> calls =
          items.stream()
              .<Callable<Void>>map(item ->
                  () -> {
                    task.run(item);
                    return null;
                  })
              .toList();
      for (Future<Void> result : executor.invokeAll(calls)) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case RuntimeException failure -> failure;
        case IOException failure -> new UncheckedIOException(failure);
        case null, default -> new IllegalStateException(e);
      };
    } finally {
      executor.shutdownNow();
    }
  }
}
