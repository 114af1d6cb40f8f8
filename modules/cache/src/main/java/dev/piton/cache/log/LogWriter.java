package dev.piton.cache.log;

import dev.piton.api.Deadline;
import dev.piton.io.BackgroundThreads;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every change of the log's files, on platform threads, since a write that stalls would pin a
 * carrier. One writes, evicts and deletes. Another syncs frames and then saves their index.
 */
final class LogWriter implements AutoCloseable {
  /**
   * The queued bytes that end the pause between two bursts of writes. More would outlive a young
   * collection on a one-core host.
   */
  static final long BURST_BYTES = 512 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);

  /** On one core, the writer should not run between the objects of the job that queued them. */
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);

  /** What a crash loses at most, if the disk keeps up. */
  private static final Duration SYNC_INTERVAL = Duration.ofSeconds(5);

  private static final Path NULL_DEVICE = Path.of("/dev/null");
  private static final Duration FAILURE_PAUSE = Duration.ofSeconds(30);
  private static final int MAX_PENDING_SYNC_COUNT = 8;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Set when entries are lost in any other way than by eviction. */
  final AtomicBoolean hasLostEntries = new AtomicBoolean();

  private final SegmentTable table;
  volatile long reservedBytes;

  private final long capacityBytes;
  private final long maxEntryCount;
  private final Evictor evictor;
  private final Thread thread;
  private final ExecutorService syncExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("disk-cache-sync").daemon().factory());
  private final Semaphore syncPermits = new Semaphore(MAX_PENDING_SYNC_COUNT);
  private volatile Deadline pauseEnd = Deadline.after(Duration.ZERO);
  private volatile long lastWriteNanos = System.nanoTime();
  private volatile boolean isClosed;

  private @Nullable Segment openSegment;
  private @Nullable OutputStream output;
  private int outputOffset;
  private final List<LogEntry> unflushedEntries = new ArrayList<>();

  /** Null while {@link #openSegment} has nothing to sync. */
  private @Nullable Deadline syncTime;

  LogWriter(SegmentTable table, long capacityBytes, long maxEntryCount) {
    this.table = table;
    this.capacityBytes = capacityBytes;
    this.maxEntryCount = maxEntryCount;
    evictor = new Evictor(table, this::drainQueue);
    thread = BackgroundThreads.createLoop("disk-cache-writer", this::runWriter);
  }

  void start() {
    thread.start();
  }

  /** Returns false for a while after a write has failed. */
  boolean isAccepting() {
    return !isClosed && pauseEnd.isExpired();
  }

  Duration getTimeSinceWrite() {
    return Duration.ofNanos(System.nanoTime() - lastWriteNanos);
  }

  void wakeIfBehind() {
    if (table.queuedBytes.get() > Math.min(BURST_BYTES, capacityBytes / 8)) {
      LockSupport.unpark(thread);
    }
  }

  /** Drops {@code segment}, of which a read has failed. */
  void reportDamage(Segment segment, String cause) {
    if (table.dropSegment(segment)) {
      hasLostEntries.set(true);
      LOGGER.warn("dropping the disk cache segment in file={}: {}", segment.path, cause);
    }
  }

  private void runWriter() {
    boolean isLast;
    do {
      LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
      isLast = isClosed;
      drainQueue();
      evictSegments();
      if (syncTime != null && syncTime.isExpired()) {
        startSync();
      }
      lastWriteNanos = System.nanoTime();
    } while (!isLast);
    closeOutput();
    syncExecutor.close();
    deleteDroppedSegments();
  }

  /** Writes what is queued now, so that a steady stream of appends cannot delay eviction. */
  private void drainQueue() {
    for (int count = table.writes.size(); count > 0; count--) {
      SegmentTable.Write write = table.writes.remove();
      try {
        if (table.findSegment(write.segment().number) != null) {
          writeRun(write);
        }
      } catch (IOException e) {
        recordFailure(write.segment(), e);
      }
      table.queuedBytes.addAndGet(-write.getHeapBytes());
      lastWriteNanos = System.nanoTime();
    }
    flushOutput();
  }

  private void writeRun(SegmentTable.Write write) throws IOException {
    Segment segment = write.segment();
    if (output == null || !segment.equals(openSegment)) {
      closeOutput();
      Files.createDirectories(table.directory);
      output = new BufferedOutputStream(new FileOutputStream(segment.path.toFile()), BUFFER_BYTES);
      openSegment = segment;
    }
    output.write(write.bytes());
    outputOffset = write.endOffset();
    unflushedEntries.addAll(write.entries());
    syncTime = syncTime != null ? syncTime : Deadline.after(SYNC_INTERVAL);
  }

  private void flushOutput() {
    if (output != null && openSegment != null && !unflushedEntries.isEmpty()) {
      try {
        output.flush();
        openSegment.markWritten(outputOffset);
        openSegment.index.addEntries(unflushedEntries);
      } catch (IOException e) {
        recordFailure(openSegment, e);
      }
      unflushedEntries.clear();
    }
  }

  private void closeOutput() {
    flushOutput();
    startSync();
    if (output != null) {
      try {
        output.close();
      } catch (IOException _) {
        // Only a failed flush leaves bytes to write, and it has dropped the segment.
      }
    }
    output = null;
    openSegment = null;
  }

  private void startSync() {
    Segment segment = openSegment;
    if (segment != null && syncTime != null) {
      syncPermits.acquireUninterruptibly();
      syncExecutor.execute(() -> syncSegment(segment));
    }
    syncTime = null;
  }

  private void syncSegment(Segment segment) {
    List<LogEntry> entries = segment.index.listUnsavedEntries();
    try (FileChannel file = FileChannel.open(segment.path)) {
      if (!entries.isEmpty() && table.findSegment(segment.number) != null) {
        file.force(false);
        segment.index.saveEntries(entries);
      }
      if (table.findSegment(segment.number) == null) {
        segment.index.deleteFile();
      }
    } catch (IOException e) {
      // Without a descriptor, the entries remain for the next sync.
      if (hasFreeDescriptor()) {
        recordFailure(segment, e);
      }
    } finally {
      syncPermits.release();
    }
  }

  /** The disk may be full, so this also frees a quarter of the log. */
  private void recordFailure(Segment segment, IOException failure) {
    if (table.findSegment(segment.number) == null) {
      return;
    }
    boolean isFirst = pauseEnd.isExpired() && hasFreeDescriptor();
    pauseEnd = Deadline.after(FAILURE_PAUSE);
    reportDamage(segment, failure.toString());
    long keptBytes = table.getSizeBytes() * 3 / 4;
    for (Segment oldest = table.findOldest();
        isFirst && oldest != null && table.getSizeBytes() > keptBytes;
        oldest = table.findOldest()) {
      table.dropSegment(oldest);
    }
  }

  private static boolean hasFreeDescriptor() {
    // A sync needs two.
    try (var _ = FileChannel.open(NULL_DEVICE);
        var _ = FileChannel.open(NULL_DEVICE)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void evictSegments() {
    deleteDroppedSegments();
    while (table.getSizeBytes() + reservedBytes > capacityBytes
        || table.getEntryCount() > maxEntryCount) {
      Segment oldest = table.findOldest();
      if (oldest == null) {
        return;
      }
      drainQueue();
      try {
        evictor.evictSegment(oldest);
      } catch (IOException e) {
        hasLostEntries.set(true);
        LOGGER.warn("cannot keep the used objects of file={}: {}", oldest.path, e.toString());
      }
      drainQueue();
      deleteDroppedSegments();
    }
  }

  private void deleteDroppedSegments() {
    for (Segment segment = table.droppedSegments.poll();
        segment != null;
        segment = table.droppedSegments.poll()) {
      if (segment.equals(openSegment)) {
        closeOutput();
      }
      try {
        segment.deleteFiles();
      } catch (IOException e) {
        LOGGER.warn("cannot delete file={} of the disk cache: {}", segment.path, e.toString());
      }
      segment.close();
    }
  }

  /** Returns once everything that was queued is durable. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
