package dev.piton.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.eclipse.jetty.io.EndPoint;
import org.jspecify.annotations.Nullable;

/** What one connection has charged to the {@link ConnectionBudget}. Thread-safe. */
final class ConnectionAccount {
  /** The highest level at which a connection has authenticated. */
  enum Peer {
    ANONYMOUS,
    CLIENT,
    /** Never charged: the fleet bounds such connections, and each carries many users' requests. */
    NODE
  }

  private static final int ANONYMOUS_WEIGHT = 64;

  /** The time for which a connection holds more than its base counts as idle, up to this long. */
  private static final long MAX_HOLDING_NANOS = Duration.ofSeconds(1).toNanos();

  /** A URL of many paths is within this, and is accepted even during a flood. */
  private static final int SMALL_INPUT_BYTES = 12 << 10;

  /**
   * Admission control bounds neither rejections nor anonymous requests, and each HTTP/2 write
   * visits every response that waits for its client.
   */
  private static final int MAX_ANONYMOUS_REQUEST_COUNT = 256;

  private static final int MAX_UNADMITTED_COUNT = 1024;

  private final ConnectionBudget budget;
  private final EndPoint socket;
  private final Executor executor;
  private volatile Peer peer = Peer.ANONYMOUS;
  private volatile boolean isClosed;
  private volatile @Nullable EndPoint http1EndPoint;

  // Guarded by this.
  private long baseBytes;
  private long extraBytes;
  private int requestCount;
  private int unadmittedCount;
  private long holdingSinceNanos;
  private long idleSinceNanos = System.nanoTime();

  /** {@code executor} closes an evicted connection. */
  ConnectionAccount(ConnectionBudget budget, EndPoint socket, Executor executor) {
    this.budget = budget;
    this.socket = socket;
    this.executor = executor;
  }

  static ConnectionAccount createClosed(ConnectionBudget budget, EndPoint socket) {
    ConnectionAccount account = new ConnectionAccount(budget, socket, Runnable::run);
    account.closeAccount();
    return account;
  }

  Peer getPeer() {
    return peer;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Lets an eviction between requests write a rejection to {@code endPoint}, unless null. */
  void setHttp1EndPoint(@Nullable EndPoint endPoint) {
    http1EndPoint = endPoint;
  }

  void openAccount(long sizeBytes) {
    synchronized (this) {
      baseBytes = sizeBytes;
    }
    budget.addBytes(sizeBytes);
  }

  /** Charges {@code sizeBytes}, or releases them if negative. May evict this connection. */
  void addBytes(long sizeBytes) {
    if (sizeBytes == 0 || peer == Peer.NODE) {
      return;
    }
    synchronized (this) {
      if (isClosed || peer == Peer.NODE) {
        return;
      }
      if (extraBytes == 0) {
        holdingSinceNanos = System.nanoTime();
      }
      extraBytes += sizeBytes;
    }
    budget.addBytes(sizeBytes);
  }

  /** As {@link #addBytes}, for input that the client can send faster than evictions free it. */
  void addInputBytes(long sizeBytes) {
    addBytes(sizeBytes);
    if (sizeBytes > 0 && budget.isUnderPressure() && getExtraBytes() > SMALL_INPUT_BYTES) {
      evictConnection();
    }
  }

  private synchronized long getExtraBytes() {
    return extraBytes;
  }

  /** Records the first valid credential. */
  synchronized void setPeer(Peer newPeer) {
    if (peer == Peer.ANONYMOUS) {
      peer = newPeer;
      if (newPeer == Peer.NODE) {
        releaseBytes();
      }
    }
  }

  /**
   * Returns false if the connection was evicted. Its client may have been told that nothing
   * happened, so the request must not run. Otherwise {@link #endRequest} must follow.
   */
  boolean beginRequest() {
    synchronized (this) {
      if (!isClosed && (peer != Peer.ANONYMOUS || requestCount < MAX_ANONYMOUS_REQUEST_COUNT)) {
        requestCount++;
        return true;
      }
    }
    evictConnection();
    return false;
  }

  /**
   * Counts a rejection or a health check until {@link #endUnadmittedResponse}, and evicts a client
   * that leaves many unread.
   */
  void beginUnadmittedResponse() {
    synchronized (this) {
      if (++unadmittedCount <= MAX_UNADMITTED_COUNT) {
        return;
      }
    }
    evictConnection();
  }

  synchronized void endUnadmittedResponse() {
    unadmittedCount--;
  }

  synchronized void endRequest() {
    requestCount--;
    if (peer != Peer.ANONYMOUS) {
      idleSinceNanos = System.nanoTime();
    }
  }

  /**
   * Returns bytes times idle time, weighted against connections without a credential. It is 0 for a
   * client's ordinary request in progress, which admission control bounds.
   */
  synchronized double getEvictionScore(long nowNanos) {
    boolean isAnonymous = peer == Peer.ANONYMOUS;
    long idleNanos = requestCount > 0 && !isAnonymous ? 0 : Math.max(1, nowNanos - idleSinceNanos);
    long holdingNanos =
        extraBytes > 0 ? Math.clamp(nowNanos - holdingSinceNanos, 1, MAX_HOLDING_NANOS) : 0;
    return (double) (baseBytes + extraBytes)
        * (isAnonymous ? ANONYMOUS_WEIGHT : 1)
        * (idleNanos + holdingNanos);
  }

  synchronized void closeAccount() {
    isClosed = true;
    releaseBytes();
  }

  /** Closes on another thread, since the caller may hold the locks of its own connection. */
  void evictConnection() {
    EndPoint rejectionEndPoint;
    synchronized (this) {
      if (isClosed || peer == Peer.NODE) {
        return;
      }
      isClosed = true;
      rejectionEndPoint = requestCount == 0 ? http1EndPoint : null;
      budget.recordEviction();
      releaseBytes();
    }
    try {
      executor.execute(() -> closeConnection(rejectionEndPoint));
    } catch (RejectedExecutionException _) {
      // The server is stopping, and closes every connection.
    }
  }

  private void closeConnection(@Nullable EndPoint rejectionEndPoint) {
    try {
      if (rejectionEndPoint != null) {
        rejectionEndPoint.flush(
            ByteBuffer.wrap(ErrorResponses.formatHttp1Rejection(budget.createRejection())));
      }
    } catch (IOException _) {
      // The client has disconnected.
    } finally {
      socket.close();
    }
  }

  private void releaseBytes() {
    budget.addBytes(-(baseBytes + extraBytes));
    baseBytes = 0;
    extraBytes = 0;
  }
}
