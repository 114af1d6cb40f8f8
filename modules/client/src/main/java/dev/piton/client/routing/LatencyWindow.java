package dev.piton.client.routing;

import java.util.Arrays;

/** The most recent latency samples, in nanoseconds. Not thread-safe. */
final class LatencyWindow {
  private final long[] samples;
  private long[] sorted = {};
  private int nextIndex;

  LatencyWindow(int capacity) {
    samples = new long[capacity];
  }

  void addSample(long nanos) {
    samples[nextIndex] = nanos;
    nextIndex = (nextIndex + 1) % samples.length;
    sorted = Arrays.copyOf(samples, Math.min(sorted.length + 1, samples.length));
    Arrays.sort(sorted);
  }

  int getSampleCount() {
    return sorted.length;
  }

  /** Returns the lower median. Requires a sample. */
  long getMedian() {
    return sorted[(sorted.length - 1) / 2];
  }

  /** Returns the sample that {@code rank} others exceed, or else the lowest. Requires a sample. */
  long getHighest(int rank) {
    return sorted[Math.max(0, sorted.length - 1 - rank)];
  }
}
