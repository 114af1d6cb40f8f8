package dev.piton.server.http;

import java.time.Duration;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Reads the rest of a rejected HTTP/1.1 request, without a thread. Many clients read no response
 * until they have sent their body; closing the connection would show them a broken pipe, and a
 * land's outcome would be unknown.
 */
final class BodyDiscarder {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Request request;
  private final boolean expectsBody;

  /** Must be created before the response is sent. */
  BodyDiscarder(Request request, Response response) {
    this.request = request;
    expectsBody =
        request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1
            && (request.getLength() > 0
                || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING))
            && !request.getHeaders().contains(HttpHeader.EXPECT);
    if (expectsBody
        && (request.getLength() < 0 || request.getLength() > ClientChannel.PROGRESS_BYTES)) {
      // A client that stops sending must not take its next request for the rest of this body.
      response.getHeaders().put(HttpHeader.CONNECTION, "close");
    }
  }

  /** Runs {@code completion} once, at the end of the body or after the timeout. */
  void discardBody(Runnable completion) {
    if (!expectsBody) {
      completion.run();
      return;
    }
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    Scheduler.Task timeout =
        request.getComponents().getScheduler().schedule(() -> endPoint.close(), TIMEOUT);
    Content.Source.consumeAll(
        request,
        Callback.from(
            Invocable.InvocationType.NON_BLOCKING,
            () -> {
              timeout.cancel();
              completion.run();
            }));
  }
}
