package dev.piton.workspace.files;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.piton.workspace.files.SystemCalls.Call;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A file that this process has open. */
final class NativeFile extends OpenFile {
  /** SYNC_FILE_RANGE_WAIT_BEFORE and SYNC_FILE_RANGE_WRITE. */
  private static final int WRITEBACK_FLAGS = 1 | 2;

  private final NativeDirectory directory;
  private final String name;
  private int descriptor;
  private long writtenBytes;

  NativeFile(NativeDirectory directory, String name, int descriptor) {
    this.directory = directory;
    this.name = name;
    this.descriptor = descriptor;
  }

  @Override
  public void writeBytes(byte[] bytes) {
    writeAt(writtenBytes, bytes);
    writtenBytes += bytes.length;
  }

  void writeAt(long offset, byte[] bytes) {
    for (int done = 0; done < bytes.length; ) {
      int length = Math.min(bytes.length - done, ScratchBuffer.CAPACITY_BYTES);
      long address = ScratchBuffer.copyBytes(bytes, done, length);
      done += invoke("write", Call.PWRITE, address, length, offset + done);
    }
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

  @Override
  public void sync() {
    invoke("sync", Call.FSYNC, 0, 0, 0);
    directory.runInSyncView(view -> {
      try (OpenFile file = view.openFile(name)) {
        file.sync();
      }
    });
  }

  @Override
  public void startWriteback() {
    var _ = directory.getCalls().invoke(Call.SYNC_FILE_RANGE, descriptor, 0, 0, WRITEBACK_FLAGS, 0);
  }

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
