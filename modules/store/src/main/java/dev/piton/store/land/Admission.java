package dev.piton.store.land;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCounters;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Bounds the lands and drafts in progress, and thereby their memory. Thread-safe. */
public final class Admission {
  static final int MAX_WRITE_COUNT = 4096;

  /** A write with more files runs alone: the largest takes a quarter of a 1 GB heap. */
  private static final int MAX_SMALL_FILE_COUNT = 20_000;

  private static final Duration LARGE_WRITE_WAIT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT_PER_FILE = Duration.ofNanos(100_000);

  /** A write of up to so many files is covered by {@link #MAX_WRITE_COUNT}. */
  private static final int MAX_UNCHARGED_FILE_COUNT = 32;

  /**
   * At 512 bytes for each file, the writes that are neither large nor uncharged share 1/8 of the
   * heap.
   */
  private static final int MAX_SHARED_FILE_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8 / 512, MAX_SMALL_FILE_COUNT, 1_000_000);

  /** A write that stages its trees also holds an entry of 512 KiB, and that entry's encoding. */
  private static final int STAGING_FILE_COUNT = 2048;

  private static final Duration SHARED_FILES_WAIT = Duration.ofSeconds(2);

  private final Semaphore sharedFiles = new Semaphore(MAX_SHARED_FILE_COUNT);
  private final StoreCounters counters;
  private final Semaphore writes = new Semaphore(MAX_WRITE_COUNT);
  private final Semaphore largeWrites = new Semaphore(1, true);

  public Admission(StoreCounters counters) {
    this.counters = counters;
  }

  static boolean isLarge(long fileCount) {
    return fileCount > MAX_SMALL_FILE_COUNT;
  }

  /** Returns the time after which the outcome of a write of {@code fileCount} files is unknown. */
  public static Duration computeTimeout(long fileCount) {
    return fileCount <= MAX_SMALL_FILE_COUNT
        ? LogClient.COMMIT_TIMEOUT
        : LogClient.COMMIT_TIMEOUT.plus(
            TIMEOUT_PER_FILE.multipliedBy(Math.min(fileCount, Integer.MAX_VALUE)));
  }

  public int getWriteCount() {
    return MAX_WRITE_COUNT - writes.availablePermits();
  }

  /** Waits for its turn among the large writes, and returns the action that admits the next. */
  public Runnable excludeLargeWrites(Duration timeout) {
    if (!Deadline.after(timeout).acquirePermits(largeWrites, 1)) {
      throw PitonException.unavailable("a large write has exceeded timeout=" + timeout);
    }
    return largeWrites::release;
  }

  /**
   * Returns the action that ends the write; throws OVERLOADED if there is no capacity for it. The
   * timeout of a large write starts here, so its wait does not count against its work.
   */
  Runnable admitWrite(long fileCount) {
    if (isLarge(fileCount)) {
      if (!Deadline.after(LARGE_WRITE_WAIT).acquirePermits(largeWrites, 1)) {
        throw counters.shedRequest(
            "another write of more than " + MAX_SMALL_FILE_COUNT + " files is in progress");
      }
      RequestContext.getCurrent().grantTimeout(computeTimeout(fileCount));
      return largeWrites::release;
    }
    if (!writes.tryAcquire()) {
      throw counters.shedRequest(
          "the land queue is at its limit of " + MAX_WRITE_COUNT + " requests");
    }
    if (fileCount <= MAX_UNCHARGED_FILE_COUNT) {
      return writes::release;
    }
    int permitCount =
        (int)
            Math.min(
                MAX_SHARED_FILE_COUNT,
                fileCount
                    + (fileCount > PreparedLand.MAX_SMALL_FILE_COUNT ? STAGING_FILE_COUNT : 0));
    try {
      if (!Deadline.after(SHARED_FILES_WAIT).acquirePermits(sharedFiles, permitCount)) {
        throw counters.shedRequest(
            "the writes in progress are at their limit of " + MAX_SHARED_FILE_COUNT + " files");
      }
    } catch (PitonException e) {
      writes.release();
      throw e;
    }
    return () -> {
      sharedFiles.release(permitCount);
      writes.release();
    };
  }
}
