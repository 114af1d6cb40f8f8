package dev.piton.server.http;

import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Reuses response buffers, most recent first: such a buffer needs no zeroing, and is likely to be
 * in the processor's cache. Thread-safe.
 */
final class ResponseBuffers {
  /** With its framing, a write fits in four TLS records and in one TCP segment of 64 KiB. */
  static final int BUFFER_BYTES = ClientChannel.PROGRESS_BYTES - 512;

  private static final BlockingDeque<byte[]> FREE_BUFFERS =
      new LinkedBlockingDeque<>(4 * Runtime.getRuntime().availableProcessors());

  private ResponseBuffers() {}

  /** The buffer may hold the bytes of an earlier response. */
  static byte[] acquireBuffer() {
    byte[] buffer = FREE_BUFFERS.pollFirst();
    return buffer != null ? buffer : new byte[BUFFER_BYTES];
  }

  /** No write of {@code buffer} may be pending. A buffer of another size is dropped. */
  static void releaseBuffer(byte[] buffer) {
    if (buffer.length == BUFFER_BYTES) {
      var _ = FREE_BUFFERS.offerFirst(buffer);
    }
  }
}
