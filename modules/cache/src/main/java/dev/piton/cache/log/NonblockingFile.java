package dev.piton.cache.log;

import static dev.piton.cache.log.SystemCalls.callKernel;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Reads only what the page cache holds, by {@code preadv2} with {@code RWF_NOWAIT}, which also
 * starts to load what is absent. The JDK has no such read. On a file system without it, every read
 * fails. The caller must not close the file during a read.
 */
final class NonblockingFile {
  private static final long FADV_RANDOM = 1;
  private static final long FADV_WILLNEED = 3;
  private static final long AT_FDCWD = -100;
  private static final long O_CLOEXEC = 0x80000;
  private static final long PROT_NONE = 0;
  private static final long MAP_SHARED = 1;
  private static final long TMPFS_MAGIC = 0x01021994;
  private static final int STATFS_BYTES = 120;

  /** Exceeds a segment with its last run. It takes only addresses. */
  private static final long MAPPING_BYTES = 512 << 20;

  /** With larger pages, {@code mincore} mostly fails, and the page cache takes those reads. */
  private static final int PAGE_BYTES = 4 << 10;

  private static final int IOVEC_BYTES = 16;
  private static final int BUFFER_BYTES = 256 << 10;

  /**
   * An {@code iovec} and the bytes that it names, the most recently used first. One is held only
   * across a native call, so the number of platform threads bounds the pool.
   */
  private static final Deque<MemorySegment> BUFFERS = new ConcurrentLinkedDeque<>();

  /** For a {@link DirectRead}, or -1. */
  final long directDescriptor;

  private final long descriptor;
  private final long readFlags;

  /** For {@code mincore}, or -1. It is never accessed, so no page fault can wait for the disk. */
  private final long mappingAddress;

  /** May wait for the disk. If the file does not open, every read fails. */
  NonblockingFile(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      descriptor = callKernel(SystemCalls.OPENAT, AT_FDCWD, name, O_CLOEXEC, 0, 0, 0);
      directDescriptor =
          callKernel(SystemCalls.OPENAT, AT_FDCWD, name, O_CLOEXEC | SystemCalls.O_DIRECT, 0, 0, 0);
      // The first word of struct statfs is the type. A tmpfs refuses the flag, and has no device.
      MemorySegment status = arena.allocate(STATFS_BYTES, Long.BYTES);
      callKernel(SystemCalls.FSTATFS, descriptor, status.address(), 0, 0, 0, 0);
      readFlags = status.get(JAVA_LONG, 0) == TMPFS_MAGIC ? 0 : SystemCalls.RWF_NOWAIT;
    }
    mappingAddress =
        callKernel(SystemCalls.MMAP, 0, MAPPING_BYTES, PROT_NONE, MAP_SHARED, descriptor, 0);
    // The kernel takes the few adjacent reads of a fetch for a long scan, and loads 3 times as
    // much.
    callKernel(SystemCalls.FADVISE, descriptor, 0, 0, FADV_RANDOM, 0, 0);
  }

  /** Starts to load a range into the page cache. May wait for the disk. */
  void startLoad(long offset, int length) {
    callKernel(SystemCalls.FADVISE, descriptor, offset, length, FADV_WILLNEED, 0, 0);
  }

  /** Returns true only if the page cache lacks the byte at {@code offset}. It starts no load. */
  boolean isUncached(long offset) {
    if (mappingAddress == -1 || offset >= MAPPING_BYTES) {
      return false;
    }
    MemorySegment buffer = acquireBuffer();
    try {
      long page = mappingAddress + (offset & -PAGE_BYTES);
      return callKernel(SystemCalls.MINCORE, page, 1, buffer.address() + IOVEC_BYTES, 0, 0, 0) == 0
          && (buffer.get(JAVA_BYTE, IOVEC_BYTES) & 1) == 0;
    } finally {
      BUFFERS.push(buffer);
    }
  }

  boolean tryRead(long offset, int length, byte[] output, int outputOffset) {
    MemorySegment buffer = acquireBuffer();
    try {
      for (int start = 0; start < length; start += BUFFER_BYTES) {
        int count = Math.min(length - start, BUFFER_BYTES);
        buffer.set(JAVA_LONG, Long.BYTES, count);
        long readCount =
            callKernel(
                SystemCalls.PREADV2, descriptor, buffer.address(), 1, offset + start, 0, readFlags);
        if (readCount != count) {
          return false;
        }
        MemorySegment.copy(buffer, JAVA_BYTE, IOVEC_BYTES, output, outputOffset + start, count);
      }
      return true;
    } finally {
      BUFFERS.push(buffer);
    }
  }

  private static MemorySegment acquireBuffer() {
    MemorySegment buffer = BUFFERS.poll();
    if (buffer == null) {
      buffer = Arena.global().allocate(IOVEC_BYTES + BUFFER_BYTES, IOVEC_BYTES);
      buffer.set(JAVA_LONG, 0, buffer.address() + IOVEC_BYTES);
    }
    return buffer;
  }

  void close() {
    if (mappingAddress != -1) {
      callKernel(SystemCalls.MUNMAP, mappingAddress, MAPPING_BYTES, 0, 0, 0, 0);
    }
    for (long opened : new long[] {descriptor, directDescriptor}) {
      if (opened >= 0) {
        callKernel(SystemCalls.CLOSE, opened, 0, 0, 0, 0, 0);
      }
    }
  }
}
