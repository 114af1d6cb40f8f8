package dev.piton.store;

import dev.piton.store.land.WriteThrottle;
import dev.piton.store.storage.RangeEvictor;
import dev.piton.store.storage.RangePlanner;
import dev.piton.store.storage.Storage;
import java.util.function.LongSupplier;

/** The disk space that sealing works with. Thread-safe. */
final class SealingSpace {
  /** Beyond the reserve, for the writes between two checks of the free space. */
  private static final long MAX_MARGIN_BYTES = 256L << 20;

  /** The Raft log and an import's uploads grow by this much between two passes. */
  private static final long BURST_BYTES = 384L << 20;

  /** A range is loose, packed and rewritten at once, beside the tip and the indexes. */
  private static final int DISK_TO_RANGE_RATIO = 16;

  /** RocksDB's write buffers and a segment of the log take their space at once. */
  private static final long BUFFER_BYTES = 64L << 20;

  /** Throttled writes would use up the space above the critical level in this time. */
  private static final long THROTTLE_SECONDS = 20;

  private final Storage storage;
  private final long reserveBytes;
  private final LongSupplier usableBytes;
  private final long maxRangeBytes;

  SealingSpace(Storage storage, StoreOptions options) {
    this(
        storage,
        options.diskReserveBytes(),
        options.dataDirectory().toFile().getTotalSpace(),
        options.dataDirectory().toFile()::getUsableSpace);
  }

  SealingSpace(Storage storage, long reserveBytes, long diskBytes, LongSupplier usableBytes) {
    this.storage = storage;
    this.reserveBytes = reserveBytes;
    this.usableBytes = usableBytes;
    // A power of two, so that stores with similar disks write equal files.
    this.maxRangeBytes =
        Math.clamp(
            Long.highestOneBit(diskBytes / DISK_TO_RANGE_RATIO),
            32L << 20,
            RangePlanner.DEFAULT_MAX_BYTES);
  }

  /** Returns the content at which a range ends. */
  long getMaxRangeBytes() {
    return maxRangeBytes;
  }

  long measureSpareBytes() {
    return usableBytes.getAsLong() - reserveBytes - Math.min(MAX_MARGIN_BYTES, maxRangeBytes);
  }

  /** Returns whether further growth could leave too little to seal a range and free its space. */
  boolean isLow() {
    long spareBytes = measureSpareBytes() - BURST_BYTES;
    return spareBytes < 3 * maxRangeBytes && spareBytes < 2 * storage.measureLooseBytes();
  }

  /** Returns the space for work that frees more than it takes, which may use half the reserve. */
  long measureWorkingBytes() {
    return measureSpareBytes() + reserveBytes / 2 + Math.min(MAX_MARGIN_BYTES, maxRangeBytes) / 2;
  }

  /** Returns the spare space beyond what one range needs for its packs and for a rewrite. */
  private long measureSurplusBytes() {
    return measureSpareBytes() - 2 * Math.min(maxRangeBytes, storage.measureLooseBytes());
  }

  boolean isBelowReserve() {
    return usableBytes.getAsLong() < reserveBytes;
  }

  /** Returns whether freeing space has priority over derivations and over optional copies. */
  boolean isCritical() {
    return measureSurplusBytes() < BUFFER_BYTES && isLow();
  }

  /** Returns the bytes per second that leave sealing its space. */
  long computeMaxWriteRate() {
    return isLow()
        ? Math.max(WriteThrottle.MIN_BYTES_PER_SECOND, measureSurplusBytes() / THROTTLE_SECONDS)
        : Long.MAX_VALUE;
  }

  /** Optional copies stop well above the critical level, at which they are deleted. */
  RangeEvictor.Budget computeCopyBudget() {
    long spareBytes = measureSpareBytes();
    // The copies are loose too, so they raise that level until it reaches two ranges.
    long headroomBytes = spareBytes - 3 * BUFFER_BYTES;
    return new RangeEvictor.Budget(
        spareBytes,
        Math.max(
            headroomBytes - 3 * maxRangeBytes,
            (headroomBytes - 3 * storage.measureLooseBytes()) / 4));
  }
}
