package dev.piton.cache.objects;

import dev.piton.api.Deadline;
import dev.piton.io.DiskReads;
import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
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
  private static final int QUEUE_OVERHEAD_BYTES = 200;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RESET_INTERVAL = Duration.ofSeconds(30);

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(5);

  private record Write(byte[] key, byte[] value) {
    long getSizeBytes() {
      return (long) QUEUE_OVERHEAD_BYTES + value.length;
    }
  }

  private final DiskReads reads = new DiskReads(READ_TIMEOUT);
  private final Path directory;
  private final long capacityBytes;
  private final Queue<Write> queue = new ConcurrentLinkedQueue<>();
  private final Set<ByteBuffer> queuedKeys = ConcurrentHashMap.newKeySet();

  /** Whether objects were deleted or could not be retained, since the last call of the listener. */
  private final AtomicBoolean hasLostObjects = new AtomicBoolean();

  private volatile Runnable lossListener = () -> {};
  private volatile long lastWriteNanos = System.nanoTime();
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
    byte[] encoded = readRecord(id.toKey());
    try {
      return encoded == null ? null : CachedObject.verify(new StoredObject(id, encoded));
    } catch (CorruptDataException e) {
      reportDamage(e);
      return null;
    }
  }

  /** Returns the unverified value, and writes it again if it is next to be evicted. */
  byte @Nullable [] readRecord(byte[] key) {
    DiskGenerations.Lookup lookup = findRecord(key);
    DiskGenerations.Hit hit = lookup == null ? null : lookup.hit();
    if (hit != null && hit.isOldest()) {
      writeRecord(key, hit.encoded());
    }
    return hit == null ? null : hit.encoded();
  }

  /** Returns null if the disk has failed or does not respond. */
  private DiskGenerations.@Nullable Lookup findRecord(byte[] key) {
    DiskGenerations current = generations;
    if (current == null || isDamaged) {
      return null;
    }
    try {
      DiskGenerations.Lookup lookup = current.findInMemory(key);
      return lookup != null
          ? lookup
          : reads.runOffloadedRead(() -> new DiskGenerations.Lookup(current.readRecord(key)));
    } catch (TimeoutException _) {
      return null;
    } catch (RocksDBException e) {
      reportDamage(e);
      return null;
    }
  }

  /**
   * Writes the record if it is absent or next to be evicted. It waits while the queue is half full.
   */
  void retainRecord(byte[] key, byte[] value) {
    if (queuedKeys.contains(ByteBuffer.wrap(key))) {
      return;
    }
    DiskGenerations.Lookup lookup = findRecord(key);
    DiskGenerations.Hit hit = lookup == null ? null : lookup.hit();
    if (hit != null && !hit.isOldest()) {
      return;
    }
    while (queuedBytes.get() > MAX_QUEUED_BYTES / 2
        && System.nanoTime() - lastWriteNanos < WRITE_TIMEOUT.toNanos()) {
      Deadline.after(QUEUE_POLL_INTERVAL).sleepUntilExpired();
    }
    if (lookup == null || !writeRecord(key, value)) {
      hasLostObjects.set(true);
    }
  }

  /**
   * {@code listener} runs once the disk works again, after it was deleted or failed to retain a
   * record.
   */
  void setLossListener(Runnable listener) {
    lossListener = listener;
  }

  /** Returns a number that changes with each eviction. */
  long getEvictionCount() {
    DiskGenerations current = generations;
    return current == null ? 0 : current.getDropCount();
  }

  /** Returns false if the queue is full. */
  boolean writeRecord(byte[] key, byte[] value) {
    if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
      return false;
    }
    if (queuedKeys.add(ByteBuffer.wrap(key))) {
      Write write = new Write(key, value);
      boolean isFilling = queuedBytes.addAndGet(write.getSizeBytes()) > MAX_QUEUED_BYTES / 8;
      queue.add(write);
      if (isFilling) {
        LockSupport.unpark(writer);
      }
    }
    return true;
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
      lastWriteNanos = System.nanoTime();
      if (!isDamaged && reads.getStallTime().isZero() && hasLostObjects.getAndSet(false)) {
        lossListener.run();
      }
    }
    drainQueue();
    closeGenerations();
    if (isDamaged) {
      // Otherwise the next start would find the same damage.
      deleteFiles();
    }
  }

  private void drainQueue() {
    for (Write write = queue.poll(); write != null; write = queue.poll()) {
      queuedBytes.addAndGet(-write.getSizeBytes());
      DiskGenerations current = generations;
      try {
        if (current != null && !isDamaged) {
          current.writeRecord(write.key(), write.value());
        }
      } catch (RocksDBException e) {
        reportDamage(e);
      }
      queuedKeys.remove(ByteBuffer.wrap(write.key()));
      lastWriteNanos = System.nanoTime();
    }
  }

  private void resetGenerations() {
    closeGenerations();
    deleteFiles();
    hasLostObjects.set(true);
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
