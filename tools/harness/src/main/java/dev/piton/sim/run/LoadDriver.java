package dev.piton.sim.run;

import dev.piton.sim.report.LatencyRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Workers that repeat an operation, for load that is not a trace. In a closed loop a worker starts
 * an operation when its last one ends. In an open loop operations are due at a fixed rate, and
 * latency counts from that time, so a stall shows in every operation that it delays.
 */
public final class LoadDriver implements AutoCloseable {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** Calls with the same {@code workerIndex} never overlap. */
  public interface Step {
    /** Returns false if it abandoned the operation at the {@link System#nanoTime} deadline. */
    boolean runOperation(int workerIndex, long deadlineNanos)
        throws IOException, InterruptedException;
  }

  /** The operations that were not abandoned, and the time until the last one ended. */
  public record Result(LatencyRecorder latencies, double seconds) {
    public double getRatePerSecond() {
      return latencies.getCount() / seconds;
    }
  }

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final CompletionService<Integer> workers = new ExecutorCompletionService<>(executor);
  private final LatencyRecorder latencies = new LatencyRecorder();
  private final long startNanos = System.nanoTime();
  private final int workerCount;

  /** No operation is due at or after this offset from {@code startNanos}. */
  private volatile long endOffsetNanos;

  /** A null {@code ratePerSecond} selects a closed loop. */
  private LoadDriver(
      int workerCount, @Nullable Integer ratePerSecond, long durationNanos, Step step) {
    this.workerCount = workerCount;
    endOffsetNanos = durationNanos;
    for (int index = 0; index < workerCount; index++) {
      int workerIndex = index;
      Future<Integer> _ =
          workers.submit(() -> {
            runWorker(workerIndex, ratePerSecond, step);
            return workerIndex;
          });
    }
  }

  /** Starts operations for {@code duration} and waits for the last, or throws the first failure. */
  public static Result runClosedLoop(int workerCount, Duration duration, Step step)
      throws IOException, InterruptedException {
    try (LoadDriver driver = new LoadDriver(workerCount, null, duration.toNanos(), step)) {
      return driver.waitForWorkers();
    }
  }

  /** As {@link #runClosedLoop}, at a fixed rate. The workers take the operations round-robin. */
  public static Result runOpenLoop(int workerCount, int ratePerSecond, Duration duration, Step step)
      throws IOException, InterruptedException {
    try (LoadDriver driver = new LoadDriver(workerCount, ratePerSecond, duration.toNanos(), step)) {
      return driver.waitForWorkers();
    }
  }

  /** Runs until {@link #stopWorkers}. */
  public static LoadDriver startOpenLoop(int workerCount, int ratePerSecond, Step step) {
    return new LoadDriver(workerCount, ratePerSecond, Long.MAX_VALUE, step);
  }

  /** Waits for the operations that are already due, or throws the first failure. */
  public LatencyRecorder stopWorkers() throws IOException, InterruptedException {
    endOffsetNanos = System.nanoTime() - startNanos;
    return waitForWorkers().latencies();
  }

  private void runWorker(int workerIndex, @Nullable Integer ratePerSecond, Step step)
      throws IOException, InterruptedException {
    long deadlineNanos = ratePerSecond == null ? startNanos + endOffsetNanos : Long.MAX_VALUE;
    for (long operationIndex = workerIndex; ; operationIndex += workerCount) {
      long dueOffsetNanos;
      if (ratePerSecond != null) {
        dueOffsetNanos = operationIndex * NANOS_PER_SECOND / ratePerSecond;
      } else {
        // The first operation starts however late the worker is scheduled.
        dueOffsetNanos = operationIndex == workerIndex ? 0 : System.nanoTime() - startNanos;
      }
      if (dueOffsetNanos >= endOffsetNanos) {
        return;
      }
      if (ratePerSecond != null) {
        Thread.sleep(Duration.ofNanos(startNanos + dueOffsetNanos - System.nanoTime()));
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (step.runOperation(workerIndex, deadlineNanos)) {
        latencies.addNanos(System.nanoTime() - startNanos - dueOffsetNanos);
      }
    }
  }

  private Result waitForWorkers() throws IOException, InterruptedException {
    try {
      for (int index = 0; index < workerCount; index++) {
        workers.take().get();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new IOException(String.valueOf(e.getCause()), e);
    }
    return new Result(latencies, (System.nanoTime() - startNanos) / 1e9);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
