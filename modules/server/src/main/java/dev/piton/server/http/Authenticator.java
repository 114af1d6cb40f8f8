package dev.piton.server.http;

import dev.piton.api.Caller;
import dev.piton.api.Policy;
import dev.piton.api.Scope;
import dev.piton.client.protocol.Headers;
import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import dev.piton.security.NodeIdentity;
import dev.piton.security.TimeBounds;
import dev.piton.security.TokenVerifier;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** Identifies the sender of a request, offline. Thread-safe. */
public final class Authenticator {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String HOST_ATTRIBUTE = "dev.piton.host";
  private static final String REVOKED_ATTRIBUTE = "dev.piton.revoked";

  private final TokenVerifier verifier;
  private final RejectedHosts rejectedHosts;
  private final String epoch;
  private final HistoryGuard historyGuard;

  private final Supplier<Optional<Instant>> clusterTime;
  private final Supplier<TimeBounds> timeBounds;
  private final Supplier<Policy> policy;
  private final Supplier<Optional<String>> refusal;

  /**
   * @param clusterTime returns the time of a majority of the stores, if this node knows it
   * @param refusal returns why this node must serve no one, if it must not
   */
  public Authenticator(
      TokenVerifier verifier,
      String epoch,
      HistoryGuard historyGuard,
      Supplier<Optional<Instant>> clusterTime,
      Supplier<TimeBounds> timeBounds,
      Supplier<Policy> policy,
      Supplier<Optional<String>> refusal,
      RejectedHosts rejectedHosts) {
    this.rejectedHosts = rejectedHosts;
    this.policy = policy;
    this.refusal = refusal;
    this.timeBounds = timeBounds;
    this.clusterTime = clusterTime;
    this.historyGuard = historyGuard;
    this.verifier = verifier;
    this.epoch = epoch;
  }

  /**
   * A token decides if there is one. Otherwise a node's certificate or a joined host's token
   * permits reads only.
   */
  Credentials authenticate(Request request) {
    Caller caller = identifyCaller(request);
    Credentials credentials =
        new Credentials(
            findCertificate(request),
            request.getAttribute(HOST_ATTRIBUTE) == null
                ? null
                : request.getHeaders().get(Headers.HOST_TOKEN),
            caller,
            HistoryGuard.isDiagnostic(request));
    // First, since a new cache that still refuses must learn its history from the nodes below it.
    historyGuard.checkRequest(request);
    checkNoRefusal(credentials);
    return credentials;
  }

  /**
   * Throws what a new request with {@code credentials} would get now, by the current policy, keys
   * and time. Every check of a running request is this one.
   */
  void checkCredentials(Credentials credentials) {
    if (credentials.certificate() != null) {
      checkCertificate(credentials.certificate());
    }
    if (credentials.hostToken() != null) {
      var _ = verifyHostToken(credentials.hostToken());
    }
    checkToken(credentials.caller());
    checkNoRefusal(credentials);
  }

  /** Throws unless the token of {@code caller}, if it has one, is still valid. */
  public void checkToken(Caller caller) {
    if (!caller.token().isEmpty()) {
      var _ = verifyToken(caller.token());
    }
  }

  private void checkNoRefusal(Credentials credentials) {
    Optional<String> reason = refusal.get();
    if (reason.isPresent() && !credentials.isDiagnostic()) {
      throw new PitonException(ErrorCode.UNAVAILABLE, ErrorReason.NO_POLICY, reason.get(), null);
    }
  }

  HistoryGuard getHistoryGuard() {
    return historyGuard;
  }

  /** Tells a node the stores' time, rounded down to {@code unit}, and its revoked keys. */
  void setNodeHeaders(Request request, Response response, ChronoUnit unit) {
    if (isFromNode(request)) {
      clusterTime
          .get()
          .ifPresent(time ->
              response.getHeaders().put(Headers.TIME, time.truncatedTo(unit).toEpochMilli()));
      List<String> revokedIds =
          verifier.selectRevokedIds(request.getHeaders().getCSV(Headers.TOKEN_KEYS, false));
      if (!revokedIds.isEmpty()) {
        response.getHeaders().put(Headers.REVOKED_KEYS, String.join(",", revokedIds));
      }
    }
  }

  /**
   * Throws UNAVAILABLE and closes the connection once the certificate of its handshake may have
   * expired. A renewed node then repeats its requests on a new connection.
   */
  void checkCertificate(Request request) {
    X509Certificate certificate = findCertificate(request);
    if (certificate == null) {
      return;
    }
    try {
      checkCertificate(certificate);
    } catch (PitonException e) {
      request.getConnectionMetaData().getConnection().getEndPoint().close(e);
      throw e;
    }
  }

  private void checkCertificate(X509Certificate certificate) {
    Instant expiry = certificate.getNotAfter().toInstant();
    if (timeBounds.get().latest().isAfter(expiry)) {
      throw PitonException.unavailable(
          "the certificate of node=%s expired at %s"
              .formatted(NodeIdentity.of(certificate).name(), expiry));
    }
  }

  /** Returns the sender of a request that was rejected for its revoked token, or null. */
  static @Nullable Caller findRevokedCaller(Request request) {
    return (Caller) request.getAttribute(REVOKED_ATTRIBUTE);
  }

  private Caller verifyToken(Request request, String token) {
    Caller caller;
    try {
      caller = verifier.verify(token, epoch, timeBounds.get());
    } catch (PitonException e) {
      verifier
          .findSignedCaller(token)
          .ifPresent(signed -> rejectedHosts.recordRejection(signed, e));
      throw e;
    }
    PitonException revocation = policy.get().findRevocation(caller);
    if (revocation != null) {
      rejectedHosts.recordRejection(caller, revocation);
      request.setAttribute(REVOKED_ATTRIBUTE, caller);
      throw revocation;
    }
    return caller;
  }

  private Caller verifyToken(String token) {
    Caller caller = verifier.verify(token, epoch, timeBounds.get());
    policy.get().checkNotRevoked(caller);
    return caller;
  }

  /**
   * Returns the joined host that sent {@code request}, or null. A bad host token is UNAVAILABLE, so
   * that the job behind it does not take its own token for invalid.
   */
  @Nullable Caller identifyHost(Request request) {
    String token = request.getHeaders().get(Headers.HOST_TOKEN);
    if (token == null) {
      return null;
    }
    Caller host = verifyHostToken(token);
    request.setAttribute(HOST_ATTRIBUTE, true);
    return new Caller(host.subject(), Scope.READ, "", null, host.info());
  }

  private Caller verifyHostToken(String token) {
    Caller host;
    try {
      host = verifyToken(token);
    } catch (PitonException e) {
      throw PitonException.unavailable("the region rejects this host's token: " + e.getMessage());
    }
    if (!host.isHost()) {
      throw PitonException.unavailable(Headers.HOST_TOKEN + " was not issued with --host");
    }
    return host;
  }

  /** Returns whether the sender has proved to be a node, with a certificate or as a joined host. */
  static boolean isFromNode(Request request) {
    return findCertificate(request) != null || request.getAttribute(HOST_ATTRIBUTE) != null;
  }

  private Caller identifyCaller(Request request) {
    checkCertificate(request);
    if (Route.TOKEN_PATH.equals(request.getHttpURI().getPath())) {
      return Caller.ANONYMOUS;
    }
    Caller host = identifyHost(request);
    String authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    if (authorization != null) {
      String token = GitRequests.findBasicToken(request.getHttpURI().getPath(), authorization);
      if (token != null) {
        return verifyToken(request, token);
      }
      if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
        throw new PitonException(
            ErrorCode.UNAUTHENTICATED, "the Authorization header is not a Bearer token");
      }
      return verifyToken(request, authorization.substring(BEARER_PREFIX.length()).strip());
    }
    if (host != null) {
      return host;
    }
    X509Certificate certificate = findCertificate(request);
    if (certificate == null) {
      throw new PitonException(ErrorCode.UNAUTHENTICATED, "the Authorization header is absent");
    }
    return new Caller("node:" + NodeIdentity.of(certificate).name(), Scope.READ, "");
  }

  /** Returns the node certificate that the TLS handshake verified, or null. */
  static @Nullable X509Certificate findCertificate(Request request) {
    X509Certificate[] chain =
        request.getAttribute(EndPoint.SslSessionData.ATTRIBUTE)
                instanceof EndPoint.SslSessionData session
            ? session.peerCertificates()
            : null;
    return chain == null || chain.length == 0 ? null : chain[0];
  }
}
