package dev.piton.sim.run;

import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ReadPlan.Access;
import dev.piton.sim.trace.TraceEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts each job when it is due, however long earlier jobs take: the load is open-loop. One thread
 * calls {@link #startJob} in trace order and then {@link #drain}.
 */
public final class Replay implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);

  /** Each may hold 1 GB of disk until its files are deleted. */
  private static final int MAX_LARGE_JOBS_PER_HOST = 16;

  private final JobRunner runner;
  private final @Nullable Access largeJobAccess;

  /** By {@link SimulatedHost#getMachineName}. */
  private final Map<String, Semaphore> largeJobPermits = new HashMap<>();

  private final long startMicros;
  private final Semaphore permits;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * Creates a replay whose time 0 is {@code startMicros}.
   *
   * @param maxJobCount bounds memory; a job that finds so many in flight counts as an error
   * @param largeJobAccess replaces that of each large job, unless it is null
   */
  public Replay(
      JobRunner runner, long startMicros, int maxJobCount, @Nullable Access largeJobAccess) {
    this.largeJobAccess = largeJobAccess;
    this.runner = runner;
    this.startMicros = startMicros;
    permits = new Semaphore(maxJobCount);
  }

  /** Blocks until the job is due, and starts it. */
  public void startJob(SimulatedHost host, TraceEvent.Job tracedJob) throws InterruptedException {
    TraceEvent.Job job =
        largeJobAccess != null && tracedJob instanceof TraceEvent.Read read && read.plan() != null
            ? read.withPlan(read.plan().withAccess(largeJobAccess))
            : tracedJob;
    long dueMicros = startMicros + job.atMicros();
    RunClock.sleepUntil(dueMicros);
    if (!permits.tryAcquire()) {
      runner.skipJob(host, job, dueMicros, "the load generator has too many jobs in flight");
      return;
    }
    Semaphore hostPermits =
        job.operation() == Operation.LARGE
            ? largeJobPermits.computeIfAbsent(
                host.getMachineName(), _ -> new Semaphore(MAX_LARGE_JOBS_PER_HOST))
            : null;
    if (hostPermits != null && !hostPermits.tryAcquire()) {
      permits.release();
      runner.skipJob(host, job, dueMicros, "the host has too many large jobs in flight");
      return;
    }
    executor.execute(() -> {
      try {
        runner.runJob(host, job, Phase.REPLAY, dueMicros);
      } finally {
        permits.release();
        if (hostPermits != null) {
          hostPermits.release();
        }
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
