package dev.piton.client.transport;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A thread of a {@link SelectorThreadPool}. After it has processed a socket's input, it runs the
 * virtual threads that this input made runnable. Meanwhile no thread polls its selector, so the
 * pool's watchdog gives the selector and the queue to other threads if that takes long.
 */
final class SelectorThread extends Thread {
  /** A longer queue is a backlog, which needs more processors and admission control's order. */
  private static final int MAX_QUEUE_LENGTH = 4;

  private final Queue<Runnable> continuations = new ConcurrentLinkedQueue<>();

  /** Resumes the selector. It is present while the current task may queue continuations. */
  private final AtomicReference<@Nullable Runnable> suspendedSelector = new AtomicReference<>();

  private volatile long taskCount;

  /** The watchdog's last reading of {@link #taskCount}. */
  private long observedTaskCount;

  /** Whether Jetty's next request for a thread is to replace this one at the selector. */
  boolean isSuspendingSelector;

  SelectorThread(Runnable task) {
    super(task);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes the count.
  void suspendSelector(Runnable selector) {
    taskCount++;
    suspendedSelector.set(selector);
  }

  /** Called on this thread, or on a virtual thread that it carries. */
  boolean offerContinuation(Runnable continuation) {
    if (suspendedSelector.get() == null) {
      return false;
    }
    continuations.add(continuation);
    // The second condition closes the race with the watchdog.
    if (continuations.size() > MAX_QUEUE_LENGTH || suspendedSelector.get() == null) {
      releaseContinuations();
    }
    return true;
  }

  void runContinuations() {
    try {
      for (Runnable next = continuations.poll(); next != null; next = continuations.poll()) {
        next.run();
      }
    } finally {
      suspendedSelector.set(null);
      releaseContinuations();
    }
  }

  /**
   * For the watchdog: hands over the selector and the queue if the task of the previous call is
   * still running. Returns whether a task has started since that call.
   */
  boolean checkProgress(Executor executor) {
    long count = taskCount;
    if (count != observedTaskCount) {
      observedTaskCount = count;
      return true;
    }
    Runnable selector = suspendedSelector.getAndSet(null);
    if (selector != null) {
      releaseContinuations();
      executor.execute(selector);
    }
    return false;
  }

  private void releaseContinuations() {
    for (Runnable next = continuations.poll(); next != null; next = continuations.poll()) {
      InlineScheduler.submitToCarriers(next);
    }
  }
}
