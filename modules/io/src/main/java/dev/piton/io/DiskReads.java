package dev.piton.io;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Runs the reads of one database without letting its disk exhaust the threads that the process
 * shares: the carriers of virtual threads, which a native call pins, and the common pool.
 *
 * <p>While reads are fast they run on the caller's thread, because a hand-off costs more than a
 * page cache hit. While they are slow they run on threads of their own. A watchdog adds a shared
 * thread for each one that a read blocked before the change was detected. Thread-safe.
 */
public final class DiskReads implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final int MAX_OFFLOADED_COUNT = 256;
  private static final int MAX_ADDED_WORKER_COUNT =
      MAX_OFFLOADED_COUNT + Runtime.getRuntime().availableProcessors();

  /** The mean latency above which reads are offloaded: several times the cost of a hand-off. */
  private static final long SLOW_MEAN_NANOS = 200_000;

  private static final int MEAN_SAMPLE_COUNT = 256;

  /** One preemption or collection pause must not make the mean slow. */
  private static final long MAX_SAMPLE_NANOS = 16_000_000;

  private enum ThreadKind {
    CARRIER,
    COMMON_POOL,
    DEDICATED
  }

  /** A read in progress, compared by identity. */
  private static final class RunningRead {
    final ThreadKind threadKind;
    volatile long startTick;

    RunningRead(ThreadKind threadKind, long startTick) {
      this.threadKind = threadKind;
      this.startTick = startTick;
    }
  }

  private final Duration timeout;
  private final Set<RunningRead> runningReads = ConcurrentHashMap.newKeySet(1024);
  private final Semaphore offloadPermits = new Semaphore(MAX_OFFLOADED_COUNT);
  private final Thread watchdog;

  /** Ages are counted in ticks, so that a pause of the whole process is not a stall. */
  private volatile long tick;

  private volatile long stallTicks;

  /** A moving average. Concurrent updates may lose samples. */
  private volatile long meanNanos;

  private volatile boolean isClosed;

  /**
   * @param timeout how long a virtual thread waits for an offloaded read
   */
  public DiskReads(Duration timeout) {
    this.timeout = timeout;
    watchdog = Thread.ofPlatform().name("piton-disk-watchdog").daemon().start(this::runWatchdog);
  }

  /**
   * Returns whether {@link #runRead} would offload, so that a lookup in memory should precede it.
   */
  public boolean isOffloading() {
    return (meanNanos > SLOW_MEAN_NANOS || stallTicks > 0)
        && getThreadKind() != ThreadKind.DEDICATED;
  }

  /** Returns the age of the oldest read in progress, rounded down to 100 ms. */
  public Duration getStallTime() {
    return TICK.multipliedBy(stallTicks);
  }

  /**
   * Runs {@code read}, which must hold its own locks: it may continue after a timeout.
   *
   * @throws TimeoutException only on a shared thread, if this read or another exceeds the timeout
   */
  public <T, E extends Exception> T runRead(BlockingCalls.Call<T, E> read)
      throws E, TimeoutException {
    ThreadKind threadKind = getThreadKind();
    if (!isOffloading()) {
      return trackRead(read, threadKind, threadKind != ThreadKind.DEDICATED);
    }
    if (threadKind == ThreadKind.COMMON_POOL && getStallTime().compareTo(timeout) < 0) {
      // The watchdog counts this read: the pool adds no spare while a hung worker looks active.
      return BlockingCalls.runCompensated(() -> trackRead(read, threadKind, true));
    }
    return runOffloadedRead(read);
  }

  /** Runs a read that rarely blocks on this thread, which the watchdog replaces if it does. */
  public <T, E extends Exception> T runInlineRead(BlockingCalls.Call<T, E> read) throws E {
    return trackRead(read, getThreadKind(), false);
  }

  /**
   * As {@link #runRead}, but always on another thread, so that the timeout applies to every caller.
   */
  public <T, E extends Exception> T runOffloadedRead(BlockingCalls.Call<T, E> read)
      throws E, TimeoutException {
    BlockingCalls.Call<T, E> offloaded = () -> trackRead(read, ThreadKind.DEDICATED, true);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    if (getStallTime().compareTo(timeout) >= 0 || !acquirePermit()) {
      throw new TimeoutException("disk reads have exceeded timeout=" + timeout);
    }
    CompletableFuture<T> result;
    try {
      result = BlockingCalls.startCall(offloaded);
    } catch (OutOfMemoryError e) {
      offloadPermits.release();
      throw new TimeoutException("cannot start a thread for a disk read: " + e.getMessage());
    }
    var _ = result.whenComplete((_, _) -> offloadPermits.release());
    if (!awaitUninterruptibly(result, deadlineNanos)) {
      throw new TimeoutException("a disk read has exceeded timeout=" + timeout);
    }
    return BlockingCalls.<T, E>awaitResult(result);
  }

  /** Unlike a join, this starts no spare thread in the common pool, which has a limit on those. */
  private static boolean awaitUninterruptibly(CompletableFuture<?> result, long deadlineNanos) {
    Thread waiter = Thread.currentThread();
    var _ = result.whenComplete((_, _) -> LockSupport.unpark(waiter));
    boolean isInterrupted = false;
    while (!result.isDone() && deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      isInterrupted |= Thread.interrupted();
    }
    if (isInterrupted) {
      waiter.interrupt();
    }
    return result.isDone();
  }

  /**
   * Runs a read of any length without a timeout. It calls its argument after each step, and only a
   * long step is a stall.
   */
  public <T> T runSteps(Function<Runnable, T> read) throws TimeoutException {
    if (getStallTime().compareTo(timeout) >= 0) {
      throw new TimeoutException("disk reads have exceeded timeout=" + timeout);
    }
    var running = new RunningRead(ThreadKind.DEDICATED, tick);
    runningReads.add(running);
    try {
      return BlockingCalls.<T, RuntimeException>runCall(
          () -> read.apply(() -> running.startTick = tick));
    } finally {
      runningReads.remove(running);
    }
  }

  private boolean acquirePermit() {
    try {
      return offloadPermits.tryAcquire()
          || offloadPermits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private <T, E extends Exception> T trackRead(
      BlockingCalls.Call<T, E> read, ThreadKind threadKind, boolean isSampled) throws E {
    var running = new RunningRead(threadKind, tick);
    runningReads.add(running);
    long startNanos = System.nanoTime();
    try {
      return read.run();
    } finally {
      runningReads.remove(running);
      if (isSampled) {
        recordDuration(System.nanoTime() - startNanos);
      }
    }
  }

  private void recordDuration(long durationNanos) {
    long mean = meanNanos;
    // Fast reads of a fast disk write no shared cache line.
    if (Math.max(mean, durationNanos) > SLOW_MEAN_NANOS / 4) {
      meanNanos = mean + (Math.min(durationNanos, MAX_SAMPLE_NANOS) - mean) / MEAN_SAMPLE_COUNT;
    }
  }

  private static ThreadKind getThreadKind() {
    if (Thread.currentThread().isVirtual()) {
      return ThreadKind.CARRIER;
    }
    return ForkJoinPool.commonPool().equals(ForkJoinTask.getPool())
        ? ThreadKind.COMMON_POOL
        : ThreadKind.DEDICATED;
  }

  private void runWatchdog() {
    int addedCarrierCount = 0;
    int addedWorkerCount = 0;
    for (long currentTick = 0; !isClosed; currentTick++) {
      tick = currentTick;
      LockSupport.parkNanos(TICK.toNanos());
      long maxAge = 0;
      int carrierCount = 0;
      int workerCount = 0;
      for (RunningRead read : runningReads) {
        if (read.startTick < currentTick) {
          maxAge = Math.max(maxAge, currentTick - read.startTick);
          carrierCount += read.threadKind == ThreadKind.CARRIER ? 1 : 0;
          workerCount += read.threadKind == ThreadKind.COMMON_POOL ? 1 : 0;
        }
      }
      stallTicks = maxAge;
      workerCount = Math.min(workerCount, MAX_ADDED_WORKER_COUNT);
      resizePools(carrierCount - addedCarrierCount, workerCount - addedWorkerCount);
      addedCarrierCount = carrierCount;
      addedWorkerCount = workerCount;
      if (maxAge > 0) {
        BackgroundThreads.tryRun(DiskReads::signalPools);
      }
    }
    resizePools(-addedCarrierCount, -addedWorkerCount);
  }

  /**
   * A pool activates a thread only for a submission to an empty queue, so queued tasks can wait
   * despite spare parallelism. The submitting thread selects the queue, so each call uses a new
   * one.
   */
  private static void signalPools() {
    Thread.ofPlatform()
        .name("piton-pool-signal")
        .daemon()
        .start(() -> {
          Thread.startVirtualThread(() -> {});
          ForkJoinPool.commonPool().execute(() -> {});
        });
  }

  private static synchronized void resizePools(int carrierDelta, int workerDelta) {
    if (carrierDelta != 0) {
      var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
      scheduler.setParallelism(scheduler.getParallelism() + carrierDelta);
    }
    if (workerDelta != 0) {
      ForkJoinPool pool = ForkJoinPool.commonPool();
      pool.setParallelism(pool.getParallelism() + workerDelta);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(watchdog);
  }
}
