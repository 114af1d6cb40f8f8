package dev.piton.client;

import dev.piton.api.Deadline;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpGenerator;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.http.MetaData;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.IO;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 connection over a Unix socket, with blocking calls that time out. Jetty generates and
 * parses the messages. Not thread-safe.
 */
final class SocketConnection implements AutoCloseable {
  /** Holds one of a node's writes with its chunk header. */
  private static final int INPUT_BYTES = 64 << 10;

  private static final int MAX_RESPONSE_HEADER_BYTES = 64 << 10;

  /** Covers the method, the version, Content-Length and all separators. */
  private static final int REQUEST_OVERHEAD_BYTES = 256;

  private final SocketChannel channel;
  private final SelectionKey key;
  private final ByteBuffer input = BufferUtil.allocateDirect(INPUT_BYTES);
  private final HttpParser parser =
      new HttpParser(new ResponseHandler(), MAX_RESPONSE_HEADER_BYTES);
  private ByteBuffer content = BufferUtil.EMPTY_BUFFER;
  private int status;
  private boolean hasHeaders;
  private boolean isComplete;
  private boolean isClosing;
  private @Nullable IOException failure;

  private SocketConnection(SocketChannel channel, Selector selector) throws IOException {
    this.channel = channel;
    this.key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    parser.setHeaderCacheSize(0);
  }

  static SocketConnection connect(Path socket, Deadline deadline) throws IOException {
    SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX);
    Selector selector = null;
    try {
      selector = Selector.open();
      SocketConnection connection = new SocketConnection(channel, selector);
      channel.connect(UnixDomainSocketAddress.of(socket));
      while (!channel.finishConnect()) {
        connection.awaitReadiness(SelectionKey.OP_CONNECT, deadline);
      }
      return connection;
    } catch (IOException e) {
      IO.close(selector);
      IO.close(channel);
      throw e;
    }
  }

  void sendRequest(Call call, HttpFields.Mutable headers, Deadline deadline) throws IOException {
    headers.put(HttpHeader.HOST, "localhost");
    ByteBuffer body = BufferUtil.EMPTY_BUFFER;
    if (call.body() != null) {
      headers.put(HttpHeader.CONTENT_TYPE, call.contentType());
      body = ByteBuffer.wrap(call.body());
    }
    int headBytes = REQUEST_OVERHEAD_BYTES + call.target().length();
    for (HttpField field : headers) {
      headBytes += field.getName().length() + field.getValue().length();
    }
    ByteBuffer head = BufferUtil.allocate(headBytes);
    HttpURI target = HttpURI.build().pathQuery(call.target());
    MetaData.Request request =
        new MetaData.Request(call.method(), target, HttpVersion.HTTP_1_1, headers);
    HttpGenerator.Result result =
        new HttpGenerator().generateRequest(request, head, null, body, true);
    if (result != HttpGenerator.Result.FLUSH) {
      throw new IOException("generating the request gave result=" + result + ", expected FLUSH");
    }
    ByteBuffer[] buffers = {head, body};
    for (channel.write(buffers); !BufferUtil.isEmpty(buffers); channel.write(buffers)) {
      awaitReadiness(SelectionKey.OP_WRITE, deadline);
    }
  }

  /** Waits for the answer's headers. */
  int readStatus(Deadline deadline) throws IOException {
    while (!hasHeaders) {
      parseInput(deadline);
    }
    return status;
  }

  /**
   * Returns the unread part of the body that has arrived, which is not empty, or null at the body's
   * end. The caller advances its position.
   */
  @Nullable ByteBuffer readContent(Duration timeout) throws IOException {
    while (!content.hasRemaining()) {
      if (isComplete) {
        return null;
      }
      parseInput(Deadline.after(timeout));
    }
    return content;
  }

  boolean isReusable() {
    return isComplete && !isClosing && !input.hasRemaining();
  }

  /** Prepares for another request, or returns false if the node has closed the connection. */
  boolean tryReset() {
    parser.reset();
    hasHeaders = false;
    isComplete = false;
    try {
      return readInput() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  /** Parses until the handler has something new, or else reads more input. */
  private void parseInput(Deadline deadline) throws IOException {
    boolean isPaused = parser.parseNext(input);
    if (failure != null) {
      throw failure;
    }
    if (isPaused || isComplete || input.hasRemaining()) {
      return;
    }
    int byteCount;
    while ((byteCount = readInput()) == 0) {
      awaitReadiness(SelectionKey.OP_READ, deadline);
    }
    if (byteCount < 0) {
      // A node frames every answer, so the end of the stream never completes one.
      throw new EOFException("the node closed the connection");
    }
  }

  private int readInput() throws IOException {
    try {
      return channel.read(input.clear());
    } finally {
      input.flip();
    }
  }

  /** May return early. */
  private void awaitReadiness(int operation, Deadline deadline) throws IOException {
    long remainingNanos = deadline.getRemainingNanos();
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted");
    }
    if (remainingNanos <= 0) {
      throw new SocketTimeoutException("no data within the timeout");
    }
    key.interestOps(operation).selector().select(_ -> {}, Math.ceilDiv(remainingNanos, 1_000_000));
  }

  @Override
  public void close() {
    IO.close(key.selector());
    IO.close(channel);
  }

  /** A method that returns true pauses the parser. */
  private final class ResponseHandler implements HttpParser.ResponseHandler {
    @Override
    public void startResponse(HttpVersion version, int responseStatus, String reason) {
      status = responseStatus;
    }

    @Override
    public void parsedHeader(HttpField field) {
      isClosing |= field.getHeader() == HttpHeader.CONNECTION && field.contains("close");
    }

    @Override
    public boolean headerComplete() {
      hasHeaders = true;
      return true;
    }

    @Override
    public boolean content(ByteBuffer bytes) {
      content = bytes;
      return true;
    }

    @Override
    public boolean contentComplete() {
      return false;
    }

    @Override
    public boolean messageComplete() {
      isComplete = true;
      return true;
    }

    @Override
    public void earlyEOF() {
      failure = new EOFException("the node closed the connection within its answer");
    }

    @Override
    public void badMessage(HttpException error) {
      failure = new IOException("malformed answer: " + error.getReason());
    }
  }
}
