package dev.piton.api;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Starts the short blocking tasks that a job waits for. While few run, each gets a pooled platform
 * thread: the kernel preempts it, so a small answer does not wait for a checkout on one core, and
 * its timed waits do not wake the timer thread of virtual threads. The others get virtual threads,
 * so a task never queues. See journal/host-threads.md. Thread-safe.
 */
public final class TaskThreads {
  private static final int MAX_PLATFORM_THREAD_COUNT = 16;
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private static final Executor EXECUTOR =
      new ThreadPoolExecutor(
          0,
          MAX_PLATFORM_THREAD_COUNT,
          IDLE_TIMEOUT_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("task").daemon().factory(),
          (task, _) -> Thread.startVirtualThread(task));

  private TaskThreads() {}

  public static void startTask(Runnable task) {
    EXECUTOR.execute(task);
  }
}
