package dev.piton.consensus.replica;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The service provider for SOFAJRaft's timers. Its own wake up every millisecond while idle. */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
  private static final int ELECTION_CHECKS_PER_TIMEOUT = 4;
  private static final int MAX_BACKOFF_FACTOR = 16;
  private static final long BACKOFF_RESET_NANOS = TimeUnit.SECONDS.toNanos(20);

  @Override
  public Timer createTimer(String name) {
    return new SleepingTimer(name, false, 1);
  }

  /**
   * A heartbeat does not reset the election timer: each expiry checks whether the leader has been
   * silent for the election timeout. Checking more often shortens detection from up to twice the
   * timeout, without making it more sensitive.
   */
  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new SleepingTimer(name, false, ELECTION_CHECKS_PER_TIMEOUT);
  }

  /** An election needs three syncs in a row, which on slow disks outlast any fixed timeout. */
  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return new SleepingTimer(name, true, 1);
  }

  private static final class SleepingTimer implements Timer {
    private final ScheduledThreadPoolExecutor executor;
    private final int delayDivisor;

    private final boolean backingOff;
    private int backoffFactor = 1;
    private long lastExpiryNanos = System.nanoTime();

    /**
     * @param backingOff whether each recent expiry doubles the delay
     */
    SleepingTimer(String name, boolean backingOff, int delayDivisor) {
      this.backingOff = backingOff;
      this.delayDivisor = delayDivisor;
      executor =
          new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().name(name).factory());
      executor.setRemoveOnCancelPolicy(true);
      executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      var timeout = new ScheduledTimeout(this, task);
      timeout.future =
          executor.schedule(
              () -> {
                recordExpiry();
                task.run(timeout);
                return timeout;
              },
              unit.toNanos(delay) * getBackoffFactor() / delayDivisor,
              TimeUnit.NANOSECONDS);
      return timeout;
    }

    private synchronized void recordExpiry() {
      if (backingOff) {
        backoffFactor = Math.min(2 * getBackoffFactor(), MAX_BACKOFF_FACTOR);
        lastExpiryNanos = System.nanoTime();
      }
    }

    private synchronized int getBackoffFactor() {
      return System.nanoTime() - lastExpiryNanos > BACKOFF_RESET_NANOS ? 1 : backoffFactor;
    }

    @Override
    public Set<Timeout> stop() {
      executor.shutdown();
      return Set.of();
    }
  }

  private static final class ScheduledTimeout implements Timeout {
    private final Timer timer;
    private final TimerTask task;
    private volatile Future<?> future = new CompletableFuture<>();

    ScheduledTimeout(Timer timer, TimerTask task) {
      this.timer = timer;
      this.task = task;
    }

    @Override
    public Timer timer() {
      return timer;
    }

    @Override
    public TimerTask task() {
      return task;
    }

    @Override
    public boolean isExpired() {
      return future.isDone() && !future.isCancelled();
    }

    @Override
    public boolean isCancelled() {
      return future.isCancelled();
    }

    @Override
    public boolean cancel() {
      return future.cancel(false);
    }
  }
}
