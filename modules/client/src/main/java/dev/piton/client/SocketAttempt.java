package dev.piton.client;

import dev.piton.api.Deadline;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * An attempt whose I/O runs entirely on the calling thread, for a job's reads from its host cache.
 * It cannot be hedged. See journal/host-socket.md. Not thread-safe.
 */
final class SocketAttempt extends Attempt {
  /** A node may refuse a longer target before it has read the request. */
  private static final int MAX_TARGET_LENGTH = 8 << 10;

  private final SocketPool pool;
  private @Nullable SocketConnection connection;
  private @Nullable IOException failure;
  private boolean hasBegun;
  private int status;
  private Duration readTimeout = Duration.ZERO;

  private SocketAttempt(Endpoint endpoint, SocketPool pool) {
    super(endpoint);
    this.pool = pool;
  }

  /** Returns whether {@code call} is a short read with a small request. */
  static boolean canSend(Call call) {
    return call.target().length() <= MAX_TARGET_LENGTH
        && switch (call.kind()) {
          case MAIN, LOOKUP, FETCH, QUERY -> true;
          case LAND, LONG_POLL, WATCH, FEED, BULK -> false;
        };
  }

  /** Sends {@code call} and waits until it is reported, or until {@code timeout} has passed. */
  static Attempt run(
      Endpoint endpoint, SocketPool pool, Call call, Duration timeout, Queue<Attempt> completions) {
    SocketAttempt attempt = new SocketAttempt(endpoint, pool);
    Deadline deadline = Deadline.after(timeout);
    try {
      SocketConnection connection = pool.acquireConnection(deadline);
      attempt.connection = connection;
      attempt.hasBegun = true;
      connection.sendRequest(call, endpoint.createHeaders(call, timeout), deadline);
      attempt.status = connection.readStatus(deadline);
      endpoint.getPool(call.kind().lane).recordData();
    } catch (SocketTimeoutException _) {
      return attempt;
    } catch (IOException e) {
      attempt.failure = e;
    }
    completions.add(attempt);
    return attempt;
  }

  @Override
  boolean hasBegun() {
    return hasBegun;
  }

  @Override
  int getStatus() throws IOException {
    if (failure != null) {
      throw failure;
    }
    return status;
  }

  @Override
  void setReadTimeout(Duration timeout) {
    readTimeout = timeout;
  }

  @Override
  public int read() throws IOException {
    ByteBuffer content = readContent();
    return content == null ? -1 : content.get() & 0xff;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    ByteBuffer content = readContent();
    if (content == null) {
      return -1;
    }
    int byteCount = Math.min(length, content.remaining());
    content.get(buffer, offset, byteCount);
    return byteCount;
  }

  private @Nullable ByteBuffer readContent() throws IOException {
    if (connection == null) {
      throw new IOException("the answer is closed");
    }
    return connection.readContent(readTimeout);
  }

  @Override
  public void close() {
    if (connection != null) {
      pool.releaseConnection(connection);
      connection = null;
    }
  }
}
