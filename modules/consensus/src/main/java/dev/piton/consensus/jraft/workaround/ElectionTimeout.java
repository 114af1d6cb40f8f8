package dev.piton.consensus.jraft.workaround;

import java.time.Duration;

/**
 * The election timeout, which grows while leaders keep being replaced. On machines that stall for
 * longer than a fixed timeout, every leader would be deposed before its first commit.
 *
 * <p>Each new term that is no handover adds a point, and each period without one removes one. One
 * failover can take three terms, so those leave the timeout unchanged. One thread records; any may
 * read.
 */
public final class ElectionTimeout {
  private static final int FREE_POINT_COUNT = 3;
  private static final int MAX_POINT_COUNT = 8;
  private static final int TIMEOUTS_PER_STABLE_PERIOD = 10;

  /** A leader that nobody hears steps down after two timeouts, and is replaced after a third. */
  private static final int MAX_FACTOR = 3;

  private final Duration baseTimeout;
  private volatile int pointCount;
  private volatile long handoverTerm = -1;
  private long lastTerm = -1;
  private long lastChangeNanos;

  public ElectionTimeout(Duration baseTimeout) {
    this.baseTimeout = baseTimeout;
  }

  public int getMillis() {
    int factor = Math.clamp(1 + pointCount - FREE_POINT_COUNT, 1, MAX_FACTOR);
    return Math.toIntExact(factor * baseTimeout.toMillis());
  }

  /** Records that a working leader has started the election of {@code term}. Thread-safe. */
  public void recordHandover(long term) {
    handoverTerm = term;
  }

  /** The owner calls it periodically. */
  public void recordTerm(long term, long nowNanos) {
    int points = pointCount;
    if (term != lastTerm && term == handoverTerm) {
      lastTerm = term;
    } else if (term != lastTerm) {
      pointCount = lastTerm < 0 ? 0 : Math.min(points + 1, MAX_POINT_COUNT);
      lastTerm = term;
      lastChangeNanos = nowNanos;
    } else if (nowNanos - lastChangeNanos > TIMEOUTS_PER_STABLE_PERIOD * baseTimeout.toNanos()) {
      pointCount = Math.max(points - 1, 0);
      lastChangeNanos = nowNanos;
    }
  }
}
