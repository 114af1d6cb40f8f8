package dev.piton.store.land;

import dev.piton.api.Deadline;
import dev.piton.store.replication.StoreCounters;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Rejects writes while the disk is nearly full, so that Raft and compaction can go on. Thread-safe.
 */
public final class DiskReserve {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private record Sample(long freeBytes, Deadline expiry) {}

  private final Path directory;
  private final long reserveBytes;
  private final BooleanSupplier isLogFull;
  private final StoreCounters counters;
  private volatile Sample sample = new Sample(0, Deadline.after(Duration.ZERO));

  public DiskReserve(
      Path directory, long reserveBytes, BooleanSupplier isLogFull, StoreCounters counters) {
    this.isLogFull = isLogFull;
    this.directory = directory;
    this.reserveBytes = reserveBytes;
    this.counters = counters;
  }

  /** Throws OVERLOADED below the reserve, and while the log is full. */
  void checkFreeSpace() {
    if (isLogFull.getAsBoolean()) {
      throw counters.shedRequest(
          "the store cannot save a snapshot, and its Raft log is full; see `piton cluster status`");
    }
    Sample current = sample;
    if (current.expiry().isExpired()) {
      current = new Sample(directory.toFile().getUsableSpace(), Deadline.after(SAMPLE_INTERVAL));
      sample = current;
    }
    if (current.freeBytes() < reserveBytes) {
      throw counters.shedRequest(
          "the store's disk has free_bytes="
              + current.freeBytes()
              + ", below disk_reserve_bytes="
              + reserveBytes);
    }
  }
}
