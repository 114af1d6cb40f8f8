package dev.piton.cache.log;

import dev.piton.model.ObjectFrames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads many keys for a scan, which must not displace what jobs use. It counts as no use. Neighbors
 * share one read, since the kernel takes a page that is read twice for a hot one. Not thread-safe.
 */
final class BulkRead {
  private static final int MAX_GAP_BYTES = 16 << 10;
  private static final int MAX_RANGE_BYTES = 1 << 20;

  private record Found(int position, LogEntry entry) {}

  private final SegmentTable table;
  private final LogWriter writer;
  private final List<LogKey> keys;
  private final List<byte @Nullable []> frames;

  BulkRead(SegmentTable table, LogWriter writer, List<LogKey> keys) {
    this.table = table;
    this.writer = writer;
    this.keys = keys;
    frames = new ArrayList<>(Collections.nCopies(keys.size(), null));
  }

  List<byte @Nullable []> readFrames() {
    List<Found> found = new ArrayList<>();
    for (int position = 0; position < keys.size(); position++) {
      LogEntry entry =
          table.index.findEntry(keys.get(position).computeHash(), IntUnaryOperator.identity());
      if (entry != null) {
        found.add(new Found(position, entry));
      }
    }
    found.sort(
        Comparator.comparingLong(each -> (long) each.entry.segment() << 32 | each.entry.offset()));
    for (int start = 0, end = 1; start < found.size(); end++) {
      if (end == found.size()
          || !isNear(found.get(start).entry, found.get(end - 1).entry, found.get(end).entry)) {
        readRange(found.subList(start, end));
        start = end;
      }
    }
    return frames;
  }

  private static boolean isNear(LogEntry first, LogEntry last, LogEntry next) {
    return next.segment() == first.segment()
        && next.offset() - last.getEnd() <= MAX_GAP_BYTES
        && next.getEnd() - first.offset() <= MAX_RANGE_BYTES;
  }

  private void readRange(List<Found> range) {
    Segment segment = table.findSegment(range.getFirst().entry.segment());
    if (segment == null) {
      return;
    }
    int start = range.getFirst().entry.offset();
    int end = range.getLast().entry.getEnd();
    try {
      byte[] bytes = new byte[end - start];
      boolean isRead =
          segment.isWritten(end)
              ? segment.readBlocking(start, bytes.length, bytes, 0)
              : segment.tryRead(start, bytes.length, bytes, 0);
      for (int index = 0; isRead && index < range.size(); index++) {
        LogEntry entry = range.get(index).entry;
        LogKey key = keys.get(range.get(index).position);
        byte[] frame = Arrays.copyOfRange(bytes, entry.offset() - start, entry.getEnd() - start);
        if (LogEntry.computeChecksum(frame, 0, frame.length) != entry.checksum()) {
          throw new IOException("the checksum at offset=" + entry.offset() + " does not match");
        }
        frames.set(
            range.get(index).position,
            ObjectFrames.hasKey(frame, 0, key.tag(), key.digest()) ? frame : null);
      }
    } catch (IOException e) {
      writer.reportDamage(segment, e.toString());
    }
  }
}
