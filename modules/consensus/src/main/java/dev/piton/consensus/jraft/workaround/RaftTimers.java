package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The service provider for SOFAJRaft's timers. The default ones run every millisecond while idle.
 */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
  /** Bound while a node creates its timers, since this factory is process-wide. */
  public static final ScopedValue<Elections> ELECTIONS = ScopedValue.newInstance();

  private static final int CHECKS_PER_TIMEOUT = 4;

  @Override
  public Timer createTimer(String name) {
    return new SleepingTimer(name, 1, () -> {}, () -> false);
  }

  /**
   * A heartbeat does not reset the election timer: each expiry checks whether the leader has been
   * unresponsive for the election timeout. Checking more often shortens detection from up to twice
   * the timeout, without making it more sensitive.
   */
  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new SleepingTimer(
        name, CHECKS_PER_TIMEOUT, () -> {}, ELECTIONS.get()::isAwaitingCandidate);
  }

  /** Ends a candidacy soon after it is lost, and no sooner. */
  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    Elections elections = ELECTIONS.get();
    return new SleepingTimer(
        name, CHECKS_PER_TIMEOUT, elections::startCandidacy, elections::isCandidacyUndecided);
  }

  private static final class SleepingTimer implements Timer {
    private final ScheduledThreadPoolExecutor executor;
    private final int delayDivisor;

    private final Runnable startListener;
    private final BooleanSupplier isPostponed;

    /**
     * @param isPostponed whether an expiry waits for another delay instead of running its task
     */
    SleepingTimer(
        String name, int delayDivisor, Runnable startListener, BooleanSupplier isPostponed) {
      this.startListener = startListener;
      this.isPostponed = isPostponed;
      this.delayDivisor = delayDivisor;
      executor =
          new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().name(name).factory());
      executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      var timeout = new ScheduledTimeout(this, task);
      startListener.run();
      scheduleExpiry(timeout, unit.toNanos(delay) / delayDivisor);
      return timeout;
    }

    private void scheduleExpiry(ScheduledTimeout timeout, long delayNanos) {
      var _ =
          executor.schedule(
              () -> {
                if (!timeout.isCancelled() && isPostponed.getAsBoolean()) {
                  scheduleExpiry(timeout, delayNanos);
                } else if (timeout.expiry.complete(null)) {
                  timeout.task.run(timeout);
                }
                return timeout;
              },
              delayNanos,
              TimeUnit.NANOSECONDS);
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
    private final CompletableFuture<Void> expiry = new CompletableFuture<>();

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
      return expiry.isDone() && !expiry.isCancelled();
    }

    @Override
    public boolean isCancelled() {
      return expiry.isCancelled();
    }

    @Override
    public boolean cancel() {
      return expiry.cancel(false);
    }
  }
}
