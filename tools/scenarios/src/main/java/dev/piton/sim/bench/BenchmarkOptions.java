package dev.piton.sim.bench;

import dev.piton.model.PitonException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;

/**
 * The inputs of a benchmark run.
 *
 * @param executable the {@code bin/piton} under test, which runs every node and command
 * @param simulator the {@code bin/piton} that runs the benchmark, whose distribution has its tools
 * @param repository a Git repository, which is only read
 * @param workDirectory an empty directory for the cluster and the peers' repositories
 * @param jobDirectory an empty directory for the files of checkouts
 * @param duration of each throughput measurement
 * @param landDuration replaces {@code duration} for the rate of Piton's lands
 * @param sampleCount the timed checkouts of each method
 */
public record BenchmarkOptions(
    Path executable,
    Path simulator,
    Path repository,
    Path workDirectory,
    Path jobDirectory,
    Set<Section> sections,
    Duration duration,
    Duration landDuration,
    int writerCount,
    int sampleCount) {
  public BenchmarkOptions {
    sections = Set.copyOf(sections);
    checkLoad(duration, landDuration, writerCount);
    checkRange("samples", sampleCount, 1000);
    if (!Files.isRegularFile(executable) || !Files.isExecutable(executable)) {
      throw PitonException.invalidRequest(
          "executable=" + executable + " is not an executable file");
    }
  }

  static void checkLoad(Duration duration, Duration landDuration, int writerCount) {
    checkRange("duration", duration.toSeconds(), 3600);
    checkRange("land-duration", landDuration.toSeconds(), 3600);
    checkRange("writers", writerCount, 8192);
  }

  static void checkRange(String name, long value, long max) {
    if (value < 1 || value > max) {
      throw PitonException.invalidRequest(name + "=" + value + " is outside 1.." + max);
    }
  }
}
