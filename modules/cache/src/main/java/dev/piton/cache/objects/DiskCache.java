package dev.piton.cache.objects;

import dev.piton.api.Deadline;
import dev.piton.io.DiskReads;
import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk behind a memory cache. It never fails a request: a read that times out is a miss, a
 * write is queued, or dropped if the queue is full, and any fault is a miss, after which the writer
 * thread deletes the directory and starts again. Thread-safe.
 */
final class DiskCache implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCache.class);
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int QUEUE_OVERHEAD_BYTES = 128;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RESET_INTERVAL = Duration.ofSeconds(30);

  private final DiskReads reads = new DiskReads(READ_TIMEOUT);
  private final Path directory;
  private final long capacityBytes;
  private final Queue<StoredObject> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Thread writer;
  private volatile @Nullable DiskGenerations generations;
  private volatile boolean isDamaged;
  private volatile boolean isClosed;

  DiskCache(Path directory, long capacityBytes) {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
    openGenerations();
    // A platform thread, because a native write that stalls would pin a carrier thread.
    writer = Thread.ofPlatform().name("disk-cache-writer").daemon().start(this::runWriter);
  }

  @Nullable CachedObject readObject(ObjectId id) {
    DiskGenerations current = generations;
    if (current == null || isDamaged || (reads.isOffloading() && current.isKnownAbsent(id))) {
      return null;
    }
    try {
      DiskGenerations.Hit hit =
          reads.runRead(() -> Optional.ofNullable(current.readObject(id))).orElse(null);
      if (hit == null) {
        return null;
      }
      CachedObject cached = CachedObject.verify(new StoredObject(id, hit.encoded()));
      if (hit.isOldest()) {
        writeObject(cached.object());
      }
      return cached;
    } catch (TimeoutException _) {
      return null;
    } catch (RocksDBException | CorruptDataException e) {
      reportDamage(e);
      return null;
    }
  }

  void writeObject(StoredObject object) {
    if (queuedBytes.get() < MAX_QUEUED_BYTES) {
      boolean isFilling = queuedBytes.addAndGet(getQueuedBytes(object)) > MAX_QUEUED_BYTES / 8;
      queue.add(object);
      if (isFilling) {
        LockSupport.unpark(writer);
      }
    }
  }

  /**
   * Writes in bursts, so that on one core it does not run between the objects of the job that
   * queued them.
   */
  private void runWriter() {
    Deadline nextReset = Deadline.after(Duration.ZERO);
    while (!isClosed) {
      if (isDamaged && nextReset.getRemainingNanos() <= 0) {
        nextReset = Deadline.after(RESET_INTERVAL);
        resetGenerations();
      }
      LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
      drainQueue();
    }
    drainQueue();
    closeGenerations();
    if (isDamaged) {
      // Otherwise the next start would find the same damage.
      deleteFiles();
    }
  }

  private void drainQueue() {
    for (StoredObject object = queue.poll(); object != null; object = queue.poll()) {
      queuedBytes.addAndGet(-getQueuedBytes(object));
      DiskGenerations current = generations;
      try {
        if (current != null && !isDamaged) {
          current.writeObject(object);
        }
      } catch (RocksDBException e) {
        reportDamage(e);
      }
    }
  }

  private void resetGenerations() {
    closeGenerations();
    deleteFiles();
    isDamaged = false;
    openGenerations();
  }

  private void deleteFiles() {
    try {
      FileOperations.deleteRecursively(directory);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("cannot delete the disk cache in directory={}: {}", directory, e.toString());
    }
  }

  private void openGenerations() {
    try {
      Files.createDirectories(directory);
      generations = new DiskGenerations(directory, capacityBytes);
    } catch (IOException | RocksDBException | RuntimeException | UnsatisfiedLinkError e) {
      reportDamage(e);
    }
  }

  private void closeGenerations() {
    DiskGenerations current = generations;
    generations = null;
    if (current != null) {
      current.close();
    }
  }

  private void reportDamage(Throwable cause) {
    if (!isDamaged) {
      isDamaged = true;
      LOGGER.warn("dropping the disk cache in directory={}: {}", directory, cause.toString());
    }
  }

  private static long getQueuedBytes(StoredObject object) {
    return (long) QUEUE_OVERHEAD_BYTES + object.encoded().length;
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(writer);
    try {
      writer.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    reads.close();
  }
}
