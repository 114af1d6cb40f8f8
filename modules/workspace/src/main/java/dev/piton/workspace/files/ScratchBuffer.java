package dev.piton.workspace.files;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * A thread's native memory for the argument of its next system call. Arenas for each call cost
 * about 4% of a checkout on one core. Not thread-safe.
 */
final class ScratchBuffer {
  static final int CAPACITY_BYTES = 64 << 10;

  private static final ThreadLocal<ScratchBuffer> CURRENT =
      ThreadLocal.withInitial(ScratchBuffer::new);

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(CAPACITY_BYTES + 1);
  private final long address = MemorySegment.ofBuffer(buffer).address();

  private ScratchBuffer() {}

  /**
   * Returns the address of a copy that ends with NUL, and is valid until this thread's next call.
   * {@code length} is at most {@link #CAPACITY_BYTES}.
   */
  static long copyBytes(byte[] bytes, int offset, int length) {
    ScratchBuffer scratch = CURRENT.get();
    scratch.buffer.put(0, bytes, offset, length).put(length, (byte) 0);
    return scratch.address;
  }
}
