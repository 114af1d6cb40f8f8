package dev.piton.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The process's standard output, which may be nonblocking. A cancelled command can still print its
 * result, but does not wait for a reader that has stopped. Not thread-safe.
 */
final class StandardOutput extends OutputStream {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(1);
  private static final Duration CANCELLED_WRITE_TIMEOUT = Duration.ofSeconds(1);

  /** A channel copies each write into a native buffer of that size. */
  private static final int MAX_WRITE_BYTES = 1 << 20;

  private final FileChannel channel = new FileOutputStream(FileDescriptor.out).getChannel();

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int position = offset; position < offset + length; position += MAX_WRITE_BYTES) {
      ByteBuffer buffer =
          ByteBuffer.wrap(bytes, position, Math.min(MAX_WRITE_BYTES, offset + length - position));
      if (Thread.interrupted()) {
        writeAfterCancellation(buffer);
      } else {
        writeFully(buffer);
      }
    }
  }

  /** An interrupt that is still pending would close the channel before the write. */
  private void writeAfterCancellation(ByteBuffer buffer) throws IOException {
    Thread thread = Thread.currentThread();
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    var _ =
        completion
            .completeOnTimeout(false, CANCELLED_WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(thread::interrupt);
    try {
      writeFully(buffer);
    } finally {
      completion.complete(true);
    }
  }

  private void writeFully(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.write(buffer) == 0) {
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }
}
