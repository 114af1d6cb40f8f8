package dev.piton.cache.log;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reads only what the page cache holds, by {@code preadv2} with {@code RWF_NOWAIT}, which also
 * starts to load what is absent. The JDK has no such read. On a file system without it, every read
 * fails. The caller must not close the file during a read.
 */
final class NonblockingFile {
  private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
  private static final long SYS_OPENAT = IS_ARM ? 56 : 257;
  private static final long SYS_CLOSE = IS_ARM ? 57 : 3;
  private static final long SYS_PREADV2 = IS_ARM ? 286 : 327;
  private static final long SYS_FADVISE = IS_ARM ? 223 : 221;
  private static final long FADV_RANDOM = 1;
  private static final long FADV_WILLNEED = 3;
  private static final long AT_FDCWD = -100;
  private static final long O_CLOEXEC = 0x80000;
  private static final long RWF_NOWAIT = 8;
  private static final int IOVEC_BYTES = 16;
  private static final int BUFFER_BYTES = 256 << 10;

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                  JAVA_LONG));

  /**
   * An {@code iovec} and the bytes that it names. One is held only across a native call, so the
   * number of platform threads bounds the pool.
   */
  private static final Queue<MemorySegment> BUFFERS = new ConcurrentLinkedQueue<>();

  private final long descriptor;

  /** May wait for the disk. If the file does not open, every read fails. */
  NonblockingFile(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      descriptor = callKernel(SYS_OPENAT, AT_FDCWD, name, O_CLOEXEC, 0, 0, 0);
    }
    // The kernel takes the few adjacent reads of a fetch for a long scan, and loads 3 times as
    // much.
    callKernel(SYS_FADVISE, descriptor, 0, 0, FADV_RANDOM, 0, 0);
  }

  /** Starts to load a range into the page cache. May wait for the disk. */
  void startLoad(long offset, int length) {
    callKernel(SYS_FADVISE, descriptor, offset, length, FADV_WILLNEED, 0, 0);
  }

  boolean tryRead(long offset, int length, byte[] output, int outputOffset) {
    MemorySegment buffer = BUFFERS.poll();
    if (buffer == null) {
      buffer = Arena.global().allocate(IOVEC_BYTES + BUFFER_BYTES, IOVEC_BYTES);
      buffer.set(JAVA_LONG, 0, buffer.address() + IOVEC_BYTES);
    }
    try {
      for (int start = 0; start < length; start += BUFFER_BYTES) {
        int count = Math.min(length - start, BUFFER_BYTES);
        buffer.set(JAVA_LONG, Long.BYTES, count);
        if (callKernel(SYS_PREADV2, descriptor, buffer.address(), 1, offset + start, 0, RWF_NOWAIT)
            != count) {
          return false;
        }
        MemorySegment.copy(buffer, JAVA_BYTE, IOVEC_BYTES, output, outputOffset + start, count);
      }
      return true;
    } finally {
      BUFFERS.add(buffer);
    }
  }

  void close() {
    if (descriptor >= 0) {
      callKernel(SYS_CLOSE, descriptor, 0, 0, 0, 0, 0);
    }
  }

  private static long callKernel(
      long number, long first, long second, long third, long fourth, long fifth, long sixth) {
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, fifth, sixth);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("system call number=" + number + " threw", e);
    }
  }
}
