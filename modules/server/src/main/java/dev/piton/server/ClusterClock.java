package dev.piton.server;

import dev.piton.io.RawClock;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A cache's estimate of the time of a majority of the stores. It does not use the wall clock, and
 * does not expire, so that it also holds during a partition. Thread-safe.
 */
final class ClusterClock {
  private static final Duration MAX_SKEW = Duration.ofSeconds(10);

  /** The stores' time at which this machine booted; null until the upstream reports a time. */
  private volatile @Nullable Instant bootTime;

  void recordTime(Instant time) {
    bootTime = time.minusNanos(RawClock.readBootNanos());
  }

  Optional<Instant> findClusterTime() {
    return Optional.ofNullable(bootTime).map(time -> time.plusNanos(RawClock.readBootNanos()));
  }

  /** Returns {@code localTime} unless the stores' time contradicts it. */
  Instant correctTime(Instant localTime) {
    return findClusterTime()
        .filter(time -> Duration.between(time, localTime).abs().compareTo(MAX_SKEW) > 0)
        .orElse(localTime);
  }
}
