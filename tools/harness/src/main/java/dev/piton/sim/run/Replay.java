package dev.piton.sim.run;

import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ReadPlan.Access;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts each job when it is due, however long earlier jobs take: the load is open-loop. One thread
 * calls {@link #startJob} and {@link #startReplacement} in trace order, and then {@link #drain}.
 */
public final class Replay implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);

  /** Stops a host's node and deletes its state. Returns once the new node is ready. */
  public interface HostReplacer {
    void replaceHost(SimulatedHost host) throws IOException, InterruptedException;
  }

  /** A node, which several hosts of the trace may share. */
  private static final class Machine {
    /** Jobs and replacements that may not have ended. */
    final List<CompletableFuture<?>> tasks = new ArrayList<>();

    CompletableFuture<?> lastReplacement = CompletableFuture.completedFuture(null);
  }

  private final JobRunner runner;
  private final long startMicros;
  private final Semaphore permits;
  private final @Nullable Access largeJobAccess;
  private final Map<String, Machine> machines = new HashMap<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * Creates a replay whose time 0 is {@code startMicros}.
   *
   * @param maxJobCount bounds memory; a job that finds so many in flight counts as an error
   * @param largeJobAccess replaces that of each large job, unless it is null
   */
  public Replay(
      JobRunner runner, long startMicros, int maxJobCount, @Nullable Access largeJobAccess) {
    this.runner = runner;
    this.startMicros = startMicros;
    this.largeJobAccess = largeJobAccess;
    permits = new Semaphore(maxJobCount);
  }

  /** Blocks until the job is due, and starts it. It waits for a replacement of its host. */
  public void startJob(SimulatedHost host, TraceEvent.Job tracedJob) throws InterruptedException {
    TraceEvent.Job job =
        tracedJob.operation() == Operation.LARGE
                && largeJobAccess != null
                && tracedJob instanceof TraceEvent.Read read
                && read.plan() != null
            ? read.withPlan(read.plan().withAccess(largeJobAccess))
            : tracedJob;
    long dueMicros = startMicros + job.atMicros();
    RunClock.sleepUntil(dueMicros);
    Machine machine = getMachine(host);
    if (!permits.tryAcquire()) {
      runner.skipJob(host, job, dueMicros, "the load generator has too many jobs in flight");
    } else {
      var _ =
          startTask(
              machine,
              machine.lastReplacement,
              () -> {
                try {
                  runner.runJob(host, job, Phase.REPLAY, dueMicros);
                } finally {
                  permits.release();
                }
              });
    }
  }

  /** Blocks until {@code event} is due. The host is replaced once its earlier jobs have ended. */
  public void startReplacement(
      SimulatedHost host, TraceEvent.Replacement event, HostReplacer replacer)
      throws InterruptedException {
    long dueMicros = startMicros + event.atMicros();
    RunClock.sleepUntil(dueMicros);
    Machine machine = getMachine(host);
    machine.lastReplacement =
        startTask(
            machine,
            CompletableFuture.allOf(machine.tasks.toArray(CompletableFuture<?>[]::new)),
            () -> runner.replaceHost(host, event, dueMicros, replacer));
  }

  private Machine getMachine(SimulatedHost host) {
    return machines.computeIfAbsent(host.getMachineName(), _ -> new Machine());
  }

  /** The result completes normally once {@code task} has ended in any way. */
  private CompletableFuture<?> startTask(
      Machine machine, CompletableFuture<?> predecessor, Runnable task) {
    CompletableFuture<?> end = new CompletableFuture<>();
    machine.tasks.removeIf(CompletableFuture::isDone);
    machine.tasks.add(end);
    executor.execute(() -> {
      try {
        // An interrupt ends the predecessor too, and stays pending for the task.
        predecessor.join();
        task.run();
      } finally {
        end.complete(null);
      }
    });
    return end;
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
