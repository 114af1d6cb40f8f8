package dev.piton.store;

import dev.piton.api.Deadline;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Limits sealing to a fraction of one core, and with it the rates of its allocations and disk
 * writes, which delay lands and reads. It counts CPU time, so it adds no pause on a machine that is
 * already saturated. Only the thread that seals may use it. See journal/sealing-pace.md.
 */
final class SealingPacer {
  /** The elapsed time of paced work, as a multiple of its CPU time. */
  static final int WALL_TO_CPU_RATIO = 4;

  static final Duration SLICE = Duration.ofMillis(5);

  /** Bounds the pause after a long call that had no step, and so the delay of a new request. */
  static final Duration MAX_PAUSE = Duration.ofSeconds(2);

  private final BooleanSupplier shouldPace;
  private final LongSupplier wallNanos;
  private final LongSupplier cpuNanos;
  private final Consumer<Duration> sleeper;
  private boolean isPaced;
  private long sliceStartNanos;
  private long sliceStartCpuNanos;

  /** {@code shouldPace} is evaluated once in each slice. */
  SealingPacer(BooleanSupplier shouldPace) {
    this(
        shouldPace,
        System::nanoTime,
        () -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
        pause -> Deadline.after(pause).sleepUntilExpired());
  }

  SealingPacer(
      BooleanSupplier shouldPace,
      LongSupplier wallNanos,
      LongSupplier cpuNanos,
      Consumer<Duration> sleeper) {
    this.shouldPace = shouldPace;
    this.wallNanos = wallNanos;
    this.cpuNanos = cpuNanos;
    this.sleeper = sleeper;
    this.sliceStartNanos = wallNanos.getAsLong();
  }

  /** At the end of a slice, sleeps until the slice has lasted its multiple of the CPU time. */
  void pauseIfDue() {
    long elapsedNanos = wallNanos.getAsLong() - sliceStartNanos;
    if (elapsedNanos < SLICE.toNanos()) {
      return;
    }
    long currentCpuNanos = cpuNanos.getAsLong();
    long pauseNanos = WALL_TO_CPU_RATIO * (currentCpuNanos - sliceStartCpuNanos) - elapsedNanos;
    isPaced = shouldPace.getAsBoolean();
    if (isPaced && pauseNanos > 0) {
      sleeper.accept(Duration.ofNanos(Math.min(pauseNanos, MAX_PAUSE.toNanos())));
    }
    sliceStartNanos = wallNanos.getAsLong();
    sliceStartCpuNanos = currentCpuNanos;
  }

  /** Returns an executor whose tasks run on the paced thread, or else in {@code pool}. */
  Executor wrapExecutor(Executor pool) {
    return task -> {
      if (isPaced) {
        task.run();
      } else {
        pool.execute(task);
      }
    };
  }
}
