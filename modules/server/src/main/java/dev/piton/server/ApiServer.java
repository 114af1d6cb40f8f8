package dev.piton.server;

import dev.piton.api.Repository;
import dev.piton.api.query.Queries;
import dev.piton.config.NodeConfig;
import dev.piton.query.RepositoryQueries;
import dev.piton.security.TokenVerifier;
import dev.piton.server.admission.AdmissionController;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.server.audit.AuditLog;
import dev.piton.server.endpoint.GitEndpoints;
import dev.piton.server.endpoint.NodeEndpoints;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.endpoint.QueryEndpoints;
import dev.piton.server.endpoint.ReadEndpoints;
import dev.piton.server.endpoint.RefEndpoints;
import dev.piton.server.endpoint.RpcEndpoints;
import dev.piton.server.endpoint.WatchEndpoint;
import dev.piton.server.endpoint.WriteEndpoints;
import dev.piton.server.http.ApiHandler;
import dev.piton.server.http.Authenticator;
import dev.piton.server.http.ConnectionBudget;
import dev.piton.server.http.HistoryGuard;
import dev.piton.server.http.HttpServer;
import dev.piton.server.http.RejectedHosts;
import dev.piton.server.http.Route;
import dev.piton.server.observability.Meters;
import dev.piton.server.observability.NodeMetrics;
import dev.piton.server.observability.RequestObserver;
import io.micrometer.core.instrument.Meter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** The API of one node: the same endpoints for every role, over that role's {@link Backend}. */
final class ApiServer implements AutoCloseable {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Meters meters = new Meters(registry);
  private final AdmissionController admission;
  private final NodeConfig config;
  private final HostRoutes hostRoutes;
  private final TokenVerifier tokenVerifier;
  private final ApiHandler handler;
  private final HttpServer http;
  private final AuditLog auditLog;
  private final RejectedHosts rejectedHosts = new RejectedHosts();
  private final AccessSweeper sweeper;
  private volatile Backend backend;
  private List<Route> routes;
  private List<Meter> backendMeters = List.of();

  /** Keeps the sources of the backend's counters reachable, until that backend is replaced. */
  private Meters backendSources = meters;

  /** Serves from the moment that it returns. */
  ApiServer(
      NodeConfig config,
      SSLContext tlsContext,
      TokenVerifier tokenVerifier,
      Backend firstBackend,
      AdmissionLimits limits,
      HostRoutes hostRoutes)
      throws IOException {
    this.config = config;
    this.hostRoutes = hostRoutes;
    this.backend = firstBackend;
    this.tokenVerifier = tokenVerifier;
    registry
        .config()
        .commonTags(
            "node",
            config.name(),
            "role",
            config.role().getWireName(),
            "region",
            Integer.toString(config.region()));
    Authenticator authenticator = createAuthenticator();
    backend.setTokenCheck(authenticator::checkToken);
    routes = createRoutes();
    admission = AdmissionController.start(limits);
    NodeMetrics.addProcessMetrics(registry, meters);
    NodeMetrics.addNodeMetrics(meters, config, () -> backend.getStatus());
    ConnectionBudget connections =
        new ConnectionBudget(limits.getConnectionMemoryBytes(), admission.getConnectionMemory());
    NodeMetrics.addAdmissionMetrics(meters, admission, connections);
    meters.addGauge(
        "policy.version",
        "The version of the access policy that the node enforces",
        () -> backend.getRepository().getPolicy().version());
    auditLog = new AuditLog(config.name(), config.dataDirectory());
    meters.addCounter(
        "audit.dropped.lines",
        "Requests that the audit log lacks",
        () -> (double) auditLog.getDroppedCount());
    meters.addGauge(
        "rejected.host.subjects",
        "Subjects whose expired or revoked host tokens arrived in the last seconds",
        rejectedHosts::countSubjects);
    hostRoutes.addMetrics(meters);
    addBackendMetrics();
    handler =
        new ApiHandler(
            routes,
            authenticator,
            admission,
            connections,
            () -> {
              NodeStatus status = backend.getStatus();
              return new ApiHandler.Health(status.ready(), status.leader(), backend.isIsolated());
            },
            new RequestObserver(registry).andThen(auditLog));
    admission.setCacheEvictor(backend::evictMemory);
    try {
      http = HttpServer.start(config.listeners(), tlsContext, handler);
    } catch (IOException | RuntimeException e) {
      auditLog.close();
      admission.close();
      throw e;
    }
    sweeper = new AccessSweeper(handler, auditLog);
  }

  /** Serves later requests from {@code newBackend}, without closing a connection. */
  void replaceBackend(Backend newBackend) {
    backend = newBackend;
    routes = createRoutes();
    handler.replaceRoutes(routes, createAuthenticator());
    backendMeters.forEach(registry::remove);
    addBackendMetrics();
  }

  private void addBackendMetrics() {
    Set<Meter> nodeMeters = Set.copyOf(registry.getMeters());
    backendSources = new Meters(registry);
    backend.addMetrics(backendSources);
    backendMeters =
        registry.getMeters().stream().filter(meter -> !nodeMeters.contains(meter)).toList();
  }

  private Authenticator createAuthenticator() {
    return new Authenticator(
        tokenVerifier,
        config.epoch(),
        new HistoryGuard(config.epoch(), backend.getHistory(), backend.getRepository()::readMain),
        backend::findClusterTime,
        backend::getTimeBounds,
        backend.getRepository()::getPolicy,
        backend::findRefusal,
        rejectedHosts);
  }

  private List<Route> createRoutes() {
    Repository repository = backend.getRepository();
    Queries queries =
        new RepositoryQueries(repository, config.epoch(), backend.createSearches(config.epoch()));
    return Stream.of(
            new ReadEndpoints(repository, queries).getRoutes(),
            new QueryEndpoints(repository, queries).getRoutes(),
            new WatchEndpoint(repository, queries, backend.getHistory()).getRoutes(),
            new WriteEndpoints(repository).getRoutes(),
            new RefEndpoints(repository).getRoutes(),
            new GitEndpoints(backend.getGitRemote(), backend.findUpstream()).getRoutes(),
            new RpcEndpoints(repository, backend.getFeedSource()).getRoutes(),
            new NodeEndpoints(
                    backend::getStatus,
                    backend.getHistory(),
                    tokenVerifier,
                    repository::getPolicy,
                    backend::listJoinedHosts,
                    registry)
                .getRoutes(),
            hostRoutes.createRoutes(repository, queries),
            backend.getRoutes())
        .flatMap(List::stream)
        .toList();
  }

  List<Route> getRoutes() {
    return routes;
  }

  void drainRequests(Duration timeout) throws InterruptedException {
    handler.drainRequests(timeout);
  }

  @Override
  public void close() {
    handler.reportRunningRequests(auditLog);
    http.close();
    sweeper.close();
    admission.close();
    auditLog.close();
    registry.close();
  }

  void abortOverdueRequests(Duration diskStallTime) {
    handler.abortOverdueRequests(diskStallTime);
  }
}
