package dev.piton.sim.network;

import dev.piton.sim.OptionRanges;
import dev.piton.sim.trace.TraceEvent;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * The one-way delays between regions. Between regions 1 and 2, each has the sender's upstream
 * delay.
 *
 * @param asymmetricPaths by region; any other region has half of {@code roundTrip} in each
 *     direction
 */
public record RegionDelays(Duration roundTrip, Map<Integer, OneWayDelays> asymmetricPaths) {
  /** The delays toward region 0 and from it. */
  public record OneWayDelays(Duration upstream, Duration downstream) {}

  public RegionDelays {
    asymmetricPaths = Map.copyOf(asymmetricPaths);
    for (int region : asymmetricPaths.keySet()) {
      OptionRanges.checkRange("region", region, 1, TraceEvent.REGION_COUNT - 1);
    }
  }

  public static RegionDelays ofRoundTrip(Duration roundTrip) {
    return new RegionDelays(roundTrip, Map.of());
  }

  /** Returns the round trip between {@code region} and region 0. */
  public Duration getRoundTrip(int region) {
    return Duration.ofNanos(getDelayNanos(region, 0) + getDelayNanos(0, region));
  }

  long getDelayNanos(int senderRegion, int receiverRegion) {
    if (senderRegion == receiverRegion) {
      return 0;
    }
    boolean isUpstream = senderRegion != 0;
    OneWayDelays path = asymmetricPaths.get(isUpstream ? senderRegion : receiverRegion);
    if (path == null) {
      return roundTrip.toNanos() / 2;
    }
    return (isUpstream ? path.upstream() : path.downstream()).toNanos();
  }

  public String describeDelays() {
    StringBuilder text = new StringBuilder(roundTrip.toMillis() + " ms apart");
    new TreeMap<>(asymmetricPaths)
        .forEach((region, path) ->
            text.append(
                ", region %d %d ms upstream and %d ms downstream"
                    .formatted(region, path.upstream().toMillis(), path.downstream().toMillis())));
    return text.toString();
  }
}
