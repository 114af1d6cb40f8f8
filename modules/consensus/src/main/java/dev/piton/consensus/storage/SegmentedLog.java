package dev.piton.consensus.storage;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * SOFAJRaft's log storage as append-only segment files: each byte is written once, compaction
 * deletes files, and corruption is distinguished from I/O errors.
 *
 * <p>Only SOFAJRaft's disk thread modifies the log. Any thread may read it. The monitor guards the
 * removal of entries against readers, and is never held during a sync.
 */
public final class SegmentedLog implements LogStorage, AutoCloseable {
  public static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private static final Logger LOG = LoggerFactory.getLogger(SegmentedLog.class);
  private static final long SLOW_APPEND_MILLIS = 250;

  private final Path directory;
  private final long segmentBytes;
  private final Consumer<Throwable> failureHandler;
  private final NavigableMap<Long, LogSegment> segments = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, LogEntry> configurations = new ConcurrentSkipListMap<>();

  /** SOFAJRaft reads a whole recent entry for its term on every append and heartbeat. */
  private final AtomicReferenceArray<@Nullable LogEntry> recentEntries =
      new AtomicReferenceArray<>(8);

  private volatile LogPosition lastPosition = LogPosition.EMPTY;

  SegmentedLog(Path directory, long segmentBytes, Consumer<Throwable> failureHandler)
      throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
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
      var segment = new LogSegment(file);
      segments.put(segment.firstIndex, segment);
      if (!file.equals(files.getFirst()) && segment.firstIndex != expectedIndex) {
        throw new CorruptLogException("file=" + file + " does not start at index=" + expectedIndex);
      }
      segment.recoverRecords(
          file.equals(files.getLast()), payload -> indexEntry(CODEC.decoder().decode(payload)));
    }
  }

  private void indexEntry(LogEntry entry) {
    long index = entry.getId().getIndex();
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      configurations.put(index, entry);
    }
    recentEntries.set((int) (index % recentEntries.length()), entry);
    lastPosition = new LogPosition(entry.getId().getTerm(), index);
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (LogEntry entry : configurations.values()) {
      options
          .getConfigurationManager()
          .add(
              new ConfigurationEntry(
                  entry.getId(),
                  new Configuration(entry.getPeers()),
                  new Configuration(Objects.requireNonNullElse(entry.getOldPeers(), List.of()))));
    }
    return true;
  }

  /** Returns the position of the last synced entry. */
  LogPosition getLastPosition() {
    return lastPosition;
  }

  /** Returns the last synced configuration, unless it precedes {@code minIndex}. */
  @Nullable Membership findMembership(long minIndex) {
    Map.Entry<Long, LogEntry> last = configurations.lastEntry();
    if (last == null || last.getKey() < minIndex) {
      return null;
    }
    LogEntry entry = last.getValue();
    return new Membership(
        Membership.toNodeIds(entry.getPeers()),
        Membership.toNodeIds(Objects.requireNonNullElse(entry.getOldPeers(), List.of())));
  }

  @Override
  public long getFirstLogIndex() {
    Map.Entry<Long, LogSegment> first = segments.firstEntry();
    return first == null ? 1 : first.getKey();
  }

  @Override
  public long getLastLogIndex() {
    return lastPosition.index();
  }

  @Override
  public synchronized @Nullable LogEntry getEntry(long index) {
    Map.Entry<Long, LogSegment> segment = segments.floorEntry(index);
    if (segment == null || index > getLastLogIndex()) {
      return null;
    }
    LogEntry recent = recentEntries.get((int) (index % recentEntries.length()));
    if (recent != null && recent.getId().getIndex() == index) {
      return recent;
    }
    try {
      return CODEC.decoder().decode(segment.getValue().readPayload(index));
    } catch (IOException e) {
      failureHandler.accept(e);
      return null;
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    return readPosition(index).term();
  }

  private LogPosition readPosition(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? LogPosition.EMPTY : new LogPosition(entry.getId().getTerm(), index);
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    if (entries.isEmpty()) {
      return 0;
    }
    long startNanos = System.nanoTime();
    try {
      getWritableSegment(entries.getFirst().getId().getIndex())
          .appendRecords(entries.stream().map(CODEC.encoder()::encode).toList());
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
      if (last.getSizeBytes() < segmentBytes) {
        return last;
      }
    }
    var segment = new LogSegment(directory.resolve(IndexedFiles.formatIndex(nextIndex)));
    segments.put(nextIndex, segment);
    FileOperations.syncPath(directory);
    return segment;
  }

  /** Deletes whole segments only, so some entries before {@code firstIndexKept} may remain. */
  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    if (firstIndexKept > getLastLogIndex()) {
      return reset(firstIndexKept);
    }
    try {
      for (LogSegment segment : segments.values()) {
        if (segment.getLastIndex() < firstIndexKept) {
          deleteSegment(segment);
        }
      }
      configurations.headMap(getFirstLogIndex()).clear();
      return true;
    } catch (IOException e) {
      failureHandler.accept(e);
      return false;
    }
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    synchronized (this) {
      lastPosition = readPosition(Math.min(lastIndexKept, getLastLogIndex()));
      configurations.tailMap(lastIndexKept, false).clear();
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

  @Override
  public boolean reset(long nextLogIndex) {
    return truncateSuffix(0);
  }

  private void deleteSegment(LogSegment segment) throws IOException {
    synchronized (this) {
      segments.remove(segment.firstIndex);
    }
    segment.deleteFile();
  }

  @Override
  public void shutdown() {
    // ReplicaStorage owns the files, and closes them after SOFAJRaft's threads have stopped.
  }

  @Override
  public synchronized void close() throws IOException {
    for (LogSegment segment : segments.values()) {
      segment.close();
    }
    segments.clear();
  }
}
