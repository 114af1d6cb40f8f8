package dev.piton.store.storage;

import java.util.concurrent.locks.ReentrantLock;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Returns the space of deleted objects. RocksDB's own collection would copy old blob files in every
 * compaction, garbage or not, so it is on only while the garbage is worth it. A rewrite needs space
 * for the live objects, since the last snapshot keeps the old files. Thread-safe.
 */
final class BlobCompaction implements AutoCloseable {
  static final double MAX_GARBAGE_RATIO = 0.25;

  private final CompactRangeOptions keysOnly = new CompactRangeOptions();
  private final CompactRangeOptions allLevels =
      new CompactRangeOptions()
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
  private final ReentrantLock lock = new ReentrantLock();

  private record Usage(long totalBytes, long garbageBytes) {
    static Usage read(RocksDB rocks, ColumnFamilyHandle objects) throws RocksDBException {
      return new Usage(
          rocks.getLongProperty(objects, "rocksdb.live-blob-file-size"),
          rocks.getLongProperty(objects, "rocksdb.live-blob-file-garbage-size"));
    }

    /**
     * Returns the share of the files, oldest first, whose rewrite takes half of the spare space.
     */
    double computeAgeCutoff(long spareBytes) {
      return totalBytes - garbageBytes <= spareBytes / 2
          ? 1
          : Math.max(0, spareBytes) / 2.0 / totalBytes;
    }
  }

  /** Leaves the rewrite to RocksDB's own compactions. */
  void updateCollection(RocksDB rocks, ColumnFamilyHandle objects, long spareBytes)
      throws RocksDBException {
    if (lock.tryLock()) {
      try {
        Usage usage = Usage.read(rocks, objects);
        boolean isDue =
            usage.garbageBytes() > MAX_GARBAGE_RATIO * usage.totalBytes()
                && usage.computeAgeCutoff(spareBytes) >= 1;
        if (isDue != rocks.getOptions(objects).enableBlobGarbageCollection()) {
          setAgeCutoff(rocks, objects, isDue ? 1 : 0);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Compacts the keys, and returns whether it then rewrote blob files. */
  boolean reclaimSpace(
      RocksDB rocks, ColumnFamilyHandle objects, double maxGarbageRatio, long spareBytes)
      throws RocksDBException {
    lock.lock();
    try {
      setAgeCutoff(rocks, objects, 0);
      long previousBytes = Usage.read(rocks, objects).totalBytes();
      rocks.compactRange(objects, null, null, keysOnly); // Only this reveals the garbage.
      Usage usage = Usage.read(rocks, objects);
      if (usage.garbageBytes() > maxGarbageRatio * usage.totalBytes()) {
        setAgeCutoff(rocks, objects, usage.computeAgeCutoff(spareBytes));
        rocks.compactRange(objects, null, null, allLevels);
        setAgeCutoff(rocks, objects, 0);
      }
      return Usage.read(rocks, objects).totalBytes() < previousBytes;
    } finally {
      lock.unlock();
    }
  }

  /** Compacts a column without blob files, and returns false if the space is lacking. */
  boolean compactKeys(RocksDB rocks, ColumnFamilyHandle column, long spareBytes)
      throws RocksDBException {
    boolean hasSpace =
        rocks.getLongProperty(column, "rocksdb.live-sst-files-size") <= spareBytes / 2;
    if (hasSpace) {
      rocks.compactRange(column, null, null, keysOnly);
    }
    return hasSpace;
  }

  private static void setAgeCutoff(RocksDB rocks, ColumnFamilyHandle objects, double ageCutoff)
      throws RocksDBException {
    rocks.setOptions(
        objects,
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(ageCutoff > 0)
            .setBlobGarbageCollectionAgeCutoff(ageCutoff)
            .setBlobGarbageCollectionForceThreshold(MAX_GARBAGE_RATIO)
            .build());
  }

  /** While it is true, {@link #reclaimSpace} fails soon, so that the database can be closed. */
  void setCancelled(boolean isCancelled) {
    keysOnly.setCanceled(isCancelled);
    allLevels.setCanceled(isCancelled);
  }

  @Override
  public void close() {
    keysOnly.close();
    allLevels.close();
  }
}
