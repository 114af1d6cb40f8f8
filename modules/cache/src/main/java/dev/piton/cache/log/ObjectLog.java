package dev.piton.cache.log;

import dev.piton.api.Deadline;
import dev.piton.io.DiskReads;
import dev.piton.model.ObjectFrames;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verified objects on a disk that never fails a request. Every read is checked against the checksum
 * that its bytes had when they were appended. A read that fails or times out is a miss, and an
 * append is queued or refused. Thread-safe.
 */
public final class ObjectLog implements AutoCloseable {
  static final int MAX_READ_BYTES = ObjectFrames.HEADER_BYTES + StoredObject.MAX_ENCODED_BYTES;

  private static final Logger LOGGER = LoggerFactory.getLogger(ObjectLog.class);
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int SEGMENT_COUNT = 64;
  private static final long MIN_SEGMENT_BYTES = 64 << 10;
  private static final long MAX_SEGMENT_BYTES = 256 << 20;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(2);

  /** A reader of one object is likely to read its neighbors, at the cost of half a hand-off. */
  private static final int SINGLE_READ_AHEAD_BYTES = 32 << 10;

  /** A retained range survives a turn of the log that ends before it is retained again. */
  private static final int RETAINED_USE_COUNT = 2;

  private final DiskReads reads = new DiskReads(READ_TIMEOUT);
  private final SegmentTable table;
  private final LogWriter writer;
  private final int admissionInterval;

  /**
   * The log holds less than {@code capacityBytes} if its index would pass {@code maxIndexBytes}.
   *
   * @param admissionInterval one in so many batches that miss the page cache is loaded into it. The
   *     others take a {@link DirectRead}, so the page cache fills with what is read most often
   */
  public ObjectLog(Path directory, long capacityBytes, long maxIndexBytes, int admissionInterval) {
    this.admissionInterval = admissionInterval;
    table =
        new SegmentTable(
            directory,
            Math.clamp(capacityBytes / SEGMENT_COUNT, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES));
    writer = new LogWriter(table, capacityBytes, maxIndexBytes / LogIndex.BYTES_PER_ENTRY);
    try {
      table.loadSegments();
    } catch (IOException e) {
      LOGGER.warn("cannot load the disk cache in directory={}: {}", directory, e.toString());
    }
    writer.start();
  }

  /** Returns the frames of {@code key}, and counts as a use. */
  public byte @Nullable [] readFrames(LogKey key) {
    return readFrames(key, readAhead -> readAhead.addKey(key, SINGLE_READ_AHEAD_BYTES));
  }

  /** {@code planner} runs only if the read has to wait for the device. */
  public byte @Nullable [] readFrames(LogKey key, Consumer<ReadAhead> planner) {
    FrameBatch batch = new FrameBatch();
    if (!addToBatch(key, batch)) {
      return null;
    }
    byte[] output = new byte[batch.getSizeBytes()];
    return readBatch(batch, planner, false, output) ? output : null;
  }

  /** Returns false if the log lacks {@code key}. It reads only the index, and counts as a use. */
  public boolean addToBatch(LogKey key, FrameBatch batch) {
    LogEntry entry = findEntry(key, useCount -> useCount + 1);
    Segment segment = entry == null ? null : table.findSegment(entry.segment());
    if (entry == null || segment == null) {
      return false;
    }
    batch.addEntry(key, entry, segment);
    return true;
  }

  /**
   * Copies the frames of {@code batch} to the start of {@code output}. Returns false if any is
   * unreadable; a read that has timed out may then still write to {@code output}. {@code planner}
   * runs only if the page cache has to load a part, and no direct read is possible.
   */
  public boolean readBatch(FrameBatch batch, Consumer<ReadAhead> planner, byte[] output) {
    batch.writeHeapFrames(output);
    return batch.spans.isEmpty() || readBatch(batch, planner, admissionInterval > 1, output);
  }

  private boolean readBatch(
      FrameBatch batch, Consumer<ReadAhead> planner, boolean mayReadDirectly, byte[] output) {
    try {
      List<FrameBatch.Span> cached = new ArrayList<>();
      List<FrameBatch.Span> direct = new ArrayList<>();
      int cachedCount =
          reads.runInlineRead(() -> {
            for (FrameBatch.Span span : batch.spans) {
              boolean isDirect =
                  mayReadDirectly && span.segment.isOnlyOnDevice(span.offset, span.length);
              (isDirect ? direct : cached).add(span);
            }
            return readCached(cached, output);
          });
      List<FrameBatch.Span> uncached = new ArrayList<>(cached.subList(cachedCount, cached.size()));
      batch.hasWaitedForDevice = !uncached.isEmpty() || !direct.isEmpty();
      boolean isAdmitted =
          direct.isEmpty() || ThreadLocalRandom.current().nextInt(admissionInterval) == 0;
      boolean hasFailed = !isAdmitted && !DirectRead.tryReadSpans(direct, output, reads);
      if (isAdmitted || hasFailed) {
        uncached.addAll(direct);
      }
      if (!uncached.isEmpty()) {
        ReadAhead readAhead = new ReadAhead(table);
        if (uncached.getFirst().segment.gainsFromReadAhead()) {
          uncached.forEach(readAhead::addSpan);
          if (!mayReadDirectly || !uncached.getFirst().segment.hasDirectReads() || hasFailed) {
            planner.accept(readAhead);
          }
        }
        if (!reads.runOffloadedRead(() -> readUncached(uncached, readAhead, output))) {
          return false;
        }
      }
      return batch.checkOutput(output);
    } catch (TimeoutException _) {
      return false;
    } catch (FrameBatch.DamageException e) {
      writer.reportDamage(e.segment, e.toString());
      return false;
    }
  }

  /** Stops at the first span that the page cache lacks, since each try starts a separate load. */
  private static int readCached(List<FrameBatch.Span> spans, byte[] output) {
    int count = 0;
    for (FrameBatch.Span span : spans) {
      if (!span.segment.tryRead(span.offset, span.length, output, span.outputOffset)) {
        break;
      }
      count++;
    }
    return count;
  }

  /** Returns false if a segment has been evicted meanwhile. */
  private static boolean readUncached(
      List<FrameBatch.Span> spans, ReadAhead readAhead, byte[] output)
      throws FrameBatch.DamageException {
    readAhead.loadRanges();
    for (FrameBatch.Span span : spans) {
      try {
        if (!span.segment.readBlocking(span.offset, span.length, output, span.outputOffset)) {
          return false;
        }
      } catch (IOException e) {
        throw new FrameBatch.DamageException(span.segment, e.toString());
      }
    }
    return true;
  }

  /** Returns the size of the key's frames, or 0 if it is absent. It reads only the index. */
  public int findSize(LogKey key) {
    LogEntry entry = findEntry(key, IntUnaryOperator.identity());
    return entry == null ? 0 : entry.length();
  }

  /** Returns whether the log has {@code key}, and counts as a use only if it has had none. */
  public boolean expectRead(LogKey key) {
    return findEntry(key, useCount -> Math.max(useCount, 1)) != null;
  }

  public void recordUse(LogKey key) {
    findEntry(key, useCount -> useCount + 1);
  }

  /** As {@link #findSize}, and keeps the frames past their next eviction. */
  public int retainFrames(LogKey key) {
    LogEntry entry = findEntry(key, useCount -> Math.max(useCount, RETAINED_USE_COUNT));
    return entry == null ? 0 : entry.length();
  }

  /** Drops the segment that holds {@code key}, whose content is wrong despite its checksum. */
  public void discardFrames(LogKey key, String cause) {
    LogEntry entry = findEntry(key, IntUnaryOperator.identity());
    Segment segment = entry == null ? null : table.findSegment(entry.segment());
    if (segment != null) {
      writer.reportDamage(segment, cause);
    }
  }

  private @Nullable LogEntry findEntry(LogKey key, IntUnaryOperator useUpdate) {
    return isReadable() ? table.index.findEntry(key.computeHash(), useUpdate) : null;
  }

  private boolean isReadable() {
    return reads.getStallTime().compareTo(READ_TIMEOUT) < 0;
  }

  /** Returns false while reads or writes hang or fail. */
  public boolean isHealthy() {
    return isReadable()
        && writer.isAccepting()
        && writer.getTimeSinceWrite().compareTo(WRITE_TIMEOUT) < 0;
  }

  /** Never waits. Returns false if the disk is unhealthy or too far behind. */
  public boolean appendRun(Run run) {
    if (!isHealthy() || table.queuedBytes.get() >= MAX_QUEUED_BYTES) {
      writer.hasLostEntries.set(true);
      return false;
    }
    table.appendRun(run);
    writer.wakeIfBehind();
    return true;
  }

  /** Waits while the queue is half full, which leaves the other half to requests. */
  public void awaitQueueSpace() {
    while (table.queuedBytes.get() > MAX_QUEUED_BYTES / 2 && isHealthy()) {
      Deadline.after(QUEUE_POLL_INTERVAL).sleepUntilExpired();
    }
  }

  /** Returns true once after a fault or a refused append, as soon as the disk is healthy. */
  public boolean takeLoss() {
    return isHealthy() && writer.hasLostEntries.getAndSet(false);
  }

  /** Returns how far eviction has advanced. It reaches each range once in the log's capacity. */
  public long getTurnoverBytes() {
    return table.turnoverBytes.get();
  }

  /** As {@link BulkRead}, with null for a miss. It may hang, and must not be interrupted. */
  public List<byte @Nullable []> peekFrames(List<LogKey> keys) {
    return isReadable()
        ? new BulkRead(table, writer, keys).readFrames()
        : Collections.nCopies(keys.size(), null);
  }

  /** Leaves {@code sizeBytes} of the capacity to other files, instead of the last reservation. */
  public void reserveBytes(long sizeBytes) {
    writer.reservedBytes = sizeBytes;
  }

  public long getSizeBytes() {
    return table.getSizeBytes();
  }

  @Override
  public void close() {
    writer.close();
    table.closeSegments();
    reads.close();
  }
}
