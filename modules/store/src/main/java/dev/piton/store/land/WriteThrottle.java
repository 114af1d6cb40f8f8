package dev.piton.store.land;

import dev.piton.api.Deadline;
import dev.piton.io.BlockingCalls;
import dev.piton.store.replication.StoreCounters;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Limits the rate of written bytes while a store frees space on a low disk. Writes can be much
 * faster than sealing, and a full disk leaves no space to seal in. Thread-safe.
 */
public final class WriteThrottle {
  /** No store asks for less, so ordinary lands are never delayed. */
  public static final long MIN_BYTES_PER_SECOND = 1 << 20;

  /** A smaller write may run ahead of the rate by {@link #MAX_WAIT}, so it passes large ones. */
  private static final int MAX_SMALL_WRITE_BYTES = 64 << 10;

  private static final Duration MAX_WAIT = Duration.ofSeconds(2);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final StoreCounters counters;
  private volatile LongSupplier rateSource = () -> Long.MAX_VALUE;
  private CompletableFuture<Long> sample = CompletableFuture.completedFuture(Long.MAX_VALUE);
  private Deadline nextSample = Deadline.after(Duration.ZERO);
  private long unsampledBytes;
  private long bytesPerSecond = Long.MAX_VALUE;

  /** When the admitted bytes have passed at the rate. */
  private Deadline drainTime = Deadline.after(Duration.ZERO);

  public WriteThrottle(StoreCounters counters) {
    this.counters = counters;
  }

  /** {@code source} returns bytes per second. It may block, and no write waits for it. */
  public void setRateSource(LongSupplier source) {
    rateSource = source;
  }

  /** Waits for at most {@link #MAX_WAIT}, and throws OVERLOADED if that would not suffice. */
  void awaitAdmission(int sizeBytes) {
    Duration delay = reserveBytes(sizeBytes);
    if (delay.isPositive()) {
      Deadline.after(delay).sleepUntilExpired();
    }
  }

  /** Returns the time for which the write must wait. */
  synchronized Duration reserveBytes(int sizeBytes) {
    unsampledBytes += sizeBytes;
    if (sample.isDone()) {
      bytesPerSecond = sample.isCompletedExceptionally() ? Long.MAX_VALUE : sample.resultNow();
      if (nextSample.isExpired() && unsampledBytes >= MIN_BYTES_PER_SECOND / 4) {
        sample = BlockingCalls.startCall(rateSource::getAsLong);
        nextSample = Deadline.after(SAMPLE_INTERVAL);
        unsampledBytes = 0;
      }
    }
    if (bytesPerSecond == Long.MAX_VALUE) {
      return Duration.ZERO;
    }
    Duration backlog = Duration.ofNanos(Math.max(0, drainTime.getRemainingNanos()));
    Duration delay = sizeBytes <= MAX_SMALL_WRITE_BYTES ? backlog.minus(MAX_WAIT) : backlog;
    if (delay.compareTo(MAX_WAIT) > 0) {
      throw counters.shedRequest(
          "a store's disk is low, and writes are limited to bytes_per_second="
              + bytesPerSecond
              + " while it frees space");
    }
    drainTime =
        Deadline.after(backlog.plus(Duration.ofSeconds(sizeBytes).dividedBy(bytesPerSecond)));
    return delay;
  }
}
