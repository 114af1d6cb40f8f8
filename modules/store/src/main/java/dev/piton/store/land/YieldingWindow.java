package dev.piton.store.land;

import java.time.Duration;

/**
 * How many full entries one upload may have in flight while it yields to small lands. Entries that
 * only travel delay no land, so the count grows while commits take about a round trip, and shrinks
 * once they queue for a link or a disk. Within one region it stays at 1. Thread-safe.
 */
final class YieldingWindow {
  private static final int MAX_ENTRY_COUNT = 64;

  private final long maxCommitNanos;
  private int entryCount = 1;

  /**
   * @param roundTrip to a quorum, measured before the upload can fill a link
   */
  YieldingWindow(Duration roundTrip) {
    maxCommitNanos = roundTrip.toNanos() * 3 / 2;
  }

  synchronized int getEntryCount() {
    return entryCount;
  }

  synchronized void recordCommit(long latencyNanos) {
    entryCount =
        Math.clamp(entryCount + (latencyNanos <= maxCommitNanos ? 1 : -1), 1, MAX_ENTRY_COUNT);
  }
}
