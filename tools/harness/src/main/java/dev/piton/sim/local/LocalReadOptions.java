package dev.piton.sim.local;

import dev.piton.sim.network.RegionDelays;
import dev.piton.sim.trace.TraceEvent;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a simulation configures and observes local reads.
 *
 * @param isEnabled whether they are on from the start; a trace can switch them
 * @param declaredRoundTrip what the remote regions declare, true or not; null for their real round
 *     trips
 * @param observesMain whether a {@link MainObserver} runs during the trace
 */
public record LocalReadOptions(
    boolean isEnabled, @Nullable Duration declaredRoundTrip, boolean observesMain) {
  public static final LocalReadOptions OFF = new LocalReadOptions(false, null, false);

  /** Returns the stores' declaration while local reads are on. */
  Map<Integer, Duration> getMinRoundTrips(RegionDelays delays) {
    Map<Integer, Duration> minRoundTrips = new TreeMap<>();
    for (int region = 1; region < TraceEvent.REGION_COUNT; region++) {
      minRoundTrips.put(
          region, declaredRoundTrip == null ? delays.getRoundTrip(region) : declaredRoundTrip);
    }
    return minRoundTrips;
  }
}
