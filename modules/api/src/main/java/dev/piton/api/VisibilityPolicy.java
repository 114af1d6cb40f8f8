package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The replicated parameters of scheduled visibility.
 *
 * @param delayNanos the time from applying a batch to its visibility. It affects latency only
 * @param minRoundTripNanos by region with local reads: its declared minimum round trip to any store
 */
public record VisibilityPolicy(long delayNanos, Map<Integer, Long> minRoundTripNanos) {
  /** No region reads locally: a batch is visible once it is applied, and no clock is read. */
  public static final VisibilityPolicy OFF = new VisibilityPolicy(0, Map.of());

  /** Covers a read index, the hops through a central cache, the poll interval and their jitter. */
  private static final Duration DELAY_MARGIN = Duration.ofMillis(80);

  public VisibilityPolicy {
    minRoundTripNanos = Map.copyOf(minRoundTripNanos);
  }

  /** Returns the policy for the regions that declare {@code minRoundTrips}. */
  public static VisibilityPolicy of(Map<Integer, Duration> minRoundTrips) {
    if (minRoundTrips.isEmpty()) {
      return OFF;
    }
    Map<Integer, Long> nanos = new HashMap<>();
    minRoundTrips.forEach((region, roundTrip) -> nanos.put(region, roundTrip.toNanos()));
    return new VisibilityPolicy(
        Collections.max(nanos.values()) / 2 + DELAY_MARGIN.toNanos(), nanos);
  }

  public boolean isEnabled() {
    return !minRoundTripNanos.isEmpty();
  }

  /** Returns the most that any node subtracts from its bound on the leader's clock. */
  public long getMaxCreditNanos() {
    return minRoundTripNanos.keySet().stream().mapToLong(this::getCreditNanos).max().orElse(0);
  }

  /** Returns half of the declared round trip of {@code region}, or 0 if it declares none. */
  public long getCreditNanos(int region) {
    return minRoundTripNanos.getOrDefault(region, 0L) / 2;
  }

  public void writeTo(Encoder encoder) {
    encoder
        .writeVarint(delayNanos)
        .writeList(
            new TreeMap<>(minRoundTripNanos).entrySet(),
            (entry, output) -> output.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
  }

  public static VisibilityPolicy readFrom(Decoder decoder) {
    long delayNanos = decoder.readVarint();
    Map<Integer, Long> nanos = new HashMap<>();
    decoder
        .readList(input -> Map.entry(input.readInt(), input.readVarint()))
        .forEach(entry -> nanos.put(entry.getKey(), entry.getValue()));
    return new VisibilityPolicy(delayNanos, nanos);
  }
}
