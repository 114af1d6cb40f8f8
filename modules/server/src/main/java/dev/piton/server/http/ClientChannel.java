package dev.piton.server.http;

import dev.piton.api.RequestWaits;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;
import org.jspecify.annotations.Nullable;

/**
 * Blocking I/O with one client. Time spent waiting accumulates until {@link #PROGRESS_BYTES} have
 * moved, so a client that trickles counts as stalled. One thread at a time reads or writes; any
 * thread may call {@link #getStallNanos} and {@link #abort}.
 */
final class ClientChannel {
  static final int PROGRESS_BYTES = 64 << 10;
  static final int SMALL_WRITE_BYTES = 4 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final long WRITE_RETRY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long SLOW_WRITE_NANOS = Duration.ofMillis(25).toNanos();

  private record Wait(CompletableFuture<?> completion, long stalledSinceNanos) {}

  private final Request request;
  private final Response response;
  private final ConnectionAccount account;
  private final Runnable beforeCommit;
  private volatile @Nullable Wait wait;
  private volatile @Nullable Throwable failure;
  private volatile long lastWriteNanos = System.nanoTime();
  private long stalledNanos;
  private long movedBytes;
  private volatile boolean hasBegunResponse;
  private boolean wasLastWriteSlow;

  ClientChannel(
      Request request, Response response, ConnectionAccount account, Runnable beforeCommit) {
    this.beforeCommit = beforeCommit;
    this.account = account;
    this.request = request;
    this.response = response;
  }

  /** Returns the next part of the request body, which the caller releases. */
  Content.Chunk readChunk() throws ClientException {
    while (true) {
      Content.Chunk chunk = request.read();
      if (Content.Chunk.isFailure(chunk)) {
        failure = chunk.getFailure();
        throw new ClientException("the request body is incomplete", chunk.getFailure());
      }
      if (chunk != null) {
        recordProgress(chunk.remaining());
        return chunk;
      }
      CompletableFuture<Boolean> readable = new CompletableFuture<>();
      request.demand(
          Invocable.from(Invocable.InvocationType.NON_BLOCKING, () -> readable.complete(true)));
      awaitClient(readable, false);
    }
  }

  void writeBytes(ByteBuffer bytes, boolean isLast) throws ClientException {
    checkIsOpen();
    if (!response.isCommitted()) {
      beforeCommit.run();
      hasBegunResponse = true;
      if (!isLast) {
        requireFraming();
      }
    }
    // The buffer, and as much of the response as a request may hold without a reservation.
    long heldBytes = bytes.capacity() > SMALL_WRITE_BYTES ? 2L * PROGRESS_BYTES : 0;
    Callback.Completable written = new Callback.Completable();
    response.write(isLast, bytes, written);
    long chargedBytes = written.isDone() ? 0 : heldBytes;
    account.addBytes(chargedBytes);
    try {
      awaitClient(written, true);
    } finally {
      account.addBytes(-chargedBytes);
    }
    wasLastWriteSlow = stalledNanos > SLOW_WRITE_NANOS;
    // Every completed write is progress: a quiet stream writes little, but does not wait.
    recordProgress(PROGRESS_BYTES);
    lastWriteNanos = System.nanoTime();
  }

  /**
   * Returns whether a write may exceed {@link #PROGRESS_BYTES}. A client that has been slow would
   * then seem stalled.
   */
  boolean takesLargeWrites() {
    return !wasLastWriteSlow
        && (Authenticator.isFromNode(request)
            || request.getConnectionMetaData().getLocalSocketAddress()
                instanceof UnixDomainSocketAddress);
  }

  /** Returns when the last write of the response ended, or else when the request arrived. */
  long getLastWriteNanos() {
    return lastWriteNanos;
  }

  /**
   * After {@code Connection: close}, Jetty would end a body of unknown length by closing the
   * connection, which a client cannot tell from a failure.
   */
  private void requireFraming() {
    if (request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1
        && !response.getHeaders().contains(HttpHeader.CONTENT_LENGTH)) {
      response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, "chunked");
    }
  }

  /**
   * Makes the coming close of an HTTP/1 connection a TCP reset. A client that does not check the
   * body's length then fails too, and the kernel drops what a stalled client has not read.
   */
  void resetOnClose() {
    ConnectionMetaData connection = request.getConnectionMetaData();
    EndPoint endPoint = connection.getConnection().getEndPoint();
    if (connection.getHttpVersion() != HttpVersion.HTTP_2
        && endPoint.getTransport() instanceof SocketChannel socket
        && socket.supportedOptions().contains(StandardSocketOptions.SO_LINGER)) {
      try {
        socket.setOption(StandardSocketOptions.SO_LINGER, 0);
      } catch (IOException _) {
        // The socket is already closed.
      }
    }
  }

  long getStallNanos() {
    Wait current = wait;
    return current == null ? 0 : System.nanoTime() - current.stalledSinceNanos();
  }

  boolean hasBegunResponse() {
    return hasBegunResponse;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Fails the current wait and every later one. */
  void abort(Throwable cause) {
    failure = cause;
    Wait current = wait;
    if (current != null) {
      current.completion().completeExceptionally(cause);
    }
  }

  void checkIsOpen() throws ClientException {
    if (failure != null) {
      throw new ClientException("the exchange was aborted", failure);
    }
  }

  private void recordProgress(int sizeBytes) {
    movedBytes += sizeBytes;
    if (movedBytes >= PROGRESS_BYTES) {
      movedBytes = 0;
      stalledNanos = 0;
    }
  }

  private void awaitClient(CompletableFuture<?> completion, boolean isWrite)
      throws ClientException {
    if (completion.state() == Future.State.SUCCESS) {
      return;
    }
    long stalledSinceNanos = System.nanoTime() - stalledNanos;
    wait = new Wait(completion, stalledSinceNanos);
    try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.CLIENT)) {
      checkIsOpen();
      long endNanos = stalledSinceNanos + TIMEOUT.toNanos();
      while (isWrite && endNanos - System.nanoTime() > 0 && !awaitWriteInterval(completion)) {
        retryWrite();
      }
      completion.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      failure = e;
      throw new ClientException("the client disconnected or stalled", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      failure = e;
      throw new ClientException("the exchange was interrupted", e);
    } finally {
      wait = null;
      stalledNanos = System.nanoTime() - stalledSinceNanos;
    }
  }

  private static boolean awaitWriteInterval(CompletableFuture<?> completion)
      throws ExecutionException, InterruptedException {
    try {
      completion.get(WRITE_RETRY_NANOS, TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  /**
   * Linux reports a socket as writable only once a third of its buffer, of up to 4 MiB, has
   * drained. It accepts a write sooner, so a client that reads slowly does not seem stalled.
   */
  private void retryWrite() {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    while (endPoint instanceof EndPoint.Wrapper wrapper) {
      endPoint = wrapper.unwrap();
    }
    if (endPoint instanceof SocketChannelEndPoint socket) {
      socket.getWriteFlusher().completeWrite();
    }
  }
}
