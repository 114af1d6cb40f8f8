package dev.piton.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/** A TCP proxy for the connections of one node to another, which can stall like a partition. */
final class Link implements AutoCloseable {
  final AtomicLong forwardedBytes = new AtomicLong();
  volatile boolean stalled;
  volatile boolean newestConnectionStalled;
  volatile long delayMillis;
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
        if (port == 0) {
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

  private void forwardBytes(Socket source, Socket target) {
    sockets.add(source);
    byte[] buffer = new byte[64 << 10];
    try {
      target.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        Thread.sleep(delayMillis);
        while (isStalled(source) && !source.isClosed()) {
          Thread.sleep(5);
        }
        target.getOutputStream().write(buffer, 0, count);
        forwardedBytes.addAndGet(count);
      }
    } catch (IOException | InterruptedException e) {
      // Either end closed the connection.
    } finally {
      sockets.remove(source);
      closeSocket(source);
      closeSocket(target);
    }
  }

  private boolean isStalled(Socket source) {
    return stalled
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
