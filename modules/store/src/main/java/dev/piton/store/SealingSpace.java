package dev.piton.store;

import dev.piton.store.storage.RangePlanner;
import dev.piton.store.storage.Storage;

/** The disk space that sealing works with. Thread-safe. */
final class SealingSpace {
  /** Beyond the reserve, for the writes between two checks of the free space. */
  private static final long MAX_MARGIN_BYTES = 256L << 20;

  /** The Raft log and an import's uploads grow by this much between two passes. */
  private static final long BURST_BYTES = 384L << 20;

  /** A range is loose, packed and rewritten at once, beside the tip and the indexes. */
  private static final int DISK_TO_RANGE_RATIO = 16;

  private final Storage storage;
  private final StoreOptions options;
  private final long maxRangeBytes;

  SealingSpace(Storage storage, StoreOptions options) {
    this.storage = storage;
    this.options = options;
    // A power of two, so that stores with similar disks write equal files.
    this.maxRangeBytes =
        Math.clamp(
            Long.highestOneBit(
                options.dataDirectory().toFile().getTotalSpace() / DISK_TO_RANGE_RATIO),
            32L << 20,
            RangePlanner.DEFAULT_MAX_BYTES);
  }

  /** Returns the content at which a range ends. */
  long getMaxRangeBytes() {
    return maxRangeBytes;
  }

  long measureSpareBytes() {
    return options.dataDirectory().toFile().getUsableSpace()
        - options.diskReserveBytes()
        - Math.min(MAX_MARGIN_BYTES, maxRangeBytes);
  }

  /** Returns whether further growth could leave too little to seal a range and free its space. */
  boolean isLow() {
    long spareBytes = measureSpareBytes() - BURST_BYTES;
    return spareBytes < 3 * maxRangeBytes && spareBytes < 2 * storage.measureLooseBytes();
  }
}
