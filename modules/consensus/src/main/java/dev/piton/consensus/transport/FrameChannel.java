package dev.piton.consensus.transport;

import dev.piton.consensus.ReplicatedLog;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Length-prefixed frames over TLS. One thread reads; any thread may send or close, without
 * blocking, because Raft sends while it holds its locks.
 */
final class FrameChannel implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FrameChannel.class);
  private static final int MAX_BODY_BYTES = 2 * ReplicatedLog.MAX_ENTRY_BYTES;
  private static final int BUFFER_BYTES = 16 << 10;
  static final int MAX_QUEUED_FRAMES = 4096;

  record Frame(long callId, MessageType type, byte[] body) {}

  /** Observes the arrival of a frame's body, on the reading thread. */
  interface ReadListener {
    void recordRead(int byteCount, boolean isFrameComplete);
  }

  /** Says that a request is still arriving. No call has its id, so every release accepts it. */
  static final Frame PROGRESS = new Frame(0, MessageType.RESPONSE, new byte[0]);

  private static final Frame END_OF_STREAM = new Frame(0, MessageType.ERROR, new byte[0]);

  /** Replaced only by {@link #attachSocket}. */
  volatile Socket socket;

  private final BlockingQueue<Frame> sendQueue = new LinkedBlockingQueue<>(MAX_QUEUED_FRAMES);

  /** Set before any frame is read or written. */
  private long peerExpiryMillis;

  FrameChannel(Socket socket) {
    this.socket = socket;
  }

  /** Replaces the unconnected socket. Throws, and closes {@code connected}, if this is closed. */
  synchronized void attachSocket(Socket connected) throws IOException {
    if (socket.isClosed()) {
      connected.close();
      throw new IOException("the channel is closed");
    }
    socket = connected;
  }

  /** Starts writing queued frames to {@code tlsSocket}, and returns the stream to read from. */
  DataInputStream start(SSLSocket tlsSocket) throws IOException {
    var certificate = (X509Certificate) tlsSocket.getSession().getPeerCertificates()[0];
    peerExpiryMillis = certificate.getNotAfter().toInstant().toEpochMilli();
    var output =
        new DataOutputStream(new BufferedOutputStream(tlsSocket.getOutputStream(), BUFFER_BYTES));
    Thread.ofPlatform().daemon().name("raft-writer").start(() -> writeQueuedFrames(output));
    return new DataInputStream(new BufferedInputStream(tlsSocket.getInputStream(), BUFFER_BYTES));
  }

  /** Returns false if the queue is full. */
  boolean send(Frame frame) {
    return sendQueue.offer(frame);
  }

  /** Drops the frame of {@code callId} if it is still queued. */
  void cancel(long callId) {
    sendQueue.removeIf(frame -> frame.callId() == callId);
  }

  Frame readFrame(DataInputStream input) throws IOException {
    return readFrame(input, (_, _) -> {});
  }

  Frame readFrame(DataInputStream input, ReadListener listener) throws IOException {
    int sizeBytes = input.readInt();
    if (sizeBytes < 0 || sizeBytes > MAX_BODY_BYTES) {
      throw new IOException("frame sizeBytes=" + sizeBytes + " exceeds " + MAX_BODY_BYTES);
    }
    long callId = input.readLong();
    MessageType type = MessageType.fromCode(input.readUnsignedByte());
    byte[] body = new byte[sizeBytes];
    for (int offset = 0; offset < sizeBytes; ) {
      int byteCount = input.read(body, offset, sizeBytes - offset);
      if (byteCount < 0) {
        throw new EOFException("frame of sizeBytes=" + sizeBytes + " ends at offset=" + offset);
      }
      offset += byteCount;
      listener.recordRead(byteCount, offset == sizeBytes);
    }
    checkPeerExpiry();
    return new Frame(callId, type, body);
  }

  /** Uses the local clock, as the handshake does. The next call opens a new connection. */
  private void checkPeerExpiry() throws IOException {
    if (System.currentTimeMillis() > peerExpiryMillis) {
      throw new IOException(
          "the peer's certificate expired at " + Instant.ofEpochMilli(peerExpiryMillis));
    }
  }

  private void writeQueuedFrames(DataOutputStream output) {
    try {
      while (!socket.isClosed()) {
        Frame frame = sendQueue.take();
        checkPeerExpiry();
        output.writeInt(frame.body().length);
        output.writeLong(frame.callId());
        output.writeByte(frame.type().code);
        output.write(frame.body());
        if (sendQueue.isEmpty()) {
          output.flush();
        }
      }
    } catch (IOException | InterruptedException e) {
      // The reader observes the closed socket and reports the failure.
      close();
    }
  }

  /** Closes the TCP socket rather than the TLS one, whose close waits for a blocked writer. */
  @Override
  public synchronized void close() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("closing socket={} failed", socket, e);
    }
    sendQueue.clear();
    send(END_OF_STREAM);
  }
}
