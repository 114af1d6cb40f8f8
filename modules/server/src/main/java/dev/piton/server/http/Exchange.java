package dev.piton.server.http;

import dev.piton.api.Caller;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Json;
import dev.piton.config.Role;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.security.NodeIdentity;
import dev.piton.server.admission.Ticket;
import java.io.ByteArrayInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectWriter;

/** An authenticated request and its response, as an endpoint sees them. Not thread-safe. */
public final class Exchange {
  private static final ObjectWriter JSON_WRITER =
      Json.MAPPER
          .writer()
          .without(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
          .without(StreamWriteFeature.AUTO_CLOSE_TARGET);

  /** A body up to this size is covered by the bound on running requests. */
  private static final int SMALL_BODY_BYTES = 16 << 10;

  /**
   * A body of unknown length waits for the memory of this size, and adds the rest as it arrives.
   */
  private static final int INITIAL_CHUNKED_BODY_BYTES = 256 << 10;

  /** An ordinary body takes this multiple of its size. Its parser charges for any more. */
  private static final int PARSED_SIZE_FACTOR = 3;

  /** Writes a whole response, or throws. */
  @FunctionalInterface
  public interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  private final Request request;
  private final Response response;
  private final Caller caller;
  private final Runnable credentialCheck;
  private final QueryParameters query;
  private final RequestBody requestBody;
  private final ResponseBody responseBody;
  private final Ticket ticket;
  private final ReadRecord readRecord = new ReadRecord();
  private @Nullable String outcome;
  private volatile boolean isWrite;

  Exchange(
      Request request,
      Response response,
      Caller caller,
      Runnable credentialCheck,
      Route route,
      ClientChannel channel,
      Ticket ticket) {
    this.request = request;
    this.response = response;
    this.caller = caller;
    this.credentialCheck = credentialCheck;
    this.query = QueryParameters.parse(request.getHttpURI().getQuery(), route.parameters());
    this.requestBody = new RequestBody(channel, route.maxBodyBytes(), ticket);
    this.responseBody = new ResponseBody(channel, ticket);

    this.ticket = ticket;
    readRecord.setPaths(query.listPathTexts());
  }

  public Caller getCaller() {
    return caller;
  }

  /** Returns the caller; throws FORBIDDEN if it may only read. */
  public Caller getWriter() {
    caller.checkCanWrite();
    isWrite = true;
    String draftKey = findHeader(Headers.DRAFT_KEY);
    return draftKey == null ? caller : caller.withDraftKey(draftKey);
  }

  /** Returns whether the caller was authenticated by a node certificate. */
  public boolean isFromNode() {
    return caller.token().isEmpty();
  }

  /** Returns the connection if it is a Unix socket, whose peer the kernel can name. */
  public @Nullable SocketChannel findUnixSocket() {
    ConnectionMetaData connection = request.getConnectionMetaData();
    return connection.getLocalSocketAddress() instanceof UnixDomainSocketAddress
            && connection.getConnection().getEndPoint().getTransport()
                instanceof SocketChannel socket
        ? socket
        : null;
  }

  public QueryParameters getQuery() {
    return query;
  }

  /** Returns the last segment of the path, as an id. */
  public Digest getId() {
    String path = request.getHttpURI().getPath();
    return Digest.parse(path.substring(path.lastIndexOf('/') + 1));
  }

  public @Nullable String findHeader(String name) {
    return request.getHeaders().get(name);
  }

  /** Returns the path as the client sent it. */
  public String getEncodedPath() {
    return request.getHttpURI().getPath();
  }

  /** Returns whether the connection has TLS. */
  public boolean isSecure() {
    return request.isSecure();
  }

  public boolean isHead() {
    return request.getMethod().equals("HEAD");
  }

  /** Returns the body of a request that is passed on one object at a time. */
  public InputStream openStreamedBody() {
    long length = request.getLength();
    if (length < 0 || length > SMALL_BODY_BYTES) {
      long heldBytes =
          length < 0 ? Limits.MAX_OBJECT_BYTES : Math.min(length, Limits.MAX_OBJECT_BYTES);
      ticket.reserveUploadMemory(4 * heldBytes);
    }
    return requestBody;
  }

  /**
   * Returns a body that the client sends while it reads the response. The reader charges for it.
   */
  public InputStream openDuplexBody() {
    return requestBody;
  }

  /** Returns the body of a request that is parsed into memory, once that memory is free. */
  public InputStream openParsedBody() throws IOException {
    long length = request.getLength();
    if (length >= 0) {
      if (length > SMALL_BODY_BYTES) {
        ticket.reserveRequestMemory(PARSED_SIZE_FACTOR * length);
      }
      return requestBody;
    }
    byte[] start = requestBody.readNBytes(SMALL_BODY_BYTES + 1);
    if (start.length > SMALL_BODY_BYTES) {
      ticket.reserveRequestMemory((long) PARSED_SIZE_FACTOR * INITIAL_CHUNKED_BODY_BYTES);
      requestBody.setSizeListener(
          sizeBytes -> ticket.growRequestMemory(PARSED_SIZE_FACTOR * sizeBytes));
    }
    return new SequenceInputStream(new ByteArrayInputStream(start), requestBody);
  }

  /** Reads all of {@link #openParsedBody}. */
  public byte[] readBodyBytes() throws IOException {
    InputStream body = openParsedBody();
    if (request.getLength() < 0) {
      return body.readAllBytes();
    }
    byte[] bytes = new byte[Math.toIntExact(request.getLength())];
    if (body.readNBytes(bytes, 0, bytes.length) < bytes.length || body.read() >= 0) {
      throw PitonException.invalidRequest("the body does not have Content-Length=" + bytes.length);
    }
    return bytes;
  }

  /** Parses the JSON body of a request that needs the admin scope. */
  public <T> T readAdminBody(Class<T> type) throws IOException {
    caller.checkIsAdmin();
    return readStrictBody(type);
  }

  /** As {@link #readAdminBody}, but also accepts a store's own request, which has no token. */
  public <T> T readAdminOrStoreBody(Class<T> type) throws IOException {
    X509Certificate certificate = Authenticator.findCertificate(request);
    return certificate != null
            && !request.getHeaders().contains(HttpHeader.AUTHORIZATION)
            && NodeIdentity.of(certificate).role() == Role.STORE
        ? readStrictBody(type)
        : readAdminBody(type);
  }

  private <T> T readStrictBody(Class<T> type) throws IOException {
    try {
      T body =
          Json.MAPPER
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(readBodyBytes());
      if (body == null) {
        throw PitonException.invalidRequest("the body is null, expected a JSON object");
      }
      return body;
    } catch (JacksonException e) {
      throw PitonException.invalidRequest(
          "the body is invalid: " + PitonException.quoteValue(e.getOriginalMessage()));
    }
  }

  /**
   * Waits for the memory to stream {@code sizeBytes} one object at a time. Call it at most once.
   */
  public void reserveResponseMemory(long sizeBytes) {
    if (sizeBytes > ClientChannel.PROGRESS_BYTES) {
      ticket.reserveResponseMemory(Math.min(sizeBytes, Limits.MAX_OBJECT_BYTES));
    }
  }

  /** As {@link #reserveResponseMemory}, but only once the response proves not to be small. */
  public void deferResponseMemory() {
    ticket.deferResponseMemory(Limits.MAX_OBJECT_BYTES);
  }

  /** See {@link Ticket#computeWithMemory}. */
  public <T> T computeWithMemory(Supplier<T> read) {
    return ticket.computeWithMemory(read);
  }

  /** See {@link Ticket#holdMemory}. */
  public void holdMemory(long sizeBytes) {
    ticket.holdMemory(sizeBytes);
  }

  public void setStatus(int status) {
    response.setStatus(status);
  }

  public void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  /** States the changeset at which the response was computed. */
  public void setRevisionHeaders(ChangesetId changeset, @Nullable Long sequence) {
    readRecord.addChangeset(changeset);
    setHeader(Headers.CHANGESET, changeset.toString());
    if (sequence != null) {
      setHeader(Headers.SEQUENCE, sequence.toString());
    }
  }

  public ReadRecord getReadRecord() {
    return readRecord;
  }

  /** Describes a completed write. The request is then always logged, with this message. */
  public void setOutcome(String message) {
    outcome = message;
  }

  /**
   * Throws INVALID_REQUEST for HTTP/1.0, which cannot mark the end of a body of unknown length. An
   * endpoint calls it first if a prefix of its response could pass for the whole.
   */
  public void checkCanStream() {
    if (isHttp10()) {
      throw PitonException.invalidRequest(
          "protocol=HTTP/1.0 cannot tell a truncated response from a complete one; use HTTP/1.1 or"
              + " later (in nginx, set \"proxy_http_version 1.1;\")");
    }
  }

  private boolean isHttp10() {
    return request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_0;
  }

  /** Returns the response's body. Headers must be set before it is written. */
  public OutputStream openResponse(String contentType) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
    return responseBody;
  }

  /**
   * Like {@link #openResponse}, for a response without an end. Each flushed message verifies the
   * caller's token or certificate again, so that the response fails once that expires or is
   * revoked.
   */
  public OutputStream openEndlessResponse(String contentType) {
    // Otherwise nginx holds events back until they fill its buffer.
    setHeader("X-Accel-Buffering", "no");
    OutputStream body = openResponse(contentType);
    return new FilterOutputStream(body) {
      private boolean isVerified;

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (!isVerified) {
          credentialCheck.run();
          isVerified = true;
        }
        body.write(bytes, offset, length);
      }

      @Override
      public void flush() throws IOException {
        isVerified = false;
        body.flush();
      }
    };
  }

  /**
   * Sends what {@code writer} writes, in the encoding that Accept-Encoding prefers. It waits for
   * the compressor's memory before it calls {@code writer}.
   */
  public void sendEncoded(String contentType, BodyWriter writer) throws IOException {
    setHeader("Vary", "Accept-Encoding");
    String accepted =
        String.join(",", request.getHeaders().getValuesList(HttpHeader.ACCEPT_ENCODING));
    ContentCoding coding =
        accepted.isEmpty() ? ContentCoding.IDENTITY : ContentCoding.chooseCoding(accepted);
    if (coding == null) {
      setHeader("Cache-Control", "no-store");
      sendError(
          HttpStatus.NOT_ACCEPTABLE_406,
          PitonException.invalidRequest(
              "Accept-Encoding="
                  + PitonException.quoteValue(accepted)
                  + " excludes zstd, gzip and identity"));
    } else if (coding == ContentCoding.IDENTITY) {
      writer.writeBody(openResponse(contentType));
    } else {
      setHeader("Content-Encoding", coding.getWireName());
      ticket.reserveCompressorMemory(coding.getMemoryBytes());
      try (CompressedBody body = new CompressedBody(openResponse(contentType), coding, ticket)) {
        writer.writeBody(body);
        body.finishBody();
      }
    }
  }

  public void sendJson(Object value) throws IOException {
    if (isHttp10()) {
      ByteCounter counter = new ByteCounter();
      writeJson(counter, value);
      setHeader("Content-Length", Long.toString(counter.sizeBytes));
    }
    writeJson(openResponse(Headers.JSON_TYPE), value);
  }

  /** Neither flushes nor closes {@code output}. */
  public static void writeJson(OutputStream output, Object value) throws IOException {
    try {
      JSON_WRITER.writeValue(output, value);
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
  }

  /** Sends {@code body} as the whole response. */
  public void sendBytes(String contentType, byte[] body) throws IOException {
    response.getHeaders().put(HttpHeader.CONTENT_LENGTH, body.length);
    openResponse(contentType).write(body);
  }

  /** Responds with an error body under a status that has no error code of its own. */
  public void sendError(int status, PitonException error) throws IOException {
    setStatus(status);
    sendBytes(Headers.JSON_TYPE, ErrorBody.of(error, null).toBytes());
  }

  /** Returns whether the endpoint has called {@link #getWriter}. Any thread may call it. */
  boolean isWrite() {
    return isWrite;
  }

  @Nullable String getOutcome() {
    return outcome;
  }

  ResponseBody getResponseBody() {
    return responseBody;
  }

  void closeRequestBody() {
    requestBody.close();
  }

  private static final class ByteCounter extends OutputStream {
    long sizeBytes;

    @Override
    public void write(int value) {
      sizeBytes++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      sizeBytes += length;
    }
  }
}
