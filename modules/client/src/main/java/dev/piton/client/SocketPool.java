package dev.piton.client;

import dev.piton.api.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The idle connections to one Unix socket, most recently used first. Thread-safe. */
final class SocketPool implements AutoCloseable {
  private static final int MAX_IDLE_COUNT = 32;

  private final Path socket;
  private final Deque<SocketConnection> idleConnections = new ArrayDeque<>();
  private boolean isClosed;

  SocketPool(Path socket) {
    this.socket = socket;
  }

  SocketConnection acquireConnection(Deadline deadline) throws IOException {
    for (SocketConnection idle = pollConnection(); idle != null; idle = pollConnection()) {
      if (idle.tryReset()) {
        return idle;
      }
      idle.close();
    }
    return SocketConnection.connect(socket, deadline);
  }

  /** Keeps {@code connection} only if its last answer was read to the end. */
  synchronized void releaseConnection(SocketConnection connection) {
    if (connection.isReusable() && !isClosed && idleConnections.size() < MAX_IDLE_COUNT) {
      idleConnections.addFirst(connection);
    } else {
      connection.close();
    }
  }

  private synchronized @Nullable SocketConnection pollConnection() {
    return idleConnections.pollFirst();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    idleConnections.forEach(SocketConnection::close);
    idleConnections.clear();
  }
}
