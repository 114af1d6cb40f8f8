package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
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

  public VisibilityPolicy {
    minRoundTripNanos = Map.copyOf(minRoundTripNanos);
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
