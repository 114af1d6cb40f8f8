package dev.piton.server.http;

import dev.piton.model.Limits;
import dev.piton.server.admission.Ticket;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;
import org.eclipse.jetty.io.Content;

/** A request body that throws TOO_LARGE once it passes its limit. Not thread-safe. */
final class RequestBody extends InputStream {
  private final ClientChannel channel;
  private final long maxBytes;
  private final Ticket ticket;
  private Content.Chunk chunk = Content.Chunk.EMPTY;
  private long receivedBytes;
  private LongConsumer sizeListener = _ -> {};

  RequestBody(ClientChannel channel, long maxBytes, Ticket ticket) {
    this.ticket = ticket;
    this.channel = channel;
    this.maxBytes = maxBytes;
  }

  /** {@code listener} gets the number of bytes received so far, before they are read. */
  void setSizeListener(LongConsumer listener) {
    sizeListener = listener;
  }

  @Override
  public int read() throws IOException {
    return fillChunk() ? chunk.getByteBuffer().get() & 0xff : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    return fillChunk() ? chunk.get(bytes, offset, length) : -1;
  }

  private boolean fillChunk() throws IOException {
    while (!chunk.hasRemaining()) {
      if (chunk.isLast()) {
        close();
        return false;
      }
      chunk.release();
      chunk = Content.Chunk.EMPTY;
      long startNanos = System.nanoTime();
      chunk = channel.readChunk();
      // Waiting for the client does not count, and a long body is progress.
      ticket.extendDeadline(System.nanoTime() - startNanos);
      if (receivedBytes > ClientChannel.PROGRESS_BYTES) {
        ticket.restartDeadline();
      }
      receivedBytes += chunk.remaining();
      Limits.checkLimit("request size_bytes", receivedBytes, maxBytes);
      sizeListener.accept(receivedBytes);
    }
    return true;
  }

  /** Returns the network buffer to its pool. */
  @Override
  public void close() {
    chunk.release();
    chunk = Content.Chunk.EOF;
  }
}
