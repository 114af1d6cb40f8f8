package dev.piton.cache.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The ranges that a reader will need next. When a read has to wait for the device, they are loaded
 * into the page cache with it, in parallel and for the cost of one hand-off. Not thread-safe.
 */
public final class ReadAhead {
  private static final int MAX_BYTES = 2 << 20;
  private static final int MAX_KEY_COUNT = 512;

  /** Loading a smaller gap costs less than one more request to the device. */
  static final int MAX_GAP_BYTES = 32 << 10;

  private record Range(Segment segment, int offset, int end) {}

  private final SegmentTable table;
  private final List<Range> ranges = new ArrayList<>();
  private int keyCount;
  private long sizeBytes;

  ReadAhead(SegmentTable table) {
    this.table = table;
  }

  /** Adds the frames of {@code key} and the {@code extraBytes} after them, if the log has it. */
  public boolean addKey(LogKey key, int extraBytes) {
    keyCount++;
    LogEntry entry = table.index.findEntry(key.computeHash(), IntUnaryOperator.identity());
    Segment segment = entry == null ? null : table.findSegment(entry.segment());
    if (entry == null || segment == null) {
      return false;
    }
    ranges.add(new Range(segment, entry.offset(), entry.getEnd() + extraBytes));
    sizeBytes += entry.length() + extraBytes;
    return true;
  }

  void addSpan(FrameBatch.Span span) {
    ranges.add(new Range(span.segment, span.offset, span.offset + span.length));
    sizeBytes += span.length;
  }

  /** Counts a key that needs no read, so that planning ends after a bounded number. */
  public void skipKey() {
    keyCount++;
  }

  public boolean isFull() {
    return sizeBytes >= MAX_BYTES || keyCount >= MAX_KEY_COUNT;
  }

  /** Waits for the disk. */
  void loadRanges() {
    ranges.sort(
        Comparator.<Range>comparingInt(range -> range.segment().number)
            .thenComparingInt(Range::offset));
    List<Range> merged = new ArrayList<>();
    for (Range range : ranges) {
      Range last = merged.isEmpty() ? null : merged.getLast();
      if (last != null
          && last.segment().equals(range.segment())
          && range.offset() <= last.end() + MAX_GAP_BYTES) {
        merged.set(
            merged.size() - 1,
            new Range(last.segment(), last.offset(), Math.max(last.end(), range.end())));
      } else {
        merged.add(range);
      }
    }
    try {
      for (Range range : merged) {
        range.segment().startLoad(range.offset(), range.end() - range.offset());
      }
      // Otherwise the next read would find its pages still loading, and need a hand-off too.
      for (Range range : merged.reversed()) {
        range.segment().awaitLoad(range.end() - 1);
      }
    } catch (IOException _) {
      // The read of that range reports it.
    }
  }
}
