package dev.piton.server.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryId;
import dev.piton.api.Policy;
import dev.piton.api.RequestContext;
import dev.piton.client.protocol.Json;
import dev.piton.model.PitonException;
import dev.piton.security.TokenVerifier;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import dev.piton.server.http.ServedHistory;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** What a node says about itself. None of it contacts another node. */
public final class NodeEndpoints {
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final Supplier<NodeStatus> status;
  private final ServedHistory history;
  private final TokenVerifier tokenVerifier;
  private final Supplier<Policy> policy;
  private final Supplier<? extends List<?>> joinedHosts;
  private final PrometheusMeterRegistry registry;

  /** Bounds the threads and the snapshots of concurrent scrapes. */
  private final Semaphore scrapePermits = new Semaphore(2, true);

  public NodeEndpoints(
      Supplier<NodeStatus> status,
      ServedHistory history,
      TokenVerifier tokenVerifier,
      Supplier<Policy> policy,
      Supplier<? extends List<?>> joinedHosts,
      PrometheusMeterRegistry registry) {
    this.policy = policy;
    this.joinedHosts = joinedHosts;
    this.history = history;
    this.tokenVerifier = tokenVerifier;
    this.status = status;
    this.registry = registry;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofGet("/v1/status", RequestClass.READ, this::serveStatus),
        Route.ofGet("/metrics", RequestClass.READ, this::serveMetrics),
        Route.ofGet("/v1/openapi.yaml", RequestClass.READ, NodeEndpoints::serveOpenApi));
  }

  private void serveStatus(Exchange exchange) throws IOException {
    NodeStatus current = status.get();
    HistoryId historyId = history.getHistoryId();
    exchange.sendJson(
        Json.MAPPER
            .<ObjectNode>valueToTree(current)
            .put("epoch", historyId.deriveEpoch(current.epoch()))
            .putPOJO("token_key_ids", tokenVerifier.readKeyIds())
            .putPOJO("listed_token_key_ids", tokenVerifier.getListedKeyIds())
            .putPOJO("revoked_token_key_ids", tokenVerifier.readRevokedKeyIds())
            .put("policy_version", policy.get().version())
            .putPOJO("joined_hosts", joinedHosts.get())
            .putPOJO("problems", NodeProblems.listProblems(registry))
            .put("isolated", NodeProblems.isIsolated(registry))
            .put("release", NodeStatus.RELEASE)
            .put("configured_epoch", current.epoch())
            .put("history", historyId.isNone() ? null : historyId.toString()));
  }

  private void serveMetrics(Exchange exchange) throws IOException {
    exchange.sendBytes(METRICS_TYPE, exchange.computeWithMemory(() -> scrapeMetrics(exchange)));
  }

  private byte[] scrapeMetrics(Exchange exchange) {
    if (!RequestContext.getCurrent().getDeadline().acquirePermits(scrapePermits, 1)) {
      throw PitonException.overloaded("other scrapes ran until the request's deadline");
    }
    try {
      // On a virtual thread, the library's BufferedWriter grows by one write at a time, which
      // allocates 22 MB per scrape.
      byte[] metrics =
          CompletableFuture.supplyAsync(
                  registry::scrape, Thread.ofPlatform().name("metrics").daemon()::start)
              .join()
              .getBytes(UTF_8);
      exchange.holdMemory(metrics.length);
      return metrics;
    } finally {
      scrapePermits.release();
    }
  }

  private static void serveOpenApi(Exchange exchange) throws IOException {
    try (InputStream description =
        requireNonNull(NodeEndpoints.class.getResourceAsStream("/openapi.yaml"))) {
      exchange.sendBytes("application/yaml", description.readAllBytes());
    }
  }
}
