package dev.piton.server.http;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The requests that a drain waits for, and those whose endpoint is running. Thread-safe. */
final class ActiveCalls {
  private final AtomicInteger unfinishedCount = new AtomicInteger();
  private final Set<ApiCall> runningCalls = ConcurrentHashMap.newKeySet();
  private volatile boolean isDraining;

  boolean isDraining() {
    return isDraining;
  }

  void addUnfinishedCount(int delta) {
    unfinishedCount.addAndGet(delta);
  }

  void addRunningCall(ApiCall call) {
    runningCalls.add(call);
  }

  void removeRunningCall(ApiCall call) {
    runningCalls.remove(call);
  }

  void forEachRunningCall(Consumer<ApiCall> action) {
    runningCalls.forEach(action);
  }

  void drainRequests(Duration timeout) throws InterruptedException {
    isDraining = true;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (unfinishedCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(10);
    }
  }
}
