package dev.piton.sim.trace;

import java.util.Arrays;
import java.util.Locale;

/**
 * The nodes that a fault hits.
 *
 * @param index the region or host number; 0 for a kind that takes none
 */
public record FaultTarget(Kind kind, int index) {
  /** The forms of a target. */
  public enum Kind {
    STORE_LEADER,
    STORE_FOLLOWER,
    CENTRAL_CACHE,
    REGION_CACHE,
    REGION,
    HOST;

    public boolean isStore() {
      return this == STORE_LEADER || this == STORE_FOLLOWER;
    }

    private boolean isIndexed() {
      return this == REGION_CACHE || this == REGION || this == HOST;
    }

    private String getWireName() {
      return TraceFields.formatKeyword(this);
    }
  }

  /**
   * Parses a target such as {@code store-leader} or {@code region:1}.
   *
   * @throws IllegalArgumentException with what was expected instead
   */
  public static FaultTarget parse(String text) {
    String[] parts = text.strip().toLowerCase(Locale.ROOT).split(":", -1);
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(candidate -> candidate.getWireName().equals(parts[0]))
            .filter(candidate -> parts.length == (candidate.isIndexed() ? 2 : 1))
            .findFirst()
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "store-leader, store-follower, central-cache, region-cache:R, region:R or"
                        + " host:N"));
    if (!kind.isIndexed()) {
      return new FaultTarget(kind, 0);
    }
    int limit = kind == Kind.HOST ? TraceReader.MAX_HOST_COUNT : TraceEvent.REGION_COUNT;
    if (!parts[1].matches("[0-9]{1,9}") || Integer.parseInt(parts[1]) >= limit) {
      throw new IllegalArgumentException("an index from 0 to " + (limit - 1));
    }
    return new FaultTarget(kind, Integer.parseInt(parts[1]));
  }

  @Override
  public String toString() {
    return kind.getWireName() + (kind.isIndexed() ? ":" + index : "");
  }
}
