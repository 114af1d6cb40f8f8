package dev.piton.server.observability;

import java.util.concurrent.TimeUnit;

/** Permits a number of events in each second of the monotonic clock. Thread-safe. */
public final class RateLimit {
  private final int countPerSecond;
  private long windowSecond;
  private int windowCount;

  public RateLimit(int countPerSecond) {
    this.countPerSecond = countPerSecond;
  }

  public int getCountPerSecond() {
    return countPerSecond;
  }

  public synchronized boolean tryAcquire() {
    long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    if (second != windowSecond) {
      windowSecond = second;
      windowCount = 0;
    }
    return ++windowCount <= countPerSecond;
  }
}
