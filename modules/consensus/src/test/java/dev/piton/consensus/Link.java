package dev.piton.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/** A TCP proxy for the connections of one node to another, which can stall like a partition. */
final class Link implements AutoCloseable {
  final AtomicLong forwardedBytes = new AtomicLong();
  volatile boolean stalled;
  volatile boolean newestConnectionStalled;
  volatile boolean responsesStalled;
  volatile long delayMillis;

  /** Of each connection and direction; 0 for no limit. */
  volatile long bytesPerSecond;

  volatile boolean isRefusing;
  volatile long stallAfterBytes = Long.MAX_VALUE;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final IntSupplier targetPort;
  private volatile Socket newestConnection;

  /**
   * @param targetPort returns 0 while the target is down
   */
  Link(IntSupplier targetPort) throws IOException {
    this.targetPort = targetPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      Socket source = null;
      try {
        source = listener.accept();
        int port = targetPort.getAsInt();
        if (port == 0 || isRefusing) {
          closeSocket(source);
          continue;
        }
        Socket accepted = source;
        newestConnection = accepted;
        Socket target = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.startVirtualThread(() -> forwardBytes(accepted, target));
        Thread.startVirtualThread(() -> forwardBytes(target, accepted));
      } catch (IOException e) {
        closeSocket(source);
      }
    }
  }

  /** {@code bytes} is empty at the end of the stream. */
  private record Chunk(byte[] bytes, long dueNanos) {}

  private void forwardBytes(Socket source, Socket target) {
    sockets.add(source);
    BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(64);
    Thread reader = Thread.startVirtualThread(() -> readChunks(source, chunks));
    try {
      target.setTcpNoDelay(true);
      for (Chunk chunk = chunks.take(); chunk.bytes().length > 0; chunk = chunks.take()) {
        Thread.sleep(Duration.ofNanos(chunk.dueNanos() - System.nanoTime()));
        long rate = bytesPerSecond;
        if (rate > 0) {
          Thread.sleep(Duration.ofSeconds(chunk.bytes().length).dividedBy(rate));
        }
        while (isStalled(source) && !source.isClosed()) {
          Thread.sleep(5);
        }
        target.getOutputStream().write(chunk.bytes());
        forwardedBytes.addAndGet(chunk.bytes().length);
      }
    } catch (IOException | InterruptedException e) {
      // Either end closed the connection.
    } finally {
      sockets.remove(source);
      closeSocket(source);
      closeSocket(target);
      reader.interrupt();
    }
  }

  private void readChunks(Socket source, BlockingQueue<Chunk> chunks) {
    byte[] buffer = new byte[64 << 10];
    try {
      try {
        for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
          long dueNanos = System.nanoTime() + Duration.ofMillis(delayMillis).toNanos();
          chunks.put(new Chunk(Arrays.copyOf(buffer, count), dueNanos));
        }
      } catch (IOException e) {
        // Either end closed the connection.
      }
      chunks.put(new Chunk(new byte[0], 0));
    } catch (InterruptedException e) {
      // The writer has ended.
    }
  }

  private boolean isStalled(Socket source) {
    return stalled
        || (responsesStalled && source.getLocalPort() != getPort())
        || forwardedBytes.get() > stallAfterBytes
        || (newestConnectionStalled && source.equals(newestConnection));
  }

  /** Drops the connections, with the bytes that a stall holds. */
  void dropConnections() {
    sockets.forEach(Link::closeSocket);
  }

  private static void closeSocket(Socket socket) {
    try (socket) {
      // The resource statement accepts null.
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    dropConnections();
  }
}
