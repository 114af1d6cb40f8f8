package dev.piton.query.text;

import dev.piton.api.RequestContext;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A merge's result in small segments, because a doubling buffer and its copy take three times the
 * size. Not thread-safe.
 */
final class MergeOutput extends ByteArrayOutputStream {
  private static final int SEGMENT_BYTES = 256 << 10;

  private final List<byte[]> fullSegments = new ArrayList<>();

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    for (int start = offset; start < offset + length; start += SEGMENT_BYTES) {
      super.write(bytes, start, Math.min(SEGMENT_BYTES, offset + length - start));
      if (count >= SEGMENT_BYTES) {
        fullSegments.add(super.toByteArray());
        count = 0;
        // The final copy also takes the memory of the lines and the edits.
        RequestContext.getCurrent().checkFitsAlone(3L * size() / 2);
      }
    }
  }

  @Override
  public synchronized int size() {
    return count + fullSegments.stream().mapToInt(segment -> segment.length).sum();
  }

  @Override
  public synchronized byte[] toByteArray() {
    ByteBuffer result = ByteBuffer.allocate(size());
    fullSegments.forEach(result::put);
    return result.put(buf, 0, count).array();
  }
}
