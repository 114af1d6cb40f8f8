package dev.piton.consensus.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft log as append-only segment files: each byte is written once, compaction deletes files,
 * and corruption is distinguished from I/O errors.
 *
 * <p>One thread modifies the log. A failure goes to the failure handler, and the method returns
 * false, 0 or null. Any thread may read it. The monitor guards the removal of entries against
 * readers, and is never held during a sync.
 */
public final class SegmentedLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentedLog.class);
  private static final long SLOW_APPEND_MILLIS = 250;

  /** As many bytes as lie between two routine snapshots. */
  private static final int RETAINED_SEGMENT_COUNT = 4;

  /** Every request reads the membership, so it is decoded once. */
  private record Configuration(StoredEntry entry, RaftConfiguration membership) {}

  private final Path directory;
  private final long segmentBytes;
  private final long salt;
  private final StoredEntry.Decoder decoder;
  private final Consumer<Throwable> failureHandler;
  private final NavigableMap<Long, LogSegment> segments = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, Configuration> configurations = new ConcurrentSkipListMap<>();

  /** SOFAJRaft reads a whole recent entry for its term on every append and heartbeat. */
  private final AtomicReferenceArray<@Nullable StoredEntry> recentEntries =
      new AtomicReferenceArray<>(8);

  private volatile long retainedIndex = Long.MAX_VALUE;
  private volatile LogPosition lastPosition = LogPosition.EMPTY;

  SegmentedLog(
      Path directory,
      long segmentBytes,
      long salt,
      StoredEntry.Decoder decoder,
      Consumer<Throwable> failureHandler)
      throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.salt = salt;
    this.decoder = decoder;
    this.failureHandler = failureHandler;
    FileOperations.createDirectory(directory);
    try {
      recoverSegments();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void recoverSegments() throws IOException {
    List<Path> files = IndexedFiles.listIndexedFiles(directory);
    for (Path file : files) {
      long expectedIndex = getLastLogIndex() + 1;
      var segment = new LogSegment(file, salt);
      segments.put(segment.firstIndex, segment);
      if (!file.equals(files.getFirst()) && segment.firstIndex != expectedIndex) {
        throw new CorruptLogException("file=" + file + " does not start at index=" + expectedIndex);
      }
      segment.recoverRecords(
          file.equals(files.getLast()), payload -> indexEntry(decoder.decode(payload)));
    }
  }

  private void indexEntry(StoredEntry entry) {
    long index = entry.getPosition().index();
    RaftConfiguration membership = entry.findMembership();
    if (membership != null) {
      configurations.put(index, new Configuration(entry, membership));
    }
    recentEntries.set((int) (index % recentEntries.length()), entry);
    lastPosition = entry.getPosition();
  }

  public List<StoredEntry> listConfigurations() {
    return configurations.values().stream().map(Configuration::entry).toList();
  }

  /** Returns the position of the last synced entry. */
  LogPosition getLastPosition() {
    return lastPosition;
  }

  /** Returns the last synced configuration, unless it precedes {@code minIndex}. */
  @Nullable RaftConfiguration findMembership(long minIndex) {
    Map.Entry<Long, Configuration> last = configurations.lastEntry();
    if (last == null || last.getKey() < minIndex) {
      return null;
    }
    return last.getValue().membership();
  }

  public long getFirstLogIndex() {
    Map.Entry<Long, LogSegment> first = segments.firstEntry();
    return first == null ? 1 : first.getKey();
  }

  public long getLastLogIndex() {
    return lastPosition.index();
  }

  public synchronized @Nullable StoredEntry getEntry(long index) {
    Map.Entry<Long, LogSegment> segment = segments.floorEntry(index);
    if (segment == null || index > getLastLogIndex()) {
      return null;
    }
    StoredEntry recent = recentEntries.get((int) (index % recentEntries.length()));
    if (recent != null && recent.getPosition().index() == index) {
      return recent;
    }
    try {
      return decoder.decode(segment.getValue().readPayload(index));
    } catch (IOException e) {
      failureHandler.accept(e);
      return null;
    }
  }

  public LogPosition readPosition(long index) {
    StoredEntry entry = getEntry(index);
    return entry == null ? LogPosition.EMPTY : entry.getPosition();
  }

  public boolean appendEntry(StoredEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  public int appendEntries(List<? extends StoredEntry> entries) {
    if (entries.isEmpty()) {
      return 0;
    }
    long startNanos = System.nanoTime();
    try {
      getWritableSegment(entries.getFirst().getPosition().index())
          .appendRecords(entries.stream().map(StoredEntry::encode).toList());
    } catch (IOException e) {
      failureHandler.accept(e);
      return 0;
    }
    entries.forEach(this::indexEntry);
    long durationMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (durationMillis >= SLOW_APPEND_MILLIS) {
      LOG.warn("appending entryCount={} took durationMillis={}", entries.size(), durationMillis);
    }
    return entries.size();
  }

  private LogSegment getWritableSegment(long nextIndex) throws IOException {
    if (!segments.isEmpty()) {
      LogSegment last = segments.lastEntry().getValue();
      if (last.getLastIndex() + 1 != nextIndex) {
        throw new IOException("index=" + nextIndex + " does not follow " + last.getLastIndex());
      }
      if (last.getSizeBytes() < segmentBytes && last.hasSalt(salt)) {
        return last;
      }
    }
    var segment = new LogSegment(directory.resolve(IndexedFiles.formatIndex(nextIndex)), salt);
    segments.put(nextIndex, segment);
    FileOperations.syncPath(directory);
    return segment;
  }

  /**
   * A later compaction keeps the entries after {@code index}, as far as a few segments hold them.
   */
  public void retainEntriesAfter(long index) {
    retainedIndex = index;
  }

  /** Deletes whole segments only, so some entries before {@code firstIndexKept} may remain. */
  public boolean truncatePrefix(long firstIndexKept) {
    if (firstIndexKept > getLastLogIndex()) {
      return truncateSuffix(0);
    }
    try {
      long remainingBytes = segments.values().stream().mapToLong(LogSegment::getSizeBytes).sum();
      for (LogSegment segment : segments.values()) {
        remainingBytes -= segment.getSizeBytes();
        if (segment.getLastIndex() >= firstIndexKept
            || (segment.getLastIndex() > retainedIndex
                && remainingBytes < RETAINED_SEGMENT_COUNT * segmentBytes)) {
          break;
        }
        deleteSegment(segment);
      }
      configurations.headMap(getFirstLogIndex()).clear();
      return true;
    } catch (IOException e) {
      failureHandler.accept(e);
      return false;
    }
  }

  public boolean truncateSuffix(long lastIndexKept) {
    synchronized (this) {
      lastPosition = readPosition(Math.min(lastIndexKept, getLastLogIndex()));
      configurations.tailMap(lastIndexKept, false).clear();
      for (int slot = 0; slot < recentEntries.length(); slot++) {
        StoredEntry recent = recentEntries.get(slot);
        if (recent != null && recent.getPosition().index() > lastIndexKept) {
          recentEntries.set(slot, null);
        }
      }
    }
    try {
      // Last segment first: a crash leaves a prefix of the log.
      for (LogSegment segment : segments.descendingMap().values()) {
        if (segment.firstIndex > lastIndexKept) {
          deleteSegment(segment);
        } else {
          segment.truncateAfter(lastIndexKept);
          break;
        }
      }
      return true;
    } catch (IOException e) {
      failureHandler.accept(e);
      return false;
    }
  }

  private void deleteSegment(LogSegment segment) throws IOException {
    synchronized (this) {
      segments.remove(segment.firstIndex);
    }
    segment.deleteFile();
  }

  @Override
  public synchronized void close() throws IOException {
    for (LogSegment segment : segments.values()) {
      segment.close();
    }
    segments.clear();
  }
}
