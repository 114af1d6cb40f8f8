package dev.piton.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.client.protocol.Headers;
import dev.piton.model.PitonException;
import dev.piton.server.admission.AdmissionController;
import dev.piton.server.http.ConnectionAccount.Peer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Reports health, and starts an {@link ApiCall} for every other request. Authentication, routing
 * and admission run on Jetty's thread without blocking, so a rejection costs no thread and does not
 * wait behind the work that caused it. Thread-safe.
 */
public final class ApiHandler extends Handler.Abstract.NonBlocking {
  private static final Duration SHORT_DISK_STALL = Duration.ofSeconds(1);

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
  private final ActiveCalls activeCalls = new ActiveCalls();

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
      Service current = service;
      new ApiCall(
              current.router(),
              current.authenticator(),
              activeCalls,
              observer,
              request,
              response,
              completion,
              account)
          .admitRequest(admission);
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
    Health current = activeCalls.isDraining() ? new Health(false, false, false) : health.get();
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
    activeCalls.drainRequests(timeout);
  }

  /**
   * Closes the connection of each request that is past its timeout. A thread that waits for a disk
   * cannot be interrupted, and owns its response.
   */
  public void abortOverdueRequests(Duration diskStallTime) {
    if (diskStallTime.compareTo(SHORT_DISK_STALL) < 0) {
      return;
    }
    activeCalls.forEachRunningCall(call -> call.abortIfOverdue(diskStallTime));
  }

  /** Ends each response in progress whose request would now be refused, such as a watch. */
  public void abortUnauthorizedRequests() {
    Authenticator authenticator = service.authenticator();
    activeCalls.forEachRunningCall(call -> call.abortIfUnauthorized(authenticator));
  }

  /** Passes each response in progress to {@code listener}, unless an earlier call has. */
  public void reportRunningRequests(Consumer<RequestRecord> listener) {
    activeCalls.forEachRunningCall(call -> call.reportIfRunning(listener));
  }
}
