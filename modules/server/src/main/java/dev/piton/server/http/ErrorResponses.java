package dev.piton.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.LandResult;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Rpc;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.nio.ByteBuffer;
import java.util.List;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** Writes every error response, including those for requests that Jetty rejects. */
final class ErrorResponses {
  private ErrorResponses() {}

  /** Writes {@code error} to an uncommitted response, without blocking. */
  static void sendError(
      Request request, Response response, PitonException error, Callback callback) {
    ErrorBody body = beginError(request, response, error);
    byte[] bytes =
        GitRequests.isGitPath(request.getHttpURI().getPath())
            ? GitRequests.formatError(error, response.getHeaders())
            : body.toBytes();
    response.write(true, ByteBuffer.wrap(bytes), callback);
  }

  /** Sets the status and the headers for {@code error}, and returns its body. */
  static ErrorBody beginError(Request request, Response response, PitonException error) {
    response.setStatus(ErrorBody.getStatus(error.getCode()));
    HttpFields.Mutable headers = response.getHeaders();
    headers
        .put(HttpHeader.CONTENT_TYPE, Headers.JSON_TYPE)
        .put(HttpHeader.CACHE_CONTROL, "no-store");
    if (error.getCode().isTransient()) {
      headers.put(HttpHeader.RETRY_AFTER, 1);
    } else if (error.getCode() == ErrorCode.UNAUTHENTICATED) {
      headers.put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
    }
    String path = request.getHttpURI().getPath();
    boolean isLand = "/v1/land".equals(path) || Rpc.LAND.path().equals(path);
    return createBody(error, isLand);
  }

  /**
   * Responds to a request that never reached {@link ApiHandler}, such as one with a malformed
   * header.
   */
  static boolean handleProtocolError(Request request, Response response, Callback callback) {
    String message = String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    PitonException error =
        switch (response.getStatus()) {
          case HttpStatus.PAYLOAD_TOO_LARGE_413,
              HttpStatus.URI_TOO_LONG_414,
              HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 ->
              new PitonException(
                  ErrorCode.TOO_LARGE,
                  "the URL and the headers exceed the limit "
                      + HttpServer.MAX_REQUEST_HEADER_BYTES);
          case HttpStatus.INTERNAL_SERVER_ERROR_500, HttpStatus.SERVICE_UNAVAILABLE_503 ->
              // Nothing says how far the request got, so a land must be sent again.
              new LandException(new LandResult.Unknown("the request failed: " + message));
          // A 400 settles a land, so it must not depend on where a connection ended.
          default ->
              message.contains("Early EOF")
                  ? PitonException.unavailable("the connection ended within the request")
                  : PitonException.invalidRequest("the HTTP request is malformed: " + message);
        };
    sendError(request, response, error, callback);
    return true;
  }

  /** Returns a whole HTTP/1 response to a request that has not been parsed, and will not run. */
  static byte[] formatHttp1Rejection(PitonException error) {
    byte[] body = ErrorBody.of(error, "no").toBytes();
    int status = ErrorBody.getStatus(error.getCode());
    return String.join(
            "\r\n",
            "HTTP/1.1 " + status + " " + HttpStatus.getMessage(status),
            "Content-Type: " + Headers.JSON_TYPE,
            "Content-Length: " + body.length,
            "Retry-After: 1",
            "Connection: close",
            "",
            new String(body, UTF_8))
        .getBytes(UTF_8);
  }

  private static ErrorBody createBody(PitonException error, boolean isLand) {
    if (error instanceof LandException land) {
      List<RepositoryPath> paths = land.getConflictingPaths();
      String landed = !isLand ? null : paths == null ? "unknown" : "no";
      return new ErrorBody(
          new ErrorBody.Detail(
              land.getCode().getWireName(),
              String.valueOf(land.getMessage()),
              null,
              landed,
              paths,
              null,
              null,
              null,
              null,
              null));
    }
    return ErrorBody.of(error, isLand ? "no" : null);
  }
}
