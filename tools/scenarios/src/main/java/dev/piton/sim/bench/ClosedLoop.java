package dev.piton.sim.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The result of workers that each start an operation as soon as their last one has ended. */
record ClosedLoop(Latencies latencies, double seconds) {
  /** Calls with the same {@code workerIndex} never overlap. */
  interface Step {
    /** Returns false if it abandoned the operation at the {@link System#nanoTime} deadline. */
    boolean runOperation(int workerIndex, long deadlineNanos)
        throws IOException, InterruptedException;
  }

  /** Starts operations for {@code duration} and waits for the last, or throws the first failure. */
  static ClosedLoop runWorkers(int workerCount, Duration duration, Step step)
      throws IOException, InterruptedException {
    Latencies latencies = new Latencies();
    long startNanos = System.nanoTime();
    long deadlineNanos = startNanos + duration.toNanos();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<Integer> workers = new ExecutorCompletionService<>(executor);
      for (int index = 0; index < workerCount; index++) {
        int workerIndex = index;
        Future<Integer> _ =
            workers.submit(() -> {
              // The first operation starts however late the worker is scheduled.
              for (long now = startNanos; now - deadlineNanos < 0; now = System.nanoTime()) {
                if (Thread.interrupted()) {
                  throw new InterruptedException();
                }
                if (step.runOperation(workerIndex, deadlineNanos)) {
                  latencies.addNanos(System.nanoTime() - now);
                }
              }
              return workerIndex;
            });
      }
      try {
        for (int index = 0; index < workerCount; index++) {
          workers.take().get();
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException failure) {
          throw failure;
        }
        throw new IOException(String.valueOf(e.getCause()), e);
      } finally {
        executor.shutdownNow();
      }
    }
    return new ClosedLoop(latencies, (System.nanoTime() - startNanos) / 1e9);
  }

  double getRatePerSecond() {
    return latencies.getCount() / seconds;
  }
}
