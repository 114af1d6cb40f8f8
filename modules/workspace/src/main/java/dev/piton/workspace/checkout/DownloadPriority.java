package dev.piton.workspace.checkout;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Lets the small downloads of one process pass the large ones while they occupy every core.
 * Otherwise they would share the cores equally, and a small job would take as long as a large one.
 * Thread-safe.
 */
final class DownloadPriority {
  static final DownloadPriority SHARED =
      new DownloadPriority(Runtime.getRuntime().availableProcessors(), LockSupport::parkNanos);

  private static final int MAX_SMALL_FILE_COUNT = 500;
  private static final int MAX_SMALL_BYTES = 5 << 20;
  private static final Duration PAUSE = Duration.ofMillis(3);

  /** A large download earns one pause for this many files, so it is never starved. */
  private static final int FILES_PER_PAUSE = 4;

  private static final int MAX_EARNED_PAUSE_COUNT = 40;

  private final int coreCount;
  private final LongConsumer sleeper;
  private final AtomicInteger smallCount = new AtomicInteger();

  /** {@code sleeper} takes nanoseconds. */
  DownloadPriority(int coreCount, LongConsumer sleeper) {
    this.coreCount = coreCount;
    this.sleeper = sleeper;
  }

  Member addDownload() {
    smallCount.incrementAndGet();
    return new Member();
  }

  /** One download, which is small until it turns out not to be. Not thread-safe. */
  final class Member implements AutoCloseable {
    private boolean isSmall = true;
    private int credit = MAX_EARNED_PAUSE_COUNT * FILES_PER_PAUSE;

    /** Called before each file. Both totals are what is known so far. */
    void yieldIfLarge(long totalFileCount, long totalBytes) {
      if (totalFileCount > MAX_SMALL_FILE_COUNT || totalBytes > MAX_SMALL_BYTES) {
        close();
        credit = Math.min(credit + 1, MAX_EARNED_PAUSE_COUNT * FILES_PER_PAUSE);
        for (;
            credit >= FILES_PER_PAUSE && smallCount.get() >= coreCount;
            credit -= FILES_PER_PAUSE) {
          sleeper.accept(PAUSE.toNanos());
        }
      }
    }

    @Override
    public void close() {
      if (isSmall) {
        isSmall = false;
        smallCount.decrementAndGet();
      }
    }
  }
}
