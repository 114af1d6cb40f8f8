package dev.piton.store.storage;

import dev.piton.io.BackgroundThreads;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the replay after a crash, which a cold JVM runs before it serves. RocksDB by itself
 * flushes only when one write buffer is full, which can take hours.
 */
final class PeriodicFlush implements AutoCloseable {
  /** Each flush leaves a blob file that is never merged, so smaller amounts stay in memory. */
  static final long MIN_FLUSH_BYTES = 12L << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicFlush.class);
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Database database;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("piton-flush").daemon().factory());
  private long lastFileSetVersion = -1;

  PeriodicFlush(Database database) {
    this.database = database;
  }

  void start() {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> BackgroundThreads.tryRun(this::flushIfDue),
            0,
            INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Adds no flush to a load under which RocksDB has flushed since the previous call. */
  void flushIfDue() {
    try {
      if (database.readFileSetVersion() == lastFileSetVersion
          && database.readUnflushedBytes() >= MIN_FLUSH_BYTES) {
        database.flushWrites();
      }
      lastFileSetVersion = database.readFileSetVersion();
    } catch (PitonException e) {
      // Either a snapshot is being loaded, or the next write fails too and stops the store.
      LOGGER.debug("the periodic flush failed", e);
    }
  }

  @Override
  public void close() {
    executor.close();
  }
}
