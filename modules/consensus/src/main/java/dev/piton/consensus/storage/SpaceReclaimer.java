package dev.piton.consensus.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blocks of deleted files in small steps. Freeing a whole segment at once delays every
 * sync on its file system by about 15 ms. Thread-safe.
 */
final class SpaceReclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final int STEP_BYTES = 1 << 20;
  private static final int STEP_INTERVAL_MILLIS = 4;
  private static final int MAX_PENDING_FILE_COUNT = 8;
  private static final Executor EXECUTOR =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_PENDING_FILE_COUNT),
          Thread.ofPlatform().name("piton-reclaimer").daemon().factory());

  private SpaceReclaimer() {}

  /**
   * Takes ownership of {@code file}, whose deletion must be durable, or a crash could restore it
   * truncated. When the queue is full, it frees the file at once.
   */
  static void reclaimFile(RandomAccessFile file) throws IOException {
    try {
      EXECUTOR.execute(() -> truncateAndClose(file));
    } catch (RejectedExecutionException _) {
      file.close();
    }
  }

  private static void truncateAndClose(RandomAccessFile file) {
    try (file) {
      for (long sizeBytes = file.length() - STEP_BYTES; sizeBytes > 0; sizeBytes -= STEP_BYTES) {
        file.setLength(sizeBytes);
        Thread.sleep(STEP_INTERVAL_MILLIS);
      }
    } catch (IOException e) {
      LOG.warn("cannot truncate a deleted log segment", e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
