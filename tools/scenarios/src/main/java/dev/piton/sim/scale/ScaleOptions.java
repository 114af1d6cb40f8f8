package dev.piton.sim.scale;

import dev.piton.sim.OptionRanges;
import dev.piton.sim.generate.RepositoryShape;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The inputs of a comparison of two repository sizes.
 *
 * @param directory keeps each repository, its cluster and its histories for later runs
 * @param sampleCount the timed jobs of each kind, on each cluster in each round
 * @param idleTimeout the longest wait for the work that follows an import
 */
public record ScaleOptions(
    Path executable,
    Path directory,
    RepositoryShape smallShape,
    RepositoryShape largeShape,
    int storeCount,
    int sampleCount,
    int roundCount,
    Duration idleTimeout) {
  public ScaleOptions {
    OptionRanges.checkRange("stores", storeCount, 1, 7);
    OptionRanges.checkRange("samples", sampleCount, 1, 10_000);
    OptionRanges.checkRange("rounds", roundCount, 1, 100);
    OptionRanges.checkRange("idle-timeout", idleTimeout.toSeconds(), 0, 86_400);
  }
}
