package dev.piton.cache.log;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The segments in the order of their eviction, their index, and the work that they have queued for
 * the {@link LogWriter}. Only {@link #loadSegments} touches the disk. Thread-safe.
 */
final class SegmentTable {
  private static final Pattern FILE_NAME = Pattern.compile("([1-9]\\d{0,8})\\.(frames|index)");

  /** A start and an eviction hold the entries of one segment in the heap, 10 MB of them. */
  static final int MAX_SEGMENT_ENTRY_COUNT = 65_536;

  /** A run that ends at {@code endOffset} of its segment. */
  record Write(Segment segment, byte[] bytes, List<LogEntry> entries, int endOffset) {
    /** Returns the heap that the queue holds for this. */
    long getHeapBytes() {
      return 200L + bytes.length + 48L * entries.size();
    }
  }

  final Path directory;
  final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  final Queue<Segment> droppedSegments = new ConcurrentLinkedQueue<>();
  final AtomicLong queuedBytes = new AtomicLong();

  /** How far the order of eviction has advanced. */
  final AtomicLong turnoverBytes = new AtomicLong();

  private final Map<Integer, Segment> segmentsByNumber = new ConcurrentHashMap<>();
  final LogIndex index = new LogIndex(segmentsByNumber::containsKey);

  private final long segmentBytes;
  private final Deque<Segment> evictionOrder = new ArrayDeque<>();

  /** Takes the appends, and joins {@link #evictionOrder} when it is full. */
  private @Nullable Segment head;

  private int lastNumber;
  private volatile long sizeBytes;
  private volatile long entryCount;

  SegmentTable(Path directory, long segmentBytes) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
  }

  /** Reads the index files, and no frame. Deletes any other file, such as an earlier release's. */
  synchronized void loadSegments() throws IOException {
    NavigableSet<Integer> numbers = new TreeSet<>();
    List<Path> foreignPaths = new ArrayList<>();
    for (Path path : FileOperations.listDirectory(Files.createDirectories(directory))) {
      Matcher name = FILE_NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        numbers.add(Integer.valueOf(name.group(1)));
      } else {
        foreignPaths.add(path);
      }
    }
    lastNumber = numbers.isEmpty() ? 0 : numbers.last();
    numbers.forEach(this::loadSegment);
    try {
      for (Path path : foreignPaths) {
        FileOperations.deleteRecursively(path);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void loadSegment(int number) {
    long fileBytes = directory.resolve(number + Segment.SUFFIX).toFile().length();
    Segment segment = new Segment(directory, number, Math.clamp(fileBytes, 0, Integer.MAX_VALUE));
    List<LogEntry> entries;
    try {
      entries = segment.index.readEntries();
    } catch (IOException _) {
      entries = List.of();
    }
    entries = entries.stream().filter(entry -> entry.getEnd() <= fileBytes).toList();
    if (entries.isEmpty()) {
      droppedSegments.add(segment);
      return;
    }
    segmentsByNumber.put(number, segment);
    evictionOrder.add(segment);
    addEntries(segment, entries, segment.sizeBytes);
  }

  /** The run is readable when this returns. */
  synchronized void appendRun(Run run) {
    Segment segment = head;
    if (segment == null
        || segment.sizeBytes >= segmentBytes
        || segment.entryCount >= MAX_SEGMENT_ENTRY_COUNT) {
      if (segment != null) {
        evictionOrder.add(segment);
      }
      segment = new Segment(directory, ++lastNumber, 0);
      segmentsByNumber.put(segment.number, segment);
      head = segment;
    }
    List<LogEntry> entries = new ArrayList<>(run.entries.size());
    for (LogEntry entry : run.entries) {
      entries.add(entry.moveTo(segment.number, segment.sizeBytes + entry.offset()));
    }
    segment.addRun(run.bytes);
    // Parents last, so that a walk which finds one also finds what follows it.
    addEntries(segment, entries.reversed(), run.bytes.length);
    Write write = new Write(segment, run.bytes, entries, segment.sizeBytes);
    queuedBytes.addAndGet(write.getHeapBytes());
    turnoverBytes.addAndGet(run.bytes.length);
    writes.add(write);
  }

  private synchronized void addEntries(Segment segment, List<LogEntry> entries, long addedBytes) {
    entries.forEach(index::putEntry);
    segment.entryCount += entries.size();
    entryCount += entries.size();
    sizeBytes += addedBytes;
  }

  @Nullable Segment findSegment(int number) {
    return segmentsByNumber.get(number);
  }

  synchronized @Nullable Segment findOldest() {
    return evictionOrder.peekFirst();
  }

  /** Makes {@code segment} the last to be evicted. */
  synchronized void deferSegment(Segment segment) {
    if (evictionOrder.remove(segment)) {
      evictionOrder.add(segment);
      turnoverBytes.addAndGet(segment.sizeBytes);
    }
  }

  /** Makes the segment's entries absent, and returns false if they already are. */
  synchronized boolean dropSegment(Segment segment) {
    if (segmentsByNumber.remove(segment.number) == null) {
      return false;
    }
    if (!evictionOrder.remove(segment)) {
      head = null;
    }
    sizeBytes -= segment.sizeBytes;
    entryCount -= segment.entryCount;
    droppedSegments.add(segment);
    return true;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getEntryCount() {
    return entryCount;
  }

  int getSegmentCount() {
    return segmentsByNumber.size();
  }

  synchronized void closeSegments() {
    index.close();
    segmentsByNumber.values().forEach(Segment::close);
    segmentsByNumber.clear();
  }
}
