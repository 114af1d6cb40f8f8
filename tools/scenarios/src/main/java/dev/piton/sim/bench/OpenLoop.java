package dev.piton.sim.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Workers that start operations on a fixed schedule. A latency counts from the scheduled time, so a
 * stall shows in every operation that it delays.
 */
final class OpenLoop implements AutoCloseable {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<Integer>> workers = new ArrayList<>();
  private final Latencies latencies = new Latencies();
  private final long startNanos = System.nanoTime();
  private volatile long endOffsetNanos = Long.MAX_VALUE;

  OpenLoop(int workerCount, int ratePerSecond, ClosedLoop.Step step) {
    long intervalNanos = Duration.ofSeconds(1).toNanos() / ratePerSecond;
    for (int index = 0; index < workerCount; index++) {
      int workerIndex = index;
      workers.add(
          executor.submit(() -> {
            for (long offset = workerIndex * intervalNanos;
                offset < endOffsetNanos;
                offset += workerCount * intervalNanos) {
              Thread.sleep(Duration.ofNanos(startNanos + offset - System.nanoTime()));
              step.runOperation(workerIndex, Long.MAX_VALUE);
              latencies.addNanos(System.nanoTime() - startNanos - offset);
            }
            return workerIndex;
          }));
    }
  }

  /** Waits for the operations that are already due, or throws the first failure. */
  Latencies stopWorkers() throws IOException, InterruptedException {
    endOffsetNanos = System.nanoTime() - startNanos;
    try {
      for (Future<Integer> worker : workers) {
        worker.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
    return latencies;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
