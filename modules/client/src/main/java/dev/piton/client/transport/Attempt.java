package dev.piton.client.transport;

import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryId;
import dev.piton.api.RequestContext;
import dev.piton.api.RequestWaits;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Rpc;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.client.OutputStreamRequestContent;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP exchange with one node, and then the blocking stream of its response. It is reported at
 * most once, by joining a queue of completions when its headers arrive or it fails. Jetty's threads
 * only signal the calling thread, which does all reading, so its pace is the back-pressure.
 */
public final class Attempt extends InputStream {
  private static final int UPLOAD_BUFFER_BYTES = 64 << 10;
  private static final int MAX_UNCHARGED_RESPONSE_BYTES = 16 << 10;
  private static final Duration MAX_UPLOAD_PAUSE = Duration.ofMinutes(2);
  private static final Duration UPLOAD_IDLE_TIMEOUT = Duration.ofSeconds(20);

  private static final long IDLE_CHECK_NANOS = Duration.ofMillis(25).toNanos();

  private final Endpoint endpoint;
  private final ConnectionPool pool;
  private final Request request;
  private final Call.Kind kind;
  private final AtomicBoolean isReported = new AtomicBoolean();
  private final CountDownLatch connectedOrFailed = new CountDownLatch(1);
  private final Semaphore contentSignal = new Semaphore(0);
  private volatile boolean hasBegun;
  private volatile int status;
  private volatile long contentLength;
  private volatile @Nullable HistoryId foreignHistory;
  private volatile Content.@Nullable Source source;
  private volatile @Nullable Throwable failure;
  private Content.Chunk chunk = Content.Chunk.EMPTY;
  private long readTimeoutNanos;
  private long streamedBytes;
  private @Nullable BooleanSupplier isReplaceable;

  public static Attempt start(
      Endpoint endpoint, Call call, Duration timeout, Queue<Attempt> completions)
      throws InterruptedException {
    return start(endpoint, call, timeout, UPLOAD_IDLE_TIMEOUT, completions);
  }

  static Attempt start(
      Endpoint endpoint,
      Call call,
      Duration timeout,
      Duration writeTimeout,
      Queue<Attempt> completions)
      throws InterruptedException {
    ConnectionPool pool = endpoint.acquirePool(call.kind());
    Attempt attempt =
        new Attempt(endpoint, pool, endpoint.createRequest(pool, call, timeout), call.kind());
    if (call.bodyStream() == null) {
      attempt.sendRequest(completions);
    } else {
      attempt.sendStream(call.bodyStream(), writeTimeout, completions);
    }
    return attempt;
  }

  private Attempt(Endpoint endpoint, ConnectionPool pool, Request request, Call.Kind kind) {
    this.kind = kind;
    this.endpoint = endpoint;
    this.pool = pool;
    this.request = request;
  }

  public Endpoint getEndpoint() {
    return endpoint;
  }

  /** Returns how much of the call's {@code bodyStream} was handed to the connection. */
  public long getStreamedBytes() {
    return streamedBytes;
  }

  private void sendRequest(Queue<Attempt> completions) {
    Runnable endRequest = pool.trackRequest(request, endpoint.needsStallCheck(kind));
    request
        .onRequestBegin(_ -> {
          hasBegun = true;
          connectedOrFailed.countDown();
        })
        .onResponseContentSource((response, contentSource) -> {
          status = response.getStatus();
          contentLength = response.getHeaders().getLongField(HttpHeader.CONTENT_LENGTH);
          foreignHistory = endpoint.findForeignHistory(response.getHeaders());
          endpoint.reportTime(response.getHeaders(), false);
          source = contentSource;
          pool.recordData();
          reportOnce(completions);
        })
        .send(result -> {
          failure = result.getFailure();
          reportOnce(completions);
          connectedOrFailed.countDown();
          contentSignal.release();
          endRequest.run();
          endpoint.releasePool(kind, pool);
        });
  }

  private void reportOnce(Queue<Attempt> completions) {
    if (isReported.compareAndSet(false, true)) {
      completions.add(this);
    }
  }

  /**
   * Reads {@code body} only once connected, so that a refused connection leaves it intact for
   * another node.
   */
  private void sendStream(InputStream body, Duration writeTimeout, Queue<Attempt> completions)
      throws InterruptedException {
    OutputStreamRequestContent content = new OutputStreamRequestContent(Headers.BINARY_TYPE);
    // Only the writes time the node. A read of the body may take as long as its source permits.
    request.body(content).idleTimeout(MAX_UPLOAD_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    sendRequest(completions);
    boolean isComplete = false;
    try {
      connectedOrFailed.await();
      byte[] buffer = new byte[UPLOAD_BUFFER_BYTES];
      int byteCount = 1;
      while (byteCount > 0 && !isReported.get()) {
        byteCount = body.readNBytes(buffer, 0, buffer.length);
        writeChunk(content, buffer, byteCount, writeTimeout);
        streamedBytes += byteCount;
      }
      isComplete = true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (!isComplete) {
        abortExchange();
      }
    }
  }

  private void writeChunk(
      OutputStreamRequestContent content, byte[] buffer, int byteCount, Duration timeout) {
    CompletableFuture<Boolean> write = new CompletableFuture<>();
    var _ =
        write
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
            .exceptionallyCompose(_ ->
                request.abort(
                    new SocketTimeoutException(
                        "the node accepted no data for " + timeout.toSeconds() + " s")));
    try {
      if (byteCount == 0) {
        content.close();
      } else {
        content.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException e) {
      // A response that has arrived explains the failure better than the failed write.
      if (source == null) {
        var _ = request.abort(e);
      }
    } finally {
      write.complete(true);
    }
  }

  /**
   * Returns whether the node may have received the request. Final only once the attempt has been
   * reported.
   */
  public boolean hasBegun() {
    return hasBegun;
  }

  /** Returns the status of a reported attempt, or throws its failure. */
  public int getStatus() throws IOException {
    if (source == null) {
      throw toIoException(failure);
    }
    // A 503 states nothing about a history, and may explain the difference.
    if (foreignHistory != null && status != HttpStatus.SERVICE_UNAVAILABLE_503) {
      throw new IOException("the response belongs to another history=" + foreignHistory);
    }
    return status;
  }

  public void setReadTimeout(Duration timeout) {
    readTimeoutNanos = timeout.toNanos();
  }

  /**
   * Permits a wait for data to end early once {@code condition} holds: when other calls have found
   * the node unresponsive, this one need not wait for its own timeout.
   */
  public void setReplaceable(BooleanSupplier condition) {
    isReplaceable = condition;
  }

  @Override
  public int read() throws IOException {
    return fillChunk() ? chunk.getByteBuffer().get() & 0xff : -1;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    return fillChunk() ? chunk.get(buffer, offset, length) : -1;
  }

  /** Charges the current request for a long response to a land, before it allocates that. */
  @Override
  public byte[] readAllBytes() throws IOException {
    if (status != 200
        || contentLength <= MAX_UNCHARGED_RESPONSE_BYTES
        || !Rpc.LAND.path().equals(request.getPath())) {
      return super.readAllBytes();
    }
    if (contentLength > 2L * Limits.MAX_REQUEST_BYTES) {
      throw new IOException("the response has Content-Length=" + contentLength);
    }
    RequestContext.getCurrent().addParsedBytes(contentLength);
    byte[] body = new byte[(int) contentLength];
    if (readNBytes(body, 0, body.length) < body.length || read() >= 0) {
      throw new IOException("the response does not have Content-Length=" + contentLength);
    }
    return body;
  }

  private boolean fillChunk() throws IOException {
    while (!chunk.hasRemaining()) {
      if (Content.Chunk.isFailure(chunk)) {
        throw toIoException(chunk.getFailure());
      }
      if (chunk.isLast()) {
        return false;
      }
      chunk.release();
      chunk = Content.Chunk.EMPTY;
      chunk = awaitChunk(requireNonNull(source));
      pool.recordData();
    }
    return true;
  }

  private Content.Chunk awaitChunk(Content.Source contentSource) throws IOException {
    try {
      Content.Chunk next = contentSource.read();
      while (next == null) {
        if (failure != null) {
          throw toIoException(failure);
        }
        contentSource.demand(contentSignal::release);
        awaitSignal();
        next = failure == null ? contentSource.read() : null;
      }
      return next;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  private void awaitSignal() throws InterruptedException, SocketTimeoutException {
    long waitStartNanos = System.nanoTime();
    long intervalNanos = isReplaceable == null ? Long.MAX_VALUE : IDLE_CHECK_NANOS;
    try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.UPSTREAM)) {
      while (!contentSignal.tryAcquire(
          Math.min(Math.min(readTimeoutNanos, intervalNanos), requireRequestNanos()),
          TimeUnit.NANOSECONDS)) {
        long waitedNanos = System.nanoTime() - waitStartNanos;
        if (waitedNanos >= readTimeoutNanos
            || (isReplaceable != null && isReplaceable.getAsBoolean())) {
          throw new SocketTimeoutException("no data for " + waitedNanos / 1_000_000 + " ms");
        }
      }
    }
  }

  /**
   * Returns the time that a node's request has left for a read. Arriving bytes do not extend it.
   */
  private long requireRequestNanos() {
    if ((kind.trafficClass != Call.TrafficClass.FETCH && kind != Call.Kind.LARGE_FETCH)
        || !RequestContext.CURRENT.isBound()) {
      return Long.MAX_VALUE;
    }
    long remainingNanos = RequestContext.CURRENT.get().getDeadline().getRemainingNanos();
    if (remainingNanos <= 0) {
      throw PitonException.unavailable(
          "the response from " + endpoint + " did not arrive before the request's deadline");
    }
    return remainingNanos;
  }

  /** Aborts the exchange unless its response was read to the end. */
  @Override
  public void close() {
    boolean isComplete = chunk.isLast() && !Content.Chunk.isFailure(chunk);
    chunk.release();
    chunk = Content.Chunk.EOF;
    if (!isComplete || (request.getBody() instanceof OutputStreamRequestContent && status != 200)) {
      abortExchange();
    }
  }

  private void abortExchange() {
    var _ = request.abort(new CancellationException("abandoned"));
  }

  private static IOException toIoException(@Nullable Throwable cause) {
    if (cause instanceof EOFException) { // Jetty's message is a dump of the connection's state.
      return (IOException) new EOFException("the node closed the connection").initCause(cause);
    }
    return cause instanceof IOException exception
        ? exception
        : new IOException(cause == null ? "no response" : cause.toString(), cause);
  }
}
