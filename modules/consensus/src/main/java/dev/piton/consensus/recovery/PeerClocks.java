package dev.piton.consensus.recovery;

import dev.piton.consensus.LogStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The peers' wall clocks, from their responses to probes. Each sample advances with the monotonic
 * clock, so a step of the local wall clock is detected at once, without another probe. Thread-safe.
 */
final class PeerClocks {
  /** Several probe intervals. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(10);

  /** Limits a sample's error to half of it, also if this process was paused during the probe. */
  private static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(2);

  private record Sample(long timeMillis, long localNanos) {}

  private final String nodeId;
  private final Map<String, Sample> samples = new ConcurrentHashMap<>();

  PeerClocks(String nodeId) {
    this.nodeId = nodeId;
  }

  /** {@code peerId} read {@code timeMillis} between {@code startNanos} and {@code endNanos}. */
  void recordSample(String peerId, long timeMillis, long startNanos, long endNanos) {
    long roundTripNanos = endNanos - startNanos;
    if (roundTripNanos <= MAX_ROUND_TRIP.toNanos()) {
      samples.put(peerId, new Sample(timeMillis, startNanos + roundTripNanos / 2));
    }
  }

  /** Implements {@code ReplicatedLog.findClockSkew} for the given readings of the local clocks. */
  Optional<Duration> findSkew(List<String> voterIds, long nowMillis, long nowNanos) {
    List<Long> skews = new ArrayList<>();
    for (String voterId : voterIds) {
      Sample sample = samples.get(voterId);
      if (voterId.equals(nodeId)) {
        skews.addFirst(0L); // The local clock is preferred if a majority agrees with it.
      } else if (sample != null && nowNanos - sample.localNanos() <= MAX_SAMPLE_AGE.toNanos()) {
        skews.add(nowMillis - sample.timeMillis() - (nowNanos - sample.localNanos()) / 1_000_000);
      }
    }
    return skews.stream()
        .filter(candidate ->
            skews.stream().filter(skew -> isTolerated(skew - candidate)).count()
                > voterIds.size() / 2)
        .findFirst()
        .map(skew -> Duration.ofMillis(isTolerated(skew) ? 0 : skew));
  }

  /** Returns the latest clock, if those of a majority are known. A sample of any age will do. */
  Optional<Instant> findLatestTime(List<String> voterIds, long nowMillis, long nowNanos) {
    List<Instant> times =
        voterIds.stream()
            .flatMap(id ->
                Stream.ofNullable(
                    id.equals(nodeId) ? new Sample(nowMillis, nowNanos) : samples.get(id)))
            .map(sample ->
                Instant.ofEpochMilli(sample.timeMillis()).plusNanos(nowNanos - sample.localNanos()))
            .toList();
    return times.size() > voterIds.size() / 2
        ? Optional.of(Collections.max(times))
        : Optional.empty();
  }

  private static boolean isTolerated(long skewMillis) {
    return Math.abs(skewMillis) <= LogStatus.MAX_CLOCK_SKEW.toMillis();
  }
}
