package dev.piton.workspace.files;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.piton.workspace.files.SystemCalls.Call;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** An open regular file. Failures throw {@link SystemCallException}. Not thread-safe. */
public final class OpenFile extends InputStream {
  private final Directory directory;
  private final String name;
  private int descriptor;

  OpenFile(Directory directory, String name, int descriptor) {
    this.directory = directory;
    this.name = name;
    this.descriptor = descriptor;
  }

  public void writeAt(long offset, byte[] bytes) {
    for (int done = 0; done < bytes.length; ) {
      int length = Math.min(bytes.length - done, ScratchBuffer.CAPACITY_BYTES);
      long address = ScratchBuffer.copyBytes(bytes, done, length);
      done += invoke("write", Call.PWRITE, address, length, offset + done);
    }
  }

  @Override
  public int read() {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) {
    if (length == 0) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(length);
      int byteCount = invoke("read", Call.READ, buffer.address(), length, 0);
      MemorySegment.copy(buffer, JAVA_BYTE, 0, bytes, offset, byteCount);
      return byteCount == 0 ? -1 : byteCount;
    }
  }

  /** Returns the next {@code length} bytes, or fewer at the end of the file. */
  public byte[] readUpTo(int length) {
    byte[] bytes = new byte[length];
    int done = 0;
    while (done < length) {
      int byteCount = read(bytes, done, length - done);
      if (byteCount < 0) {
        return Arrays.copyOf(bytes, done);
      }
      done += byteCount;
    }
    return bytes;
  }

  public void sync() {
    invoke("sync", Call.FSYNC, 0, 0, 0);
  }

  /** Reports a failure, because network file systems defer write errors until here. */
  @Override
  public void close() {
    if (descriptor >= 0) {
      try {
        invoke("close", Call.CLOSE, 0, 0, 0);
      } finally {
        descriptor = -1;
      }
    }
  }

  private int invoke(String operation, Call call, long second, long third, long fourth) {
    return directory.checkResult(
        operation, name, directory.getCalls().invoke(call, descriptor, second, third, fourth, 0));
  }
}
