package dev.piton.client.transport;

import dev.piton.api.Deadline;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jetty.util.thread.ExecutionStrategy;
import org.eclipse.jetty.util.thread.Invocable;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/**
 * Jetty's threads in a client or a server. A thread parses what it has selected, and then runs the
 * threads of the {@link InlineScheduler} that it has woken. Thread-safe.
 */
public final class SelectorThreadPool extends QueuedThreadPool {
  /** A selector stays suspended for at most two of these. */
  private static final long WATCHDOG_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  private final Set<SelectorThread> threads = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isWatchdogIdle = new AtomicBoolean();
  private volatile @Nullable Thread watchdog;

  public SelectorThreadPool(String name, int maxThreadCount) {
    super(maxThreadCount, 2);
    setName(name);
    setDaemon(true);
    // With no reserved thread to pass its selector to, a thread parses what it has selected.
    setReservedThreads(0);
  }

  /**
   * Wraps the task that a selector made for {@code key}, so that the threads which it wakes run
   * inline. A selector with other ready sockets serves those first.
   */
  public static @Nullable Runnable wrapSelectedTask(@Nullable Runnable task, SelectionKey key) {
    if (task == null
        || !InlineScheduler.isEnabled()
        || !(Thread.currentThread() instanceof SelectorThread thread)
        || key.selector().selectedKeys().size() > 1
        || Invocable.getInvocationType(task) == Invocable.InvocationType.BLOCKING) {
      return task;
    }
    // A task that is not Invocable counts as blocking, so Jetty calls tryExecute next.
    thread.isSuspendingSelector = true;
    return () -> {
      try {
        Invocable.invokeNonBlocking(task);
      } finally {
        thread.runContinuations();
      }
    };
  }

  @Override
  public Thread newThread(Runnable runner) {
    SelectorThread thread =
        new SelectorThread(() -> {
          SelectorThread current = (SelectorThread) Thread.currentThread();
          threads.add(current);
          try {
            runner.run();
          } finally {
            threads.remove(current);
          }
        });
    thread.setDaemon(true);
    thread.setName(getName() + "-" + thread.threadId());
    return thread;
  }

  /**
   * Before a blocking task, Jetty offers the selector to another thread, and takes it back
   * afterwards if no thread has started it. This pool starts it only if the task takes long.
   */
  @Override
  public boolean tryExecute(Runnable task) {
    if (!(task instanceof ExecutionStrategy)) {
      // Jetty would start a platform thread for each failed request.
      try {
        execute(task);
        return true;
      } catch (RejectedExecutionException _) {
        return false;
      }
    }
    if (!(Thread.currentThread() instanceof SelectorThread thread && thread.isSuspendingSelector)) {
      return false;
    }
    thread.isSuspendingSelector = false;
    thread.suspendSelector(task);
    if (isWatchdogIdle.get() && isWatchdogIdle.compareAndSet(true, false)) {
      LockSupport.unpark(watchdog);
    }
    return true;
  }

  @Override
  protected void doStart() throws Exception {
    super.doStart();
    if (InlineScheduler.isEnabled()) {
      Thread thread =
          Thread.ofPlatform().name("watchdog-" + getName()).daemon().unstarted(this::runWatchdog);
      watchdog = thread;
      thread.start();
    }
  }

  @Override
  protected void doStop() throws Exception {
    Thread thread = watchdog;
    watchdog = null;
    LockSupport.unpark(thread);
    super.doStop();
  }

  private void runWatchdog() {
    while (watchdog != null) {
      // Set before the check, so that a task which the check misses unparks this thread.
      isWatchdogIdle.set(true);
      boolean isActive = false;
      for (SelectorThread thread : threads) {
        isActive |= thread.checkProgress(this);
      }
      if (isActive) {
        isWatchdogIdle.set(false);
        Deadline nextCheck = new Deadline(System.nanoTime() + WATCHDOG_INTERVAL_NANOS);
        while (!nextCheck.isExpired()) {
          LockSupport.parkNanos(nextCheck.getRemainingNanos());
        }
      } else {
        LockSupport.park();
      }
    }
  }
}
