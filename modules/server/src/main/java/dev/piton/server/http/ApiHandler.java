package dev.piton.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.LandResult;
import dev.piton.api.Policy;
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
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each request from its headers to its completion. Authentication, routing and admission run
 * on Jetty's thread without blocking, so a rejection costs no thread and does not wait behind the
 * work that caused it. Thread-safe.
 */
public final class ApiHandler extends Handler.Abstract.NonBlocking {
  private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);
  private static final Pattern REQUEST_ID = Pattern.compile("[A-Za-z0-9._:-]{1,64}");
  private static final Duration SHORT_DISK_STALL = Duration.ofSeconds(1);
  private static final Duration LONG_DISK_STALL = Duration.ofSeconds(5);

  /** Lets a request that is not blocked send its own error. */
  private static final Duration DEADLINE_GRACE = Duration.ofMillis(500);

  private static final Duration MAX_TIME_CORRECTION = Duration.ofSeconds(3);

  private static final byte[] READY_BODY = "{\"ready\":true}".getBytes(UTF_8);

  /** What {@code /healthz} reports. */
  public record Health(boolean isReady, boolean isLeader, boolean isIsolated) {}

  /** What belongs to one history. A request keeps the instance with which it began. */
  private record Service(RouteTable router, Authenticator authenticator) {}

  private volatile Service service;
  private final AdmissionController admission;
  private final ConnectionBudget connections;
  private final Supplier<Health> health;
  private final Consumer<RequestRecord> observer;
  private final AtomicInteger unfinishedCount = new AtomicInteger();
  private final Set<Call> runningCalls = ConcurrentHashMap.newKeySet();
  private volatile boolean isDraining;

  /** {@code observer} is called once for each request, on any thread. */
  public ApiHandler(
      List<Route> routes,
      Authenticator authenticator,
      AdmissionController admission,
      ConnectionBudget connections,
      Supplier<Health> health,
      Consumer<RequestRecord> observer) {
    this.service = new Service(new RouteTable(routes), authenticator);
    this.admission = admission;
    this.connections = connections;
    this.health = health;
    this.observer = observer;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    ConnectionAccount account =
        connections.getAccount(request.getConnectionMetaData().getConnection().getEndPoint());
    long heldBytes = account.getPeer() == Peer.NODE ? 0 : HeaderSizes.estimateRequestBytes(request);
    account.addInputBytes(heldBytes);
    if (!account.beginRequest()) {
      // The eviction sends the response, and its close of the connection ends the request.
      return true;
    }
    Callback completion =
        Callback.from(
            () -> {
              account.addBytes(-heldBytes);
              account.endRequest();
            },
            callback);
    if ("/healthz".equals(request.getHttpURI().getPath())) {
      // Readiness may wait for a lock of the replicated log.
      account.beginUnadmittedResponse();
      Callback written = Callback.from(account::endUnadmittedResponse, completion);
      Thread.startVirtualThread(() -> reportHealth(request, response, written));
    } else {
      new Call(request, response, completion, account).admitRequest();
    }
    return true;
  }

  /** Applies to the requests that arrive later. */
  public void replaceRoutes(List<Route> routes, Authenticator authenticator) {
    service = new Service(new RouteTable(routes), authenticator);
  }

  ConnectionBudget getConnectionBudget() {
    return connections;
  }

  private void reportHealth(Request request, Response response, Callback callback) {
    try {
      service.authenticator().checkCertificate(request);
    } catch (PitonException e) {
      callback.failed(new Request.Handler.AbortException(e));
      return;
    }
    try {
      var _ = service.authenticator().identifyHost(request);
    } catch (PitonException _) {
      // Such a host gets the response of an anonymous client.
    }
    Health current = isDraining ? new Health(false, false, false) : health.get();
    service.authenticator().setNodeHeaders(request, response, ChronoUnit.MILLIS);
    service.authenticator().getHistoryGuard().setHistoryHeader(request, response);
    if (current.isReady()) {
      if (current.isLeader() && Authenticator.findCertificate(request) != null) {
        response.getHeaders().put(Headers.LEADER, "true");
      }
      if (current.isIsolated()) {
        response.getHeaders().put(Headers.ISOLATED, "true");
      }
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, Headers.JSON_TYPE);
      response.write(true, ByteBuffer.wrap(READY_BODY), callback);
    } else {
      ErrorResponses.sendError(
          request, response, PitonException.unavailable("the node is not ready"), callback);
    }
  }

  /**
   * Rejects new requests, and waits for the accepted ones other than streams, which can resume
   * elsewhere.
   */
  public void drainRequests(Duration timeout) throws InterruptedException {
    isDraining = true;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (unfinishedCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(10);
    }
  }

  /**
   * Closes the connection of each request that is past its timeout. A thread that waits for a disk
   * cannot be interrupted, and owns its response.
   */
  public void abortOverdueRequests(Duration diskStallTime) {
    if (diskStallTime.compareTo(SHORT_DISK_STALL) < 0) {
      return;
    }
    for (Call call : runningCalls) {
      if (call.isOverdue(diskStallTime)) {
        call.endPoint.close(new TimeoutException("the disk is stalled"));
      }
    }
  }

  /** Ends each response in progress whose token the policy has revoked, such as a watch. */
  public void abortRevokedRequests() {
    Policy policy = service.authenticator().getPolicy();
    if (policy.version() > 0) {
      runningCalls.forEach(call -> call.abortIfRevoked(policy));
    }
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

  /** One request. Admission control orders the handover between the threads that touch it. */
  private final class Call implements AdmissionRequest {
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
    private final long startNanos = System.nanoTime();
    private final RequestWaits waits = new RequestWaits();
    private @Nullable Caller caller;
    private @Nullable Route route;
    private @Nullable Exchange exchange;
    private @Nullable Ticket runningTicket;
    private Duration timeout = RequestContext.TIMEOUT;
    private boolean delaysDrain;

    /** The estimate of the stores' time at {@link #startNanos} by which the token was checked. */
    private Optional<Instant> checkedTime = Optional.empty();

    private long checkedRevocationCount;

    Call(Request request, Response response, Callback callback, ConnectionAccount account) {
      Service current = service;
      this.router = current.router();
      this.authenticator = current.authenticator();
      this.historyGuard = authenticator.getHistoryGuard();
      this.request = request;
      this.response = response;
      this.callback = callback;
      this.account = account;
      this.channel = new ClientChannel(request, response, account, this::prepareCommit);
      this.requestId = chooseRequestId(request);
      this.endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    }

    void admitRequest() {
      try {
        checkedTime = authenticator.findClusterTime();
        checkedRevocationCount = authenticator.getRevocationCount();
        caller = authenticator.authenticate(request);
        account.setPeer(caller.equals(Caller.ANONYMOUS) ? Peer.ANONYMOUS : Peer.CLIENT);
        route = router.findRoute(request.getMethod(), request.getHttpURI().getPath());
        Limits.checkLimit("Content-Length", request.getLength(), route.maxBodyBytes());
        timeout = parseTimeout(request);
        delaysDrain = route.requestClass() != RequestClass.STREAM;
        // Counted before the check, so that a drain sees every request that passes it.
        unfinishedCount.addAndGet(delaysDrain ? 1 : 0);
        if (isDraining) {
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
      runningCalls.add(this);
      try {
        ScopedValue.where(Headers.CURRENT_REQUEST_ID, requestId)
            .where(RequestContext.CURRENT, ticket)
            .where(Caller.CURRENT, requireNonNull(caller))
            .where(RequestWaits.CURRENT, waits)
            .run(() -> runEndpoint(ticket));
      } finally {
        runningCalls.remove(this);
      }
    }

    /** {@link #prepareCommit} covers a response that has not begun, and the leader a write. */
    void abortIfRevoked(Policy policy) {
      Caller sender = requireNonNull(caller);
      PitonException revocation = policy.findRevocation(sender);
      if (revocation != null
          && channel.hasBegunResponse()
          && !requireNonNull(route).canWriteChange()) {
        channel.abort(revocation);
        // An idle response would notice only at its next write. A node's connection is shared.
        if (account.getPeer() != Peer.NODE) {
          endPoint.close(revocation);
        }
      }
    }

    boolean isOverdue(Duration diskStallTime) {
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
                authenticator,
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
      } catch (IOException | RuntimeException | StackOverflowError e) {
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
     * An upstream response can give a cache its first time, correct it after a pause, or revoke a
     * key or a token.
     */
    @Override
    public void checkExpiry() {
      Optional<Instant> time =
          authenticator
              .findClusterTime()
              .map(now -> now.minusNanos(System.nanoTime() - startNanos));
      long revocationCount = authenticator.getRevocationCount();
      boolean isTimeCorrected =
          time.isPresent()
              && checkedTime
                  .filter(checked -> checked.plus(MAX_TIME_CORRECTION).isAfter(time.get()))
                  .isEmpty();
      if ((isTimeCorrected || revocationCount != checkedRevocationCount)
          && !requireNonNull(route).canWriteChange()) {
        authenticator.identifyCaller(request);
        checkedTime = time;
        checkedRevocationCount = revocationCount;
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

    private void completeRequest(int status, @Nullable Throwable failure) {
      RequestRecord record =
          new RequestRecord(
              route,
              request.getHttpURI().getPathQuery(),
              requestId,
              request.getConnectionMetaData().getRemoteSocketAddress(),
              caller,
              status,
              System.nanoTime() - startNanos,
              waits,
              exchange == null ? 0 : exchange.getResponseBody().getSentBytes(),
              exchange == null ? null : exchange.getOutcome(),
              exchange == null ? null : exchange.getReadRecord(),
              failure);
      try {
        if (status == RequestRecord.ABORTED) {
          callback.failed(new Request.Handler.AbortException(failure));
        } else {
          callback.succeeded();
        }
        ScopedValue.where(Headers.CURRENT_REQUEST_ID, requestId).run(() -> observer.accept(record));
      } finally {
        unfinishedCount.addAndGet(delaysDrain ? -1 : 0);
      }
    }
  }
}
