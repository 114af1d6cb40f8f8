package dev.piton.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Least remaining work first, among the commands and the mounts of a host. A job pauses between its
 * steps while smaller ones need all cores, and its process then idles for lack of input. The
 * kernel's priorities cannot do this: each job has its own control group, and virtual threads share
 * their carriers. See journal/shortest-job-first.md.
 *
 * <p>Work is measured in bytes, with {@link #FILE_WEIGHT_BYTES} for each file. Thread-safe.
 */
public final class JobScheduler {
  /** Creating a file costs about as much as decoding and writing this much content. */
  public static final long FILE_WEIGHT_BYTES = 16 << 10;

  /** The job of the calling thread. */
  public static final ScopedValue<Job> CURRENT = ScopedValue.newInstance();

  public static final JobScheduler SHARED =
      new JobScheduler(Runtime.getRuntime().availableProcessors(), System::nanoTime);

  /** Jobs up to this size run first, and in order of arrival, which has the shortest tail. */
  static final long SMALL_JOB_BYTES = 16 << 20;

  /** The work between two checks, about a millisecond. A job with less never pauses. */
  public static final long STEP_BYTES = 256 << 10;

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

  private final int coreCount;
  private final LongSupplier clock;
  private final NavigableSet<Job> jobs =
      new TreeSet<>(Comparator.comparingLong(Job::computeRank).thenComparingLong(job -> job.id));
  private long nextId;
  private long lastGrantNanos;

  public JobScheduler(int coreCount, LongSupplier clock) {
    this.coreCount = coreCount;
    this.clock = clock;
    lastGrantNanos = clock.getAsLong();
  }

  /** Adds a job of unknown size, which is the smallest until it proves otherwise. */
  public Job beginJob() {
    return addJob(0, false);
  }

  /**
   * Adds the readers of a mount, which never rank as a small job. Nothing reports their end, so the
   * scheduler drops the job whenever its lease has expired, and it needs no {@link Job#close}.
   */
  public Job beginMountJob(long sizeBytes) {
    return addJob(sizeBytes, true);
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

  private synchronized Job addJob(long sizeBytes, boolean isMount) {
    Job job = new Job(nextId++, isMount);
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
    int busyCoreCount = 0;
    for (Iterator<Job> iterator = jobs.iterator();
        iterator.hasNext() && busyCoreCount < coreCount; ) {
      Job job = iterator.next();
      if (job.isPaused) {
        job.endPause();
      }
      if (!job.isBlocked && job.leaseEndNanos - nowNanos > 0) {
        // A command runs beside its process, whereas a mount's reader waits for each reply.
        busyCoreCount += job.isMount ? 1 : 2;
      } else if (job.isMount) {
        iterator.remove();
      }
    }
  }

  /** A command or a mount. Thread-safe, except for {@link #beginWork}. */
  public final class Job implements AutoCloseable {
    private final long id;
    private final boolean isMount;
    private final List<Thread> pausedThreads = new ArrayList<>();
    private long expectedBytes;
    private long doneBytes;
    private boolean isBlocked;
    private long leaseEndNanos = clock.getAsLong() + START_LEASE_NANOS;
    private boolean isPaused;

    /** The work for which the end of the current pause extends the lease. */
    private long unleasedBytes;

    private long stepBytes;
    private long extraStepBytes;
    private long pausedNanos;

    private Job(long id, boolean isMount) {
      this.id = id;
      this.isMount = isMount;
    }

    public boolean isSmall() {
      return getRank() < 0;
    }

    public long getDoneBytes() {
      synchronized (JobScheduler.this) {
        return doneBytes;
      }
    }

    /** A job with a lower rank runs earlier. */
    public long getRank() {
      synchronized (JobScheduler.this) {
        return computeRank();
      }
    }

    /** A job that has exceeded its estimate, or has none, probably needs as much again. */
    private long computeRank() {
      return !isMount && doneBytes + Math.max(0, expectedBytes) <= SMALL_JOB_BYTES
          ? -1
          : Math.abs(expectedBytes);
    }

    void expectWork(long sizeBytes) {
      updateWork(doneBytes, sizeBytes);
    }

    void beginWork(long sizeBytes) {
      stepBytes += sizeBytes;
      if (stepBytes >= STEP_BYTES + extraStepBytes && !tryBeginWork(0)) {
        awaitTurn();
      }
    }

    /** Reports work without pausing. On false, {@link #awaitTurn} must precede that work. */
    public boolean tryBeginWork(long sizeBytes) {
      synchronized (JobScheduler.this) {
        stepBytes += sizeBytes;
        if (stepBytes < STEP_BYTES + extraStepBytes) {
          return true;
        }
        unleasedBytes += stepBytes;
        isPaused = true;
        updateWork(doneBytes + stepBytes, expectedBytes - stepBytes);
        stepBytes = 0;
        extraStepBytes = 0;
        return !isPaused;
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
    public void setBlocked(boolean value) {
      synchronized (JobScheduler.this) {
        isBlocked = value;
        if (!value) {
          leaseEndNanos = Math.max(leaseEndNanos, clock.getAsLong() + START_LEASE_NANOS);
          jobs.add(this);
        }
        resumeJobs();
      }
    }

    /** Waits while jobs of lower ranks need all cores, for {@link #MAX_PAUSE_NANOS} at most. */
    public void awaitTurn() {
      Thread thread = Thread.currentThread();
      long startNanos = clock.getAsLong();
      synchronized (JobScheduler.this) {
        isPaused = true;
        pausedThreads.add(thread);
        jobs.add(this);
      }
      while (!tryResume(thread, startNanos)) {
        // Nothing signals the end of another job's lease.
        LockSupport.parkNanos(this, START_LEASE_NANOS);
      }
      long durationNanos = clock.getAsLong() - startNanos;
      synchronized (JobScheduler.this) {
        pausedNanos += durationNanos;
        if (pausedNanos >= STARVATION_NANOS) {
          extraStepBytes = Math.max(extraStepBytes, grantStarvedBytes());
        }
      }
      if (RequestWaits.CURRENT.isBound()) {
        RequestWaits.CURRENT.get().addNanos(RequestWaits.Cause.ADMISSION, durationNanos);
      }
    }

    private boolean tryResume(Thread thread, long startNanos) {
      synchronized (JobScheduler.this) {
        resumeJobs();
        if (pausedThreads.contains(thread)
            && (clock.getAsLong() - startNanos >= MAX_PAUSE_NANOS || thread.isInterrupted())) {
          endPause();
        }
        return !pausedThreads.contains(thread);
      }
    }

    private void endPause() {
      long nowNanos = clock.getAsLong();
      long remainingNanos = Math.max(0, leaseEndNanos - nowNanos);
      long earnedNanos = LEASE_NANOS_PER_BYTE * Math.max(unleasedBytes, STEP_BYTES);
      // The end of a mount's job shows only in the expiry of its lease.
      long maxNanos = isMount ? START_LEASE_NANOS : MAX_LEASE_NANOS;
      leaseEndNanos = nowNanos + Math.min(maxNanos, remainingNanos + earnedNanos);
      unleasedBytes = 0;
      isPaused = false;
      pausedThreads.remove(Thread.currentThread());
      pausedThreads.forEach(LockSupport::unpark);
      pausedThreads.clear();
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
