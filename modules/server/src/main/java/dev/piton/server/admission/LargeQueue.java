package dev.piton.server.admission;

import dev.piton.api.JobScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The large responses that run or wait, in order of arrival. From their measured progress it
 * forecasts whether a waiting job can be served in time. Work is in the unit of {@link
 * JobScheduler}. Thread-safe.
 */
final class LargeQueue {
  /** A job is served within this, plus {@link #SOLO_TIME_FACTOR} times its time alone. */
  private static final double BASE_SECONDS = 60;

  private static final double SOLO_TIME_FACTOR = 10;

  /** For the time alone, so that a host that makes no progress does not lengthen the limit. */
  private static final double MIN_BYTES_PER_SECOND = 16 << 20;

  /** For a response whose work is unknown before it runs, such as a Git clone. */
  private static final Duration UNKNOWN_WORK_TIMEOUT = Duration.ofMinutes(10);

  /** One response. Only its own thread updates it. */
  final class Entry {
    private final boolean isJob;
    private final long arrivalNanos = clock.getAsLong();
    private final long arrivalJobBytes = jobBytes.sum();
    private volatile long doneBytes;
    private volatile long remainingBytes;
    private volatile long startDoneBytes;
    private volatile long startNanos;
    private volatile boolean isRunning;

    private Entry(boolean isJob) {
      this.isJob = isJob;
    }

    /** {@code newRemainingBytes} is 0 if it is unknown. */
    void recordWork(long newDoneBytes, long newRemainingBytes) {
      if (isJob && isRunning) {
        jobBytes.add(newDoneBytes - doneBytes);
      }
      doneBytes = newDoneBytes;
      remainingBytes = newRemainingBytes;
    }

    void markRunning() {
      startNanos = clock.getAsLong();
      startDoneBytes = doneBytes;
      isRunning = true;
    }

    /**
     * Returns how long after its arrival the response may still wait, or null if it should be
     * refused now. The caller has waited for some seconds, over which the rates are measured.
     */
    @Nullable Duration forecastTimeout() {
      if (!isJob) {
        return UNKNOWN_WORK_TIMEOUT;
      }
      double waitedSeconds = toSeconds(clock.getAsLong() - arrivalNanos);
      double jobRate = (jobBytes.sum() - arrivalJobBytes) / waitedSeconds;
      double soloSeconds = remainingBytes / Math.max(jobRate, MIN_BYTES_PER_SECOND);
      double limitSeconds = BASE_SECONDS + SOLO_TIME_FACTOR * soloSeconds;
      return isRunning || waitedSeconds + forecastSeconds(this, jobRate) <= limitSeconds
          ? Duration.ofMillis((long) (1000 * limitSeconds))
          : null;
    }

    void remove() {
      synchronized (LargeQueue.this) {
        entries.remove(this);
      }
    }
  }

  private final int slotCount;
  private final LongSupplier clock;
  private final Set<Entry> entries = new LinkedHashSet<>();
  private final LongAdder jobBytes = new LongAdder();

  LargeQueue(int slotCount, LongSupplier clock) {
    this.slotCount = slotCount;
    this.clock = clock;
  }

  /** {@code isJob} tells whether the {@link JobScheduler} paces the response. */
  synchronized Entry addEntry(boolean isJob) {
    Entry entry = new Entry(isJob);
    entries.add(entry);
    return entry;
  }

  /**
   * Jobs share the host, least remaining work first, while each other response keeps its own rate.
   * A burst that fits in the slots is judged only by its start.
   */
  private double forecastSeconds(Entry waiter, double measuredJobRate) {
    List<Long> jobs = new ArrayList<>();
    List<Double> slotSeconds = new ArrayList<>();
    int queuedAheadCount = 0;
    long precedingBytes = waiter.remainingBytes;
    boolean isAhead = true;
    for (Entry other : listEntries()) {
      isAhead &= other != waiter;
      if (!other.isRunning && !isAhead) {
        continue;
      }
      queuedAheadCount += other.isRunning ? 0 : 1;
      if (other.isJob) {
        precedingBytes += Math.min(other.remainingBytes, waiter.remainingBytes);
      }
      if (other.isRunning && other.isJob) {
        jobs.add(other.remainingBytes);
      } else if (other.isRunning) {
        double runSeconds = toSeconds(clock.getAsLong() - other.startNanos);
        slotSeconds.add(
            other.remainingBytes
                * runSeconds
                / Math.max(1, other.doneBytes - other.startDoneBytes));
      }
    }
    double jobRate =
        jobs.isEmpty()
            ? Math.max(measuredJobRate, MIN_BYTES_PER_SECOND)
            : Math.max(measuredJobRate, 1);
    int runningCount = jobs.size() + slotSeconds.size();
    if (!jobs.isEmpty()) {
      slotSeconds.add(Collections.min(jobs) / jobRate);
    }
    // From the first free slot on, the jobs ahead pass through it at the rate of jobs.
    double startSeconds = slotSeconds.isEmpty() ? 0 : Collections.min(slotSeconds);
    if (runningCount + queuedAheadCount < slotCount) {
      return startSeconds;
    }
    return (jobs.isEmpty() ? startSeconds : 0) + precedingBytes / jobRate;
  }

  private synchronized List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  private static double toSeconds(long durationNanos) {
    return Math.max(durationNanos, 1) / 1e9;
  }
}
