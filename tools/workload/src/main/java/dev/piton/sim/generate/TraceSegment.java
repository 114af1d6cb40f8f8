package dev.piton.sim.generate;

import org.jspecify.annotations.Nullable;

/** A period of one workload within a trace. Its jobs carry {@code label}. */
public record TraceSegment(@Nullable String label, Workload workload, int durationSeconds) {
  String formatLabel(String jobLabel) {
    return label == null ? jobLabel : label + "/" + jobLabel;
  }
}
