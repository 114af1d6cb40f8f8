package dev.piton.api;

import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Least remaining work first, among the commands that a host runs. A job pauses between its steps
 * while smaller ones need all cores, and its process then idles for lack of input. The kernel's
 * priorities cannot do this: each job has its own control group, and virtual threads share their
 * carriers. See journal/shortest-job-first.md.
 *
 * <p>Work is measured in bytes, with {@link #FILE_WEIGHT_BYTES} for each file. Thread-safe.
 */
public final class JobScheduler {
  /** Creating a file costs about as much as decoding and writing this much content. */
  public static final long FILE_WEIGHT_BYTES = 16 << 10;

  /** The job of the calling thread. */
  public static final ScopedValue<Job> CURRENT = ScopedValue.newInstance();

  /** Each job keeps two processes busy. */
  public static final JobScheduler SHARED =
      new JobScheduler(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), System::nanoTime);

  /** Jobs up to this size run first, and in order of arrival, which has the shortest tail. */
  static final long SMALL_JOB_BYTES = 16 << 20;

  /** The remaining work from which {@link #yieldToSmallJobs} does not wait for a job. */
  static final long LARGE_JOB_BYTES = 32 << 20;

  /** The work between two checks, about a millisecond. A job with less never pauses. */
  static final long STEP_BYTES = 256 << 10;

  /** Ensures progress, well within the stall timeouts of the job and of the upstream. */
  static final long MAX_PAUSE_NANOS = Duration.ofMillis(250).toNanos();

  /** A job whose pauses add up to this is starved. Steps alone would write 64 files a second. */
  static final long STARVATION_NANOS = Duration.ofSeconds(5).toNanos();

  /** The extra work of all starved jobs together in each {@link #MAX_PAUSE_NANOS}. */
  static final long MAX_STARVED_STEP_BYTES = 4 << 20;

  /**
   * The host cannot see whether a job's process computes or waits. So a job counts as runnable for
   * a lease, which its work extends at the rate of a slow machine. A job with a slow reader or a
   * slow disk therefore delays others only in proportion to its work.
   */
  static final long LEASE_NANOS_PER_BYTE = 16;

  static final long START_LEASE_NANOS = Duration.ofMillis(20).toNanos();
  static final long MAX_LEASE_NANOS = Duration.ofMillis(50).toNanos();

  private final int maxRunningCount;
  private final LongSupplier clock;
  private final NavigableSet<Job> jobs =
      new TreeSet<>(Comparator.comparingLong(Job::computeRank).thenComparingLong(job -> job.id));
  private long nextId;
  private long lastGrantNanos;
  private volatile boolean isBusyWithSmallJobs;

  JobScheduler(int maxRunningCount, LongSupplier clock) {
    this.maxRunningCount = maxRunningCount;
    this.clock = clock;
    lastGrantNanos = clock.getAsLong();
  }

  /** Adds a job of unknown size, which is the smallest until it proves otherwise. */
  public Job beginJob() {
    return addJob(0);
  }

  public static @Nullable Job findCurrentJob() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** Reports an estimate of the remaining work of the current job, if there is one. */
  public static void expectWork(long sizeBytes) {
    if (CURRENT.isBound()) {
      CURRENT.get().expectWork(sizeBytes);
    }
  }

  /** Reports work that the current job, if there is one, is about to do. This may pause it. */
  public static void beginWork(long sizeBytes) {
    if (CURRENT.isBound()) {
      CURRENT.get().beginWork(sizeBytes);
    }
  }

  /**
   * Pauses work that belongs to no command, such as that of a mount, while small jobs need all
   * cores. The caller must hold nothing that those may wait for.
   */
  public static void yieldToSmallJobs() {
    SHARED.awaitSmallJobs();
  }

  void awaitSmallJobs() {
    if (isBusyWithSmallJobs) {
      try (Job job = addJob(LARGE_JOB_BYTES)) {
        job.awaitTurn();
      }
    }
  }

  private synchronized Job addJob(long sizeBytes) {
    Job job = new Job(nextId++);
    job.expectWork(sizeBytes);
    return job;
  }

  /** Returns the extra work for starved jobs that has accrued since the last call. */
  private synchronized long grantStarvedBytes() {
    long nowNanos = clock.getAsLong();
    long elapsedNanos = Math.min(nowNanos - lastGrantNanos, MAX_PAUSE_NANOS);
    lastGrantNanos = nowNanos;
    return MAX_STARVED_STEP_BYTES * elapsedNanos / MAX_PAUSE_NANOS;
  }

  /** Resumes the paused jobs that are among the first runnable ones. */
  private synchronized void resumeJobs() {
    long nowNanos = clock.getAsLong();
    int runningCount = 0;
    for (Job job : jobs) {
      Thread thread = job.pausedThread;
      if (thread != null) {
        job.endPause();
        if (!thread.equals(Thread.currentThread())) {
          LockSupport.unpark(thread);
        }
      }
      if (!job.isBlocked && job.leaseEndNanos - nowNanos > 0 && ++runningCount == maxRunningCount) {
        isBusyWithSmallJobs = job.computeRank() < LARGE_JOB_BYTES;
        return;
      }
    }
    isBusyWithSmallJobs = false;
  }

  /** One command. Its methods other than {@link #isSmall} are for that command's thread. */
  public final class Job implements AutoCloseable {
    private final long id;
    private long expectedBytes;
    private long doneBytes;
    private boolean isBlocked;
    private long leaseEndNanos = clock.getAsLong() + START_LEASE_NANOS;
    private volatile @Nullable Thread pausedThread;
    private long stepBytes;
    private long extraStepBytes;
    private long pausedNanos;

    private Job(long id) {
      this.id = id;
    }

    public boolean isSmall() {
      synchronized (JobScheduler.this) {
        return computeRank() < 0;
      }
    }

    /** A job that has exceeded its estimate, or has none, probably needs as much again. */
    private long computeRank() {
      return doneBytes + Math.max(0, expectedBytes) <= SMALL_JOB_BYTES
          ? -1
          : Math.abs(expectedBytes);
    }

    void expectWork(long sizeBytes) {
      updateWork(doneBytes, sizeBytes);
    }

    void beginWork(long sizeBytes) {
      stepBytes += sizeBytes;
      if (stepBytes >= STEP_BYTES + extraStepBytes) {
        extraStepBytes = 0;
        updateWork(doneBytes + stepBytes, expectedBytes - stepBytes);
        awaitTurn();
      }
    }

    private void updateWork(long newDoneBytes, long newExpectedBytes) {
      synchronized (JobScheduler.this) {
        jobs.remove(this);
        doneBytes = newDoneBytes;
        expectedBytes = newExpectedBytes;
        jobs.add(this);
        resumeJobs();
      }
    }

    /** Marks a wait for which the job needs no core, in the host or in its process. */
    void setBlocked(boolean value) {
      synchronized (JobScheduler.this) {
        isBlocked = value;
        if (!value) {
          leaseEndNanos = Math.max(leaseEndNanos, clock.getAsLong() + START_LEASE_NANOS);
        }
        resumeJobs();
      }
    }

    private void awaitTurn() {
      synchronized (JobScheduler.this) {
        pausedThread = Thread.currentThread();
        resumeJobs();
      }
      if (pausedThread == null) {
        return;
      }
      long startNanos = clock.getAsLong();
      while (pausedThread != null) {
        // Nothing signals the end of another job's lease.
        LockSupport.parkNanos(this, START_LEASE_NANOS);
        synchronized (JobScheduler.this) {
          resumeJobs();
          if (pausedThread != null
              && (clock.getAsLong() - startNanos >= MAX_PAUSE_NANOS
                  || Thread.currentThread().isInterrupted())) {
            endPause();
          }
        }
      }
      long durationNanos = clock.getAsLong() - startNanos;
      pausedNanos += durationNanos;
      if (pausedNanos >= STARVATION_NANOS) {
        extraStepBytes = grantStarvedBytes();
      }
      if (RequestWaits.CURRENT.isBound()) {
        RequestWaits.CURRENT.get().addNanos(RequestWaits.Cause.ADMISSION, durationNanos);
      }
    }

    private void endPause() {
      long nowNanos = clock.getAsLong();
      long remainingNanos = Math.max(0, leaseEndNanos - nowNanos);
      long earnedNanos = LEASE_NANOS_PER_BYTE * Math.max(stepBytes, STEP_BYTES);
      leaseEndNanos = nowNanos + Math.min(MAX_LEASE_NANOS, remainingNanos + earnedNanos);
      stepBytes = 0;
      pausedThread = null;
    }

    @Override
    public void close() {
      synchronized (JobScheduler.this) {
        jobs.remove(this);
        resumeJobs();
      }
    }
  }
}
