package dev.piton.workspace.files;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs one caller's file system work on a shared pool. The caller runs every task that the pool has
 * no capacity for or has not started, so it never waits behind another group, and a task may open a
 * group of its own. After a failure the remaining tasks are skipped. Not thread-safe.
 */
final class TaskGroup implements AutoCloseable {
  private static final int THREAD_COUNT = Math.min(Runtime.getRuntime().availableProcessors(), 16);

  /** On one core a second thread would only add context switches. */
  static final boolean IS_PARALLEL = THREAD_COUNT > 1;

  private static final int MAX_PENDING_TASK_COUNT = IS_PARALLEL ? 4 * THREAD_COUNT : 0;
  private static final Semaphore POOL_PERMITS = new Semaphore(MAX_PENDING_TASK_COUNT);

  /** Platform threads, since a native call would pin a virtual thread's carrier. */
  private static final Executor POOL =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("file-worker-", 0).factory());

  private final Deque<Task> tasks = new ArrayDeque<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Throws the failure of an earlier task, if it is known by now. */
  void submitTask(Runnable action) {
    throwFailure();
    if (!POOL_PERMITS.tryAcquire()) {
      runTask(action);
      return;
    }
    tasks.removeIf(task -> task.completion.isDone());
    Task task = new Task(action);
    tasks.add(task);
    POOL.execute(() -> {
      task.runOnce();
      POOL_PERMITS.release();
    });
  }

  /** Runs {@code action} on this thread, and records its failure like that of any task. */
  void runTask(Runnable action) {
    try {
      if (failure.get() == null) {
        action.run();
      }
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
    }
  }

  /** Waits for every task, and throws the first failure. The group stays usable. */
  void awaitTasks() {
    tasks.reversed().forEach(Task::runOnce);
    joinTasks();
    throwFailure();
  }

  /** Drops the tasks that have not started and waits for the others, whatever the interrupts. */
  @Override
  public void close() {
    tasks.forEach(Task::skipTask);
    joinTasks();
  }

  private void joinTasks() {
    tasks.forEach(task -> task.completion.join());
    tasks.clear();
  }

  private void throwFailure() {
    if (failure.get() instanceof Error error) {
      throw error;
    }
    if (failure.get() instanceof RuntimeException exception) {
      throw exception;
    }
  }

  private final class Task {
    private final Runnable action;
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();

    Task(Runnable action) {
      this.action = action;
    }

    void runOnce() {
      if (isClaimed.compareAndSet(false, true)) {
        runTask(action);
        completion.complete(null);
      }
    }

    void skipTask() {
      if (isClaimed.compareAndSet(false, true)) {
        completion.complete(null);
      }
    }
  }
}
