package dev.piton.cache.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Frees space by the CLOCK algorithm. The ranges of the oldest segment that were used since its
 * last turn are appended again in their order, and the segment is dropped. One that is mostly used
 * only moves to the end of the order, so at most three bytes are copied for each that is freed.
 * Used by the writer's thread only.
 */
final class Evictor {
  private static final Comparator<LogEntry> ENCLOSING_FIRST =
      Comparator.comparingLong(
              (LogEntry entry) -> ((long) entry.offset() << Integer.SIZE) - entry.length())
          .thenComparingLong(LogEntry::keyHash);

  private final SegmentTable table;
  private final Runnable flushWrites;

  /** Readers could otherwise renew the use counts as fast as they fall. */
  private int deferralCount;

  Evictor(SegmentTable table, Runnable flushWrites) {
    this.table = table;
    this.flushWrites = flushWrites;
  }

  /** {@code segment} has no unwritten run. It is dropped even if this throws. */
  void evictSegment(Segment segment) throws IOException {
    boolean isDeferred = false;
    try {
      List<List<LogEntry>> usedRanges = takeUsedRanges(segment);
      long usedBytes = usedRanges.stream().mapToLong(range -> range.getFirst().length()).sum();
      isDeferred =
          4 * usedBytes > 3L * segment.sizeBytes
              && deferralCount < LogEntry.MAX_USE_COUNT * table.getSegmentCount();
      if (!isDeferred && 4 * usedBytes <= 3L * segment.sizeBytes) {
        for (List<LogEntry> range : usedRanges) {
          copyRange(segment, range);
        }
      }
    } finally {
      deferralCount = isDeferred ? deferralCount + 1 : 0;
      if (isDeferred) {
        table.deferSegment(segment);
      } else {
        table.dropSegment(segment);
      }
    }
  }

  /**
   * Lowers the use count of each current entry of {@code segment}. Returns the outermost used ones,
   * each followed by the entries inside it.
   */
  private List<List<LogEntry>> takeUsedRanges(Segment segment) throws IOException {
    List<List<LogEntry>> ranges = new ArrayList<>();
    int usedEnd = 0;
    List<LogEntry> entries = segment.index.readEntries();
    entries.sort(ENCLOSING_FIRST);
    LogEntry previous = null;
    for (LogEntry saved : entries) {
      if (previous != null && ENCLOSING_FIRST.compare(previous, saved) == 0) {
        continue;
      }
      previous = saved;
      LogEntry current = table.index.findEntry(saved.keyHash(), IntUnaryOperator.identity());
      if (current == null || !current.hasLocationOf(saved)) {
        if (saved.offset() < usedEnd) {
          // The newer copy may be evicted, and a kept extent must keep its objects findable.
          LogEntry restored = saved.withUseCount(current == null ? 0 : current.useCount());
          table.index.putEntry(restored);
          ranges.getLast().add(restored);
        }
        continue;
      }
      if (current.useCount() > 0) {
        table.index.findEntry(saved.keyHash(), useCount -> useCount - 1);
      }
      LogEntry aged = current.withUseCount(Math.max(0, current.useCount() - 1));
      if (current.offset() < usedEnd) {
        ranges.getLast().add(aged);
      } else if (current.useCount() > 0) {
        ranges.add(new ArrayList<>(List.of(aged)));
        usedEnd = current.getEnd();
      }
    }
    return ranges;
  }

  /** The copy keeps the checksums of the original, so it cannot hide damage. */
  private void copyRange(Segment segment, List<LogEntry> range) throws IOException {
    int start = range.getFirst().offset();
    byte[] bytes = new byte[range.getFirst().length()];
    if (segment.readBlocking(start, bytes.length, bytes, 0)) {
      table.appendRun(
          new Run(
              bytes,
              range.stream().map(entry -> entry.moveTo(0, entry.offset() - start)).toList()));
      if (table.queuedBytes.get() > LogWriter.BURST_BYTES) {
        flushWrites.run();
      }
    }
  }
}
