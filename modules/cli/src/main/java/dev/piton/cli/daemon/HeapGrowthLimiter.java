package dev.piton.cli.daemon;

import java.util.function.LongSupplier;

/**
 * Keeps the heap in proportion to the live data. The serial collector expands the old generation up
 * to the maximum heap before it collects it, and large workspaces need a large maximum.
 *
 * <p>Not thread-safe.
 */
final class HeapGrowthLimiter {
  /** Far above the live data of ordinary commands, so that they are rarely paused. */
  private static final long MIN_THRESHOLD_BYTES = 256L << 20;

  /** A pause grows with the live data, so the allocation between two pauses must grow with it. */
  private static final int GROWTH_FACTOR = 3;

  private final LongSupplier usedHeapBytes;
  private final Runnable fullCollection;
  private long thresholdBytes = MIN_THRESHOLD_BYTES;

  HeapGrowthLimiter() {
    this(() -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(), System::gc);
  }

  HeapGrowthLimiter(LongSupplier usedHeapBytes, Runnable fullCollection) {
    this.usedHeapBytes = usedHeapBytes;
    this.fullCollection = fullCollection;
  }

  void collectIfAboveThreshold() {
    if (usedHeapBytes.getAsLong() > thresholdBytes) {
      fullCollection.run();
      thresholdBytes = Math.max(MIN_THRESHOLD_BYTES, GROWTH_FACTOR * usedHeapBytes.getAsLong());
    }
  }
}
