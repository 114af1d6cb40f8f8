package dev.piton.sim.run;

import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.trace.TraceEvent;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Starts each job when it is due, however long earlier jobs take: the load is open-loop. One thread
 * calls {@link #startJob} in trace order and then {@link #drain}.
 */
public final class Replay implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);

  private final JobRunner runner;
  private final long startMicros;
  private final Semaphore permits;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * Creates a replay whose time 0 is {@code startMicros}.
   *
   * @param maxJobCount bounds memory; a job that finds so many in flight counts as an error
   */
  public Replay(JobRunner runner, long startMicros, int maxJobCount) {
    this.runner = runner;
    this.startMicros = startMicros;
    permits = new Semaphore(maxJobCount);
  }

  /** Blocks until the job is due, and starts it. */
  public void startJob(SimulatedHost host, TraceEvent.Job job) throws InterruptedException {
    long dueMicros = startMicros + job.atMicros();
    RunClock.sleepUntil(dueMicros);
    if (!permits.tryAcquire()) {
      runner.skipJob(host, job, dueMicros);
      return;
    }
    executor.execute(() -> {
      try {
        runner.runJob(host, job, Phase.REPLAY, dueMicros);
      } finally {
        permits.release();
      }
    });
  }

  /** Waits for the jobs in flight. Those that do not end in time are recorded as timeouts. */
  public void drain() throws InterruptedException {
    executor.shutdown();
    if (!executor.awaitTermination(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      executor.shutdownNow();
      executor.awaitTermination(CANCEL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
