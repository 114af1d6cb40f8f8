package dev.piton.server.http;

import dev.piton.model.PitonException;
import dev.piton.server.admission.Ticket;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;

/**
 * A buffered response body. Nothing is sent until the buffer overflows, ages or is flushed, so an
 * early failure still becomes an error response, and a short body gets a Content-Length. Not
 * thread-safe.
 */
final class ResponseBody extends OutputStream {
  /** With its framing, a write fits in four TLS records and in one TCP segment of 64 KiB. */
  private static final int MAX_BUFFER_BYTES = ClientChannel.PROGRESS_BYTES - 512;

  /** Each write costs a system call and wakes the reader. See journal/fetch-path.md. */
  static final int MAX_NODE_WRITE_BYTES = 512 << 10;

  private static final int MAX_SMALL_BUFFER_BYTES = ClientChannel.SMALL_WRITE_BYTES;

  /**
   * The longest time for which bytes stay buffered. A downstream cache treats 1 s without bytes as
   * a failure, and highly compressible objects fill the buffer slowly.
   */
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  private static final byte[] NO_BYTES = new byte[0];

  private final ClientChannel channel;
  private final Ticket ticket;
  private byte[] buffer = NO_BYTES;
  private int bufferedBytes;
  private long sentBytes;

  private long bufferedSinceNanos;

  ResponseBody(ClientChannel channel, Ticket ticket) {
    this.ticket = ticket;
    this.channel = channel;
    var _ = ticket.addBuffer(() -> buffer.length);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int index = offset, end = offset + length; index < end; ) {
      long nowNanos = System.nanoTime();
      if (bufferedBytes == MAX_BUFFER_BYTES
          || (bufferedBytes > 0 && nowNanos - bufferedSinceNanos > MAX_DELAY_NANOS)) {
        sendBuffer(false);
      }
      if (bufferedBytes == 0) {
        bufferedSinceNanos = nowNanos;
      }
      if (bufferedBytes == 0 && end - index > MAX_BUFFER_BYTES) {
        int count =
            Math.min(
                end - index, channel.takesLargeWrites() ? MAX_NODE_WRITE_BYTES : MAX_BUFFER_BYTES);
        sendBytes(ByteBuffer.wrap(bytes, index, count), false);
        index += count;
        continue;
      }
      int count = Math.min(end - index, MAX_BUFFER_BYTES - bufferedBytes);
      if (bufferedBytes + count > buffer.length) {
        growBuffer(bufferedBytes + count);
      }
      System.arraycopy(bytes, index, buffer, bufferedBytes, count);
      bufferedBytes += count;
      index += count;
    }
  }

  /** Also frees the buffer, since a stream that flushes is about to be idle. */
  @Override
  public void flush() throws IOException {
    sendBuffer(false);
    buffer = NO_BYTES;
  }

  /** Ends the body. Closing does not, because a failed writer may close its stream too. */
  void finishBody() throws IOException {
    sendBuffer(true);
    buffer = NO_BYTES;
  }

  long getSentBytes() {
    return sentBytes;
  }

  private void growBuffer(int minBytes) {
    buffer =
        Arrays.copyOf(
            buffer,
            minBytes > MAX_SMALL_BUFFER_BYTES
                ? MAX_BUFFER_BYTES
                : Math.clamp(4L * buffer.length, minBytes, MAX_SMALL_BUFFER_BYTES));
  }

  private void sendBuffer(boolean isLast) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, bufferedBytes);
    bufferedBytes = 0;
    sendBytes(bytes, isLast);
  }

  /** A rejection within a write cannot be followed by an error frame, so it aborts the response. */
  private void reportProgress() throws IOException {
    try {
      ticket.recordResponseProgress(sentBytes);
    } catch (PitonException e) {
      throw new IOException(e);
    }
  }

  private void sendBytes(ByteBuffer bytes, boolean isLast) throws IOException {
    sentBytes += bytes.remaining();
    channel.writeBytes(bytes, isLast);
    if (!isLast) {
      reportProgress();
    }
  }
}
