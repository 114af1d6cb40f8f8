package dev.piton.server.http;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.LandResult;
import dev.piton.api.RequestContext;
import dev.piton.api.RequestWaits;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.client.protocol.FetchProtocol;
import dev.piton.client.protocol.Headers;
import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.server.admission.AdmissionController;
import dev.piton.server.admission.AdmissionRequest;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.admission.Ticket;
import dev.piton.server.http.ConnectionAccount.Peer;
import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable.InvocationType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request. Admission control orders the handover between the threads that touch it. */
final class ApiCall implements AdmissionRequest {
  // The name appears in each log record.
  private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);

  private static final Pattern REQUEST_ID = Pattern.compile("[A-Za-z0-9._:-]{1,64}");
  private static final Duration LONG_DISK_STALL = Duration.ofSeconds(5);

  /** Lets a request that is not blocked send its own error. */
  private static final Duration DEADLINE_GRACE = Duration.ofMillis(500);

  private final ActiveCalls activeCalls;
  private final Consumer<RequestRecord> observer;
  private final RouteTable router;
  private final Authenticator authenticator;
  private final HistoryGuard historyGuard;
  private final Request request;
  private final Response response;
  private final Callback callback;
  private final ConnectionAccount account;
  private final ClientChannel channel;
  private final String requestId;
  private final EndPoint endPoint;
  private final String target;
  private final @Nullable SocketAddress clientAddress;
  private final long startNanos = System.nanoTime();
  private final RequestWaits waits = new RequestWaits();
  private @Nullable Caller caller;
  private @Nullable Route route;
  private @Nullable Credentials credentials;
  private volatile @Nullable Exchange exchange;
  private @Nullable Ticket runningTicket;
  private Duration timeout = RequestContext.TIMEOUT;
  private boolean delaysDrain;
  private boolean isReported;

  ApiCall(
      RouteTable router,
      Authenticator authenticator,
      ActiveCalls activeCalls,
      Consumer<RequestRecord> observer,
      Request request,
      Response response,
      Callback callback,
      ConnectionAccount account) {
    this.router = router;
    this.authenticator = authenticator;
    this.activeCalls = activeCalls;
    this.observer = observer;
    this.historyGuard = authenticator.getHistoryGuard();
    this.request = request;
    this.response = response;
    this.callback = callback;
    this.account = account;
    this.channel = new ClientChannel(request, response, account, this::prepareCommit);
    this.requestId = chooseRequestId(request);
    this.target = request.getHttpURI().getPathQuery();
    this.clientAddress = request.getConnectionMetaData().getRemoteSocketAddress();
    this.endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
  }

  private static String chooseRequestId(Request request) {
    String id = request.getHeaders().get(Headers.REQUEST_ID);
    return id != null && REQUEST_ID.matcher(id).matches()
        ? id
        : HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  /** A caller may shorten the timeout, and each tier does so for the one above it. */
  private static Duration parseTimeout(Request request) {
    String text = request.getHeaders().get(Headers.TIMEOUT);
    return text == null
        ? RequestContext.TIMEOUT
        : Duration.ofMillis(
            Math.min(
                QueryParameters.parseNumber(Headers.TIMEOUT, text),
                RequestContext.TIMEOUT.toMillis()));
  }

  void admitRequest(AdmissionController admission) {
    try {
      credentials = authenticator.authenticate(request);
      caller = credentials.caller();
      account.setPeer(caller.equals(Caller.ANONYMOUS) ? Peer.ANONYMOUS : Peer.CLIENT);
      route = router.findRoute(request.getMethod(), request.getHttpURI().getPath());
      Limits.checkLimit("Content-Length", request.getLength(), route.maxBodyBytes());
      timeout = parseTimeout(request);
      delaysDrain = route.requestClass() != RequestClass.STREAM;
      // Counted before the check, so that a drain sees every request that passes it.
      activeCalls.addUnfinishedCount(delaysDrain ? 1 : 0);
      if (activeCalls.isDraining()) {
        // The launcher, which parses no JSON, and clients of 0.6.0 compare this message.
        throw new PitonException(
            ErrorCode.UNAVAILABLE, ErrorReason.SHUTTING_DOWN, "the node is shutting down", null);
      }
    } catch (PitonException e) {
      reject(e);
      return;
    }
    // Waits for the client have their own timeout, and a long computation is not idleness.
    request.addIdleTimeoutListener(_ -> false);
    request.addFailureListener(channel::abort);
    admission.submitRequest(this);
  }

  @Override
  public RequestClass getRequestClass() {
    return requireNonNull(route).requestClass();
  }

  @Override
  public String getSubject() {
    Caller sender = requireNonNull(caller);
    // The hosts of a pool share a token, and each gets the share of a node.
    return sender.isHost()
        ? sender.subject() + "@" + Request.getRemoteAddr(request)
        : sender.subject();
  }

  @Override
  public long getStallNanos() {
    return channel.getStallNanos();
  }

  @Override
  public void abort() {
    channel.abort(new TimeoutException("the client stalled while other requests were waiting"));
  }

  @Override
  public boolean isAbandoned() {
    return channel.hasFailed();
  }

  @Override
  public Duration getTimeout() {
    return timeout;
  }

  @Override
  public void serve(Ticket ticket) {
    waits.addNanos(RequestWaits.Cause.ADMISSION, System.nanoTime() - startNanos);
    runningTicket = ticket;
    activeCalls.addRunningCall(this);
    try {
      ScopedValue.where(Headers.CURRENT_REQUEST_ID, requestId)
          .where(RequestContext.CURRENT, ticket)
          .where(Caller.CURRENT, requireNonNull(caller))
          .where(RequestWaits.CURRENT, waits)
          .run(() -> runEndpoint(ticket));
    } finally {
      activeCalls.removeRunningCall(this);
    }
  }

  /** {@link #prepareCommit} covers a response that has not begun, and the leader a write. */
  void abortIfUnauthorized(Authenticator current) {
    if (!channel.hasBegunResponse() || canHaveWritten()) {
      return;
    }
    Credentials presented = requireNonNull(credentials);
    try {
      current.checkCredentials(presented);
    } catch (PitonException e) {
      channel.abort(e);
      // An idle response would notice only at its next write. A node's connection is shared.
      if (account.getPeer() != Peer.NODE && presented.hostToken() == null) {
        endPoint.close(e);
      }
    }
  }

  /** The leader checks the token of a write, and a 401 states that nothing was written. */
  private boolean canHaveWritten() {
    Exchange current = exchange;
    return getRequestClass() == RequestClass.LAND || (current != null && current.isWrite());
  }

  void abortIfOverdue(Duration diskStallTime) {
    if (isOverdue(diskStallTime)) {
      endPoint.close(new TimeoutException("the disk is stalled"));
    }
  }

  private boolean isOverdue(Duration diskStallTime) {
    if (System.nanoTime() - startNanos <= timeout.toNanos()) {
      return false;
    }
    boolean isIdle = System.nanoTime() - channel.getLastWriteNanos() > timeout.toNanos();
    if (!delaysDrain) { // A stream has the timeout for each of its writes.
      return isIdle && diskStallTime.compareTo(LONG_DISK_STALL) >= 0;
    }
    // A query, a backup and a verification work past their deadlines. So does a fetch that
    // writes.
    boolean isIdleFetch = route != null && route.path().equals(FetchProtocol.PATH) && isIdle;
    boolean hasStrictDeadline =
        getRequestClass() != RequestClass.QUERY
            && !(getRequestClass() == RequestClass.BULK && request.getMethod().equals("POST"));
    return diskStallTime.compareTo(LONG_DISK_STALL) >= 0
        || ((hasStrictDeadline || isIdleFetch)
            && channel.getStallNanos() == 0
            && System.nanoTime() - requireNonNull(runningTicket).getDeadline().nanos()
                > DEADLINE_GRACE.toNanos());
  }

  private void runEndpoint(Ticket ticket) {
    Throwable failure = null;
    PitonException conflict = null;
    try {
      channel.checkIsOpen();
      historyGuard.resolveEpoch(request);
      exchange =
          new Exchange(
              request,
              response,
              requireNonNull(caller),
              this::checkExpiry,
              requireNonNull(route),
              channel,
              ticket);
      setCommonHeaders();
      try {
        route.endpoint().serve(exchange);
      } catch (PitonException e) {
        checkExpiry();
        if (e.getCode() != ErrorCode.CONFLICT || response.isCommitted()) {
          throw e;
        }
        // A conflict lists every path, so it is streamed while the request holds its memory.
        conflict = e;
        exchange.sendJson(ErrorResponses.beginError(request, response, e));
      } finally {
        exchange.closeRequestBody();
      }
      exchange.getResponseBody().finishBody();
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
    }
    Exception reported = ticket.findReportedFailure();
    if (failure == null && reported != null) {
      completeRequest(
          reported instanceof PitonException error
              ? ErrorBody.getStatus(error.getCode())
              : RequestRecord.COMMAND_FAILED,
          reported);
    } else if (failure == null) {
      completeRequest(response.getStatus(), conflict);
    } else if (channel.hasFailed() || response.isCommitted()) {
      abortConnection(failure);
    } else if (failure instanceof PitonException error) {
      reject(error);
    } else {
      LOG.error("internal error", failure);
      String message = "internal error; the node's log has request_id=" + requestId;
      reject(new LandException(new LandResult.Unknown(message)));
    }
  }

  @Override
  public void reject(PitonException error) {
    int status = ErrorBody.getStatus(error.getCode());
    try {
      response.reset();
      setCommonHeaders();
      if (caller != null) {
        historyGuard.setHeaders(request, response, error.getCode().isTransient());
        setNodeHeaders();
      }
    } catch (IllegalStateException e) {
      // The connection was closed while the request was queued.
      completeRequest(RequestRecord.ABORTED, e);
      return;
    }
    account.beginUnadmittedResponse();
    BodyDiscarder discarder = new BodyDiscarder(request, response);
    ErrorResponses.sendError(
        request,
        response,
        error,
        Callback.from(
            account::endUnadmittedResponse,
            Callback.from(
                InvocationType.NON_BLOCKING,
                () -> discarder.discardBody(() -> completeRequest(status, error)),
                this::abortConnection)));
  }

  private void prepareCommit() {
    checkExpiry();
    historyGuard.setHeaders(request, response, false);
    setNodeHeaders();
  }

  /**
   * An upstream response can give a cache its first time, correct it after a pause, or revoke a key
   * or a token.
   */
  @Override
  public void checkExpiry() {
    if (!canHaveWritten()) {
      authenticator.checkCredentials(requireNonNull(credentials));
    }
  }

  /** Whole seconds, so that HTTP/2 finds the value in its header table. */
  private void setNodeHeaders() {
    authenticator.setNodeHeaders(request, response, ChronoUnit.SECONDS);
  }

  private void setCommonHeaders() {
    HttpFields.Mutable headers = response.getHeaders();
    headers.put(Headers.REQUEST_ID, requestId).put("X-Content-Type-Options", "nosniff");
  }

  private void abortConnection(Throwable failure) {
    // A rejection must not be appended to the truncated response.
    account.setHttp1EndPoint(null);
    channel.resetOnClose();
    completeRequest(RequestRecord.ABORTED, failure);
  }

  /** Reports a response in progress once, so that a crash or a restart does not hide it. */
  synchronized void reportIfRunning(Consumer<RequestRecord> listener) {
    if (!isReported && channel.hasBegunResponse()) {
      isReported = true;
      listener.accept(createRecord(RequestRecord.RUNNING, null));
    }
  }

  private RequestRecord createRecord(int status, @Nullable Throwable failure) {
    Exchange current = exchange;
    return new RequestRecord(
        route,
        target,
        requestId,
        clientAddress,
        caller != null ? caller : Authenticator.findRevokedCaller(request),
        status,
        System.nanoTime() - startNanos,
        waits,
        current == null ? 0 : current.getResponseBody().getSentBytes(),
        current == null || status == RequestRecord.RUNNING ? null : current.getOutcome(),
        current == null ? null : current.getReadRecord(),
        failure);
  }

  private void completeRequest(int status, @Nullable Throwable failure) {
    synchronized (this) {
      isReported = true;
    }
    RequestRecord record = createRecord(status, failure);
    try {
      if (status == RequestRecord.ABORTED) {
        callback.failed(new Request.Handler.AbortException(failure));
      } else {
        callback.succeeded();
      }
      ScopedValue.where(Headers.CURRENT_REQUEST_ID, requestId).run(() -> observer.accept(record));
    } finally {
      activeCalls.addUnfinishedCount(delaysDrain ? -1 : 0);
    }
  }
}
