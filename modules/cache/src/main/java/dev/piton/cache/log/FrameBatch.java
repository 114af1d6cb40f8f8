package dev.piton.cache.log;

import dev.piton.model.ObjectFrames;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive frames of a response, from the log and from the heap, which {@link
 * ObjectLog#readBatch} assembles in one array. Adjacent ranges of the log take one system call, and
 * all that wait for the device take one hand-off. Not thread-safe.
 */
public final class FrameBatch {
  private record Part(LogKey key, LogEntry entry, Segment segment, int outputOffset) {}

  private record HeapPart(StoredObject object, int outputOffset) {}

  /** One read, of parts that are adjacent both in their segment and in the output. */
  static final class Span {
    final Segment segment;
    final int offset;
    final int outputOffset;
    int length;

    private Span(Segment segment, int offset, int outputOffset) {
      this.segment = segment;
      this.offset = offset;
      this.outputOffset = outputOffset;
    }
  }

  /** A range of {@code segment} cannot be read, or does not have its checksum. */
  static final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    final transient Segment segment;

    DamageException(Segment segment, String cause) {
      super(cause);
      this.segment = segment;
    }
  }

  final List<Span> spans = new ArrayList<>();
  boolean hasWaitedForDevice;

  private final List<Part> parts = new ArrayList<>();
  private final List<HeapPart> heapParts = new ArrayList<>();
  private int sizeBytes;
  private int seekCount;

  public void addObject(StoredObject object) {
    heapParts.add(new HeapPart(object, sizeBytes));
    sizeBytes += ObjectFrames.HEADER_BYTES + object.encoded().length;
  }

  void addEntry(LogKey key, LogEntry entry, Segment segment) {
    Span span = spans.isEmpty() ? null : spans.getLast();
    if (span != null
        && (!span.segment.equals(segment)
            || Math.abs(span.offset + span.length - entry.offset()) > ReadAhead.MAX_GAP_BYTES)) {
      seekCount++;
    }
    // The unwritten end of a segment is in several arrays.
    if (span == null
        || !span.segment.equals(segment)
        || span.offset + span.length != entry.offset()
        || span.outputOffset + span.length != sizeBytes
        || !segment.isWritten(entry.getEnd())) {
      span = new Span(segment, entry.offset(), sizeBytes);
      spans.add(span);
    }
    span.length += entry.length();
    parts.add(new Part(key, entry, segment, sizeBytes));
    sizeBytes += entry.length();
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns how many parts are too far from the previous one to share a request to the device. */
  public int getSeekCount() {
    return seekCount;
  }

  /** Returns whether the read of this batch missed the page cache. */
  public boolean hasWaitedForDevice() {
    return hasWaitedForDevice;
  }

  /** Returns how many of the frames are from the log, given the result of the read. */
  public int countLogFrames(byte[] frames) {
    return parts.isEmpty() ? 0 : ObjectFrames.countFrames(frames, sizeBytes) - heapParts.size();
  }

  /** Puts the frames from the heap in their place in {@code output}. */
  public void writeHeapFrames(byte[] output) {
    for (HeapPart part : heapParts) {
      ObjectFrames.writeFrame(part.object(), output, part.outputOffset());
    }
  }

  /** Returns false if an entry was that of another key with the same hash. */
  boolean checkOutput(byte[] output) throws DamageException {
    for (Part part : parts) {
      LogEntry entry = part.entry();
      if (LogEntry.computeChecksum(output, part.outputOffset(), entry.length())
          != entry.checksum()) {
        throw new DamageException(
            part.segment(), "the checksum at offset=" + entry.offset() + " does not match");
      }
      if (!ObjectFrames.hasKey(
          output, part.outputOffset(), part.key().tag(), part.key().digest())) {
        return false;
      }
    }
    return true;
  }
}
