package dev.piton.cli.daemon;

import dev.piton.model.ChangesetId;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The daemon's side of the protocol with {@code launcher/relay.c}. Both come from one build, so the
 * protocol has no version. Numbers are big-endian.
 *
 * <p>The launcher sends a request: the daemon key (8 bytes), terminal flags, argument count and
 * string size (4 each), and the strings. The daemon responds with frames of a type (1) and a value
 * (4):
 *
 * <ul>
 *   <li>{@code S}: the command starts. The value is the exit code if the connection is lost.
 *   <li>{@code P}: a checkout begins to change its directory, so the launcher repeats it if the
 *       connection is lost. That many bytes of its changeset id follow.
 *   <li>{@code O}, {@code E}: that many bytes of standard output or standard error follow.
 *   <li>{@code A}: the launcher responds with one byte, once it has written the earlier frames.
 *   <li>{@code X}: the exit code.
 * </ul>
 *
 * <p>The end of the launcher's stream cancels the command. No command reads standard input, so it
 * is not relayed. Frames may be sent from any thread.
 */
final class LauncherConnection {
  static final int MAX_FRAME_BYTES = 64 * 1024;

  private static final int REQUEST_HEADER_BYTES = 20;
  private static final int FRAME_HEADER_BYTES = 5;

  /** Above Linux's limit for the arguments and environment of a process. */
  private static final int MAX_REQUEST_BYTES = 8 * 1024 * 1024;

  private final SocketChannel channel;

  /** True for each acknowledgement, and false at the end of the stream. */
  private final BlockingQueue<Boolean> acknowledgements = new LinkedBlockingQueue<>();

  LauncherConnection(SocketChannel channel) {
    this.channel = channel;
  }

  LauncherRequest readRequest() throws IOException {
    ByteBuffer header = readFully(REQUEST_HEADER_BYTES, REQUEST_HEADER_BYTES);
    return LauncherRequest.decode(
        header.getLong(),
        header.getInt(),
        header.getInt(),
        readFully(header.getInt(), MAX_REQUEST_BYTES).array());
  }

  /** Returns when the launcher cancels or the channel is closed. */
  void awaitCancellation() {
    try {
      while (readFully(1, 1).get() == 'A') {
        acknowledgements.add(true);
      }
    } catch (IOException _) {
      // The end of the stream is the cancellation.
    }
    acknowledgements.add(false);
  }

  private void awaitDelivery() throws IOException {
    sendFrame('A', 0, ByteBuffer.allocate(0));
    try {
      if (!acknowledgements.take()) {
        throw new EOFException("the launcher closed the connection");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  void sendStarted(int lostExitCode) throws IOException {
    sendFrame('S', lostExitCode, ByteBuffer.allocate(0));
  }

  void sendPublishing(ChangesetId changeset) {
    byte[] id = changeset.toString().getBytes(StandardCharsets.US_ASCII);
    try {
      sendFrame('P', id.length, ByteBuffer.wrap(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void sendExit(int exitCode) throws IOException {
    sendFrame('X', exitCode, ByteBuffer.allocate(0));
  }

  OutputStream openStdout() {
    return new FrameOutputStream('O');
  }

  /**
   * Its flush returns once the launcher has written the output. Another thread must be in {@link
   * #awaitCancellation}.
   */
  OutputStream openAcknowledgedStdout() {
    return new FrameOutputStream('O') {
      @Override
      public void flush() throws IOException {
        if (hasUnflushedFrame) {
          hasUnflushedFrame = false;
          awaitDelivery();
        }
      }
    };
  }

  OutputStream openStderr() {
    return new FrameOutputStream('E');
  }

  private synchronized void sendFrame(char type, int value, ByteBuffer payload) throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate(FRAME_HEADER_BYTES).put((byte) type).putInt(value).flip();
    ByteBuffer[] buffers = {header, payload};
    while (header.hasRemaining() || payload.hasRemaining()) {
      channel.write(buffers);
    }
  }

  private ByteBuffer readFully(int sizeBytes, int maxSizeBytes) throws IOException {
    if (sizeBytes < 0 || sizeBytes > maxSizeBytes) {
      throw new IOException("sizeBytes=" + sizeBytes + " exceeds maxSizeBytes=" + maxSizeBytes);
    }
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer) < 0) {
        throw new EOFException("the launcher closed the connection");
      }
    }
    return buffer.flip();
  }

  private class FrameOutputStream extends OutputStream {
    private final char frameType;
    boolean hasUnflushedFrame;

    FrameOutputStream(char frameType) {
      this.frameType = frameType;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, bytes.length);
      for (int sent = 0; sent < length; ) {
        int count = Math.min(length - sent, MAX_FRAME_BYTES);
        sendFrame(frameType, count, ByteBuffer.wrap(bytes, offset + sent, count));
        sent += count;
        hasUnflushedFrame = true;
      }
    }
  }
}
