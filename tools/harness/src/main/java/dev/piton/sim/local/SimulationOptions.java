package dev.piton.sim.local;

import dev.piton.model.PitonException;
import dev.piton.sim.OptionRanges;
import dev.piton.sim.network.RegionDelays;
import dev.piton.sim.run.JobMode;
import dev.piton.sim.trace.ReadPlan.Access;
import dev.piton.sim.trace.TraceEvent;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a simulation on one machine is set up.
 *
 * @param executable the distribution's {@code bin/piton}
 * @param jobMode if reads are processes, so are hosts; otherwise both share this JVM
 * @param largeJobAccess null follows the trace
 * @param tarPeerCount the large jobs that {@link dev.piton.sim.run.TarPeer} repeats
 * @param workDirectory an empty directory for the cluster and the jobs' files
 * @param observesMain whether a {@link dev.piton.sim.run.MainObserver} runs during the trace
 * @param maxRateP99 null replays the trace once; otherwise the checkout p99 within which to search
 *     for the highest rate
 */
public record SimulationOptions(
    Path executable,
    Path repository,
    Path trace,
    Path history,
    Path workDirectory,
    int storeCount,
    int centralCount,
    int cachesPerRegion,
    int storeRegionCount,
    @Nullable Integer leaderRegion,
    RegionDelays delays,
    boolean observesMain,
    Duration warmUp,
    JobMode jobMode,
    @Nullable Access largeJobAccess,
    int tarPeerCount,
    CacheLimits caches,
    @Nullable Duration maxRateP99) {
  public SimulationOptions {
    OptionRanges.checkRange(
        "store-regions", storeRegionCount, 1, Math.min(storeCount, TraceEvent.REGION_COUNT));
    if (leaderRegion != null) {
      OptionRanges.checkRange("leader-region", leaderRegion, 0, storeRegionCount - 1);
    }
    if (tarPeerCount > 0 && (!jobMode.usesProcesses() || maxRateP99 != null)) {
      throw PitonException.invalidRequest(
          "tar-peer=" + tarPeerCount + " needs --jobs process or container, and no --max-rate-p99");
    }
    if (maxRateP99 != null && !maxRateP99.isPositive()) {
      throw PitonException.invalidRequest(
          "max-rate-p99=" + maxRateP99.toMillis() + " is not positive");
    }
    if (delays.roundTrip().isNegative() || warmUp.isNegative()) {
      throw PitonException.invalidRequest(
          "round_trip_ms=%d and warm_up_seconds=%d must not be negative"
              .formatted(delays.roundTrip().toMillis(), warmUp.toSeconds()));
    }
  }
}
