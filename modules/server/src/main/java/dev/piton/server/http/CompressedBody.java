package dev.piton.server.http;

import dev.piton.api.Deadline;
import dev.piton.server.admission.Ticket;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;

/**
 * Compresses a response body. Only {@link #finishBody} ends the compressed stream, so a failed
 * response is an error for the decompressor too. Not thread-safe.
 */
final class CompressedBody extends OutputStream {
  /** Bounds the time between writes to the client when the content is highly compressible. */
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(1);

  /** Passes the compressor's output on, until it is disconnected. */
  private static final class Sink extends FilterOutputStream {
    Sink(OutputStream body) {
      super(body);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
    }

    /** A flush here would cost a short response its Content-Length. */
    @Override
    public void close() {}

    void disconnect() {
      out = OutputStream.nullOutputStream();
    }
  }

  private final Ticket ticket;
  private final Sink sink;
  private final OutputStream compressor;
  private Deadline flushTime = Deadline.after(FLUSH_INTERVAL);
  private long inputBytes;

  CompressedBody(OutputStream body, ContentCoding coding, Ticket ticket) throws IOException {
    this.ticket = ticket;
    sink = new Sink(body);
    compressor = coding.openCompressor(sink);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** Progress is counted in input, which is what takes the time. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int index = offset, end = offset + length; index < end; ) {
      int count =
          Math.min(
              end - index,
              ClientChannel.PROGRESS_BYTES - (int) (inputBytes % ClientChannel.PROGRESS_BYTES));
      compressor.write(bytes, index, count);
      index += count;
      inputBytes += count;
      if (inputBytes % ClientChannel.PROGRESS_BYTES == 0) {
        ticket.recordResponseProgress(inputBytes);
        if (flushTime.isExpired()) {
          compressor.flush();
          flushTime = Deadline.after(FLUSH_INTERVAL);
        }
      }
    }
  }

  void finishBody() throws IOException {
    compressor.close();
  }

  /** Frees the compressor, and sends nothing more. */
  @Override
  public void close() throws IOException {
    sink.disconnect();
    compressor.close();
  }
}
