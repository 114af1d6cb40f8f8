package dev.piton.sim.network;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * A loopback TCP proxy for the connections from one node to another. It delays each direction, and
 * holds a blocked direction's bytes until it is unblocked, as TCP's retransmission does during a
 * partition. It has no slow start and no bandwidth limit. Thread-safe.
 */
final class NetworkLink implements AutoCloseable {
  private static final int BUFFER_SIZE_BYTES = 64 << 10;
  private static final int MAX_QUEUED_CHUNK_COUNT = 1024;
  private static final int BACKLOG = 1024;
  private static final Duration BLOCKED_POLL_INTERVAL = Duration.ofMillis(10);

  /** The conditions of the link, which may change at any time. */
  interface Conditions {
    /** Returns the delay toward the server if {@code isForward}, else back. */
    long getDelayNanos(boolean isForward);

    /** Tells about the bytes toward the server if {@code isForward}, else those back. */
    boolean isBlocked(boolean isForward);

    void countBytes(int byteCount);
  }

  /** No bytes mean the end of the stream. */
  private record Chunk(long dueNanos, byte[] bytes) {}

  private final ServerSocket listener;
  private final InetSocketAddress target;
  private final Conditions conditions;
  private final ExecutorService executor;

  NetworkLink(InetSocketAddress target, Conditions conditions, ThreadFactory threads)
      throws IOException {
    this.target = target;
    this.conditions = conditions;
    listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    executor = Executors.newThreadPerTaskExecutor(threads);
    executor.execute(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        executor.execute(() -> relayConnection(client));
      } catch (IOException | RejectedExecutionException closedOrOutOfFiles) {
        LockSupport.parkNanos(BLOCKED_POLL_INTERVAL.toNanos());
      }
    }
  }

  private void relayConnection(Socket client) {
    List<Future<?>> tasks = new ArrayList<>();
    try (client;
        Socket server = new Socket()) {
      // TCP's handshake takes one round trip, and needs both directions.
      Thread.sleep(
          Duration.ofNanos(conditions.getDelayNanos(true) + conditions.getDelayNanos(false)));
      waitUntilUnblocked(true);
      waitUntilUnblocked(false);
      server.connect(target);
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      BlockingQueue<Chunk> forward = new LinkedBlockingQueue<>(MAX_QUEUED_CHUNK_COUNT);
      BlockingQueue<Chunk> backward = new LinkedBlockingQueue<>(MAX_QUEUED_CHUNK_COUNT);
      tasks.add(executor.submit(() -> readChunks(client, forward, true)));
      tasks.add(executor.submit(() -> readChunks(server, backward, false)));
      tasks.add(executor.submit(() -> writeChunks(forward, server, true)));
      writeChunks(backward, client, false);
    } catch (IOException | InterruptedException | RejectedExecutionException ended) {
      // The server is down or the link is closed. Closing the client's socket tells it so.
    } finally {
      tasks.forEach(task -> task.cancel(true));
    }
  }

  private boolean readChunks(Socket source, BlockingQueue<Chunk> queue, boolean isForward)
      throws InterruptedException {
    byte[] buffer = new byte[BUFFER_SIZE_BYTES];
    int byteCount;
    do {
      try {
        byteCount = Math.max(0, source.getInputStream().read(buffer));
      } catch (IOException reset) {
        byteCount = 0;
      }
      conditions.countBytes(byteCount);
      queue.put(
          new Chunk(
              System.nanoTime() + conditions.getDelayNanos(isForward),
              Arrays.copyOf(buffer, byteCount)));
    } while (byteCount > 0);
    return true;
  }

  /** Closes {@code sink} at the end, which ends the other direction too. */
  private boolean writeChunks(BlockingQueue<Chunk> queue, Socket sink, boolean isForward)
      throws IOException, InterruptedException {
    try (sink) {
      while (true) {
        Chunk chunk = queue.take();
        Thread.sleep(Duration.ofNanos(chunk.dueNanos() - System.nanoTime()));
        waitUntilUnblocked(isForward);
        if (chunk.bytes().length == 0) {
          return true;
        }
        sink.getOutputStream().write(chunk.bytes());
      }
    }
  }

  private void waitUntilUnblocked(boolean isForward) throws InterruptedException {
    while (conditions.isBlocked(isForward)) {
      Thread.sleep(BLOCKED_POLL_INTERVAL);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
  }
}
