package dev.piton.sim.generate;

import org.jspecify.annotations.Nullable;

/**
 * A period of one workload within a trace. Its jobs carry {@code label}.
 *
 * @param largeJobRateFactor multiplies the large jobs of this period
 */
public record TraceSegment(
    @Nullable String label, Workload workload, int durationSeconds, double largeJobRateFactor) {
  public TraceSegment(@Nullable String label, Workload workload, int durationSeconds) {
    this(label, workload, durationSeconds, 1);
  }

  String formatLabel(String jobLabel) {
    return label == null ? jobLabel : label + "/" + jobLabel;
  }
}
