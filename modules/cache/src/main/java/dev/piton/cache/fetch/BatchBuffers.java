package dev.piton.cache.fetch;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The arrays in which walks assemble their batches. A new one has to be cleared, is in no processor
 * cache, and fills the young generation. Thread-safe.
 */
final class BatchBuffers {
  /** A response that holds less has no reservation of memory, which a pooled array would need. */
  private static final int MIN_POOLED_BYTES = 64 << 10;

  private static final int MAX_POOLED_BYTES = 1 << 20;
  private static final int GROWTH_BYTES = 128 << 10;
  private static final long MAX_IDLE_COUNT =
      Math.min(
          2L * Runtime.getRuntime().availableProcessors(),
          Runtime.getRuntime().maxMemory() / 64 / MAX_POOLED_BYTES);

  /** The most recently used first. */
  private static final Deque<byte[]> IDLE_BUFFERS = new ArrayDeque<>();

  private BatchBuffers() {}

  /** Returns an array of at least {@code sizeBytes}, with arbitrary content. */
  static byte[] acquireBuffer(int sizeBytes) {
    if (!isPooled(sizeBytes)) {
      return new byte[sizeBytes];
    }
    byte[] buffer;
    synchronized (IDLE_BUFFERS) {
      buffer = IDLE_BUFFERS.poll();
    }
    return buffer != null && buffer.length >= sizeBytes
        ? buffer
        : new byte[Math.ceilDiv(sizeBytes, GROWTH_BYTES) * GROWTH_BYTES];
  }

  /** Optional. No thread may use {@code buffer} afterwards. */
  static void releaseBuffer(byte[] buffer) {
    if (isPooled(buffer.length)) {
      synchronized (IDLE_BUFFERS) {
        if (IDLE_BUFFERS.size() < MAX_IDLE_COUNT) {
          IDLE_BUFFERS.push(buffer);
        }
      }
    }
  }

  private static boolean isPooled(int sizeBytes) {
    return sizeBytes > MIN_POOLED_BYTES && sizeBytes <= MAX_POOLED_BYTES;
  }
}
