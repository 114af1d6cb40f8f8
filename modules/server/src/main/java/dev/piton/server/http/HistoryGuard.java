package dev.piton.server.http;

import dev.piton.api.HistoryId;
import dev.piton.client.protocol.Headers;
import dev.piton.model.PitonException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** Rejects requests of another epoch or history, and names both in responses. Thread-safe. */
public final class HistoryGuard {
  /** The operations that an operator and the other stores need from a store without a history. */
  private static final List<String> DIAGNOSTIC_PATH_PREFIXES =
      List.of("/v1/status", "/metrics", "/v1/stores/", "/v1/verify");

  private record DerivedEpoch(HistoryId id, String epoch) {}

  private volatile @Nullable DerivedEpoch lastEpoch;
  private final String configuredEpoch;
  private final ServedHistory history;
  private final Runnable upstreamCall;

  /**
   * @param upstreamCall makes any request from whose response a new cache learns its history
   */
  public HistoryGuard(String configuredEpoch, ServedHistory history, Runnable upstreamCall) {
    this.configuredEpoch = configuredEpoch;
    this.history = history;
    this.upstreamCall = upstreamCall;
  }

  /** Never blocks. Without a history, it leaves the epoch to {@link #resolveEpoch}. */
  void checkRequest(Request request) {
    HistoryId required = HistoryId.tryParse(request.getHeaders().get(Headers.HISTORY));
    if (required != null && !required.isNone() && Authenticator.isFromNode(request)) {
      history.recordRequiredHistory(required);
      HistoryId served = history.getHistoryId();
      if (!required.equals(served)) {
        throw PitonException.unavailable(
            history
                .findRejectionReason()
                .orElse(
                    "a cache has history=%s, but its upstream node has history=%s; see `piton cluster status`"
                        .formatted(required, served)));
      }
    }
    Optional<String> reason = history.findRejectionReason();
    if (reason.isPresent() && !isDiagnostic(request)) {
      throw PitonException.unavailable(reason.get());
    }
    if (!history.getHistoryId().isNone()) {
      checkEpoch(request);
    }
  }

  /** Checks the request's epoch, for which a new cache may have to ask its upstream. */
  void resolveEpoch(Request request) {
    if (!acceptsEpoch(request)) {
      upstreamCall.run();
      checkEpoch(request);
    }
  }

  private void checkEpoch(Request request) {
    if (!acceptsEpoch(request)) {
      throw PitonException.unavailable(
          "epoch=%s belongs to another cluster; this node has epoch=%s"
              .formatted(
                  PitonException.quoteValue(request.getHeaders().get(Headers.EPOCH)), getEpoch()));
    }
  }

  private boolean acceptsEpoch(Request request) {
    String epoch = request.getHeaders().get(Headers.EPOCH);
    return epoch == null
        || (epoch.equals(configuredEpoch) && Authenticator.isFromNode(request))
        || epoch.equals(getEpoch());
  }

  /** Call it just before the response is committed, since a request can begin the history. */
  void setHeaders(Request request, Response response, boolean isUnavailable) {
    // A node that is unavailable before it has a history may not know the epoch.
    if (!isUnavailable || !history.getHistoryId().isNone()) {
      response.getHeaders().put(Headers.EPOCH, getEpoch());
    }
    setHistoryHeader(request, response);
  }

  void setHistoryHeader(Request request, Response response) {
    if (Authenticator.isFromNode(request)) {
      response.getHeaders().put(Headers.HISTORY, history.getHistoryId().toString());
    }
  }

  private String getEpoch() {
    HistoryId id = history.getHistoryId();
    DerivedEpoch derived = lastEpoch;
    if (derived == null || !derived.id().equals(id)) {
      derived = new DerivedEpoch(id, id.deriveEpoch(configuredEpoch));
      lastEpoch = derived;
    }
    return derived.epoch();
  }

  static boolean isDiagnostic(Request request) {
    return DIAGNOSTIC_PATH_PREFIXES.stream().anyMatch(request.getHttpURI().getPath()::startsWith);
  }
}
