package dev.piton.server.access;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.ExchangedToken;
import dev.piton.api.Policy;
import dev.piton.api.Scope;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.TrustRule;
import dev.piton.client.PitonClient;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.security.NodeTokenSigner;
import dev.piton.security.TimeBounds;
import dev.piton.security.UnverifiedTokens;
import dev.piton.security.oidc.OidcToken;
import dev.piton.security.oidc.OidcVerifier;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.QueryParameters;
import dev.piton.server.http.Route;
import dev.piton.server.observability.RateLimit;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code POST /v1/token}: exchanges an OIDC token for one of Piton, as in RFC 8693. A host only
 * forwards it. A shared cache signs tokens that read, and asks the stores for those that write. No
 * exchange is written to the log. Thread-safe.
 */
public final class TokenExchange {
  private static final Logger LOG = LoggerFactory.getLogger(TokenExchange.class);
  private static final Duration LIFETIME = Duration.ofMinutes(15);
  private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_BODY_BYTES = 16 << 10;

  /**
   * These bound the signatures and the upstream requests that senders without a token can cause.
   */
  private static final int MAX_HOST_EXCHANGES_PER_SECOND = 100;

  private static final int MAX_EXCHANGES_PER_SECOND = 1000;

  private static final String GRANT_TYPE = "urn:ietf:params:oauth:grant-type:token-exchange";
  private static final String TYPE_PREFIX = "urn:ietf:params:oauth:token-type:";
  private static final List<String> TOKEN_TYPES =
      List.of(TYPE_PREFIX + "jwt", TYPE_PREFIX + "id_token", TYPE_PREFIX + "access_token");

  private record Response(
      String accessToken, String issuedTokenType, String tokenType, long expiresIn, String scope) {}

  private final Role role;
  private final Supplier<Policy> policy;
  private final Supplier<TimeBounds> time;
  private final @Nullable PitonClient upstream;
  private final @Nullable NodeTokenSigner signer;
  private final OidcVerifier verifier = new OidcVerifier();
  private final RateLimit rateLimit;
  private final RateLimit unverifiedRateLimit;

  /** Null except on a host. */
  private final @Nullable UpstreamIssuerKeys upstreamKeys;

  /** Leaves most processors to requests with a token. */
  private final Semaphore verificationPermits =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 4), true);

  /** {@code upstream} is null on a store. */
  public TokenExchange(
      NodeConfig config,
      Supplier<Policy> policy,
      Supplier<TimeBounds> time,
      @Nullable PitonClient upstream,
      ServiceRegistry registry) {
    this.role = config.role();
    this.policy = policy;
    this.time = time;
    this.upstream = upstream;
    signer = role == Role.HOST ? null : new NodeTokenSigner(config.keys().keyStore());
    rateLimit =
        new RateLimit(role == Role.HOST ? MAX_HOST_EXCHANGES_PER_SECOND : MAX_EXCHANGES_PER_SECOND);
    unverifiedRateLimit = new RateLimit(rateLimit.getCountPerSecond());
    upstreamKeys = role == Role.HOST ? new UpstreamIssuerKeys(requireNonNull(upstream)) : null;
    if (role != Role.HOST) {
      registry.addHandler(UpstreamIssuerKeys.FIND, (_, issuer) -> verifier.findKnownKeys(issuer));
    }
    // A central cache forwards the call of a region cache, which has verified the token.
    if (role != Role.CENTRAL) {
      registry.addHandler(ExchangedToken.EXCHANGE, (_, token) -> exchangeToken(token));
    }
  }

  /** As a stream, a slow sender holds nothing that reads need. */
  public Route createRoute() {
    return new Route(
        "POST",
        Route.TOKEN_PATH,
        RequestClass.STREAM,
        List.of(),
        MAX_BODY_BYTES,
        this::serveExchange);
  }

  private void serveExchange(Exchange exchange) throws IOException {
    QueryParameters form = QueryParameters.parseForm(exchange.readBodyBytes());
    if (!GRANT_TYPE.equals(form.findText("grant_type"))) {
      throw PitonException.invalidRequest("expected a form with grant_type=" + GRANT_TYPE);
    }
    if (!TOKEN_TYPES.contains(form.getText("subject_token_type"))) {
      throw PitonException.invalidRequest("subject_token_type is not one of " + TOKEN_TYPES);
    }
    if (form.findText("actor_token") != null) {
      throw PitonException.invalidRequest("actor_token is not supported");
    }
    ExchangedToken issued = exchangeToken(form.getText("subject_token").strip());
    exchange.setOutcome(issued.description());
    exchange.setHeader("Cache-Control", "no-store");
    exchange.sendJson(
        new Response(
            issued.token(),
            TYPE_PREFIX + "access_token",
            "Bearer",
            issued.lifetimeSeconds(),
            issued.scope()));
  }

  private ExchangedToken exchangeToken(String text) {
    TimeBounds bounds = time.get();
    if (bounds.earliest().isBefore(bounds.latest())) {
      // A wrong clock would accept an expired subject_token, or lengthen the new token's lifetime.
      throw PitonException.unavailable("no majority of the stores confirms this node's clock");
    }
    Instant now = bounds.latest();
    OidcToken token = new OidcToken(text);
    List<TrustRule> candidates = token.selectCandidates(policy.get().rules(), now);
    TrustRule verifiedRule =
        OidcVerifier.hasLocalKeys(token, candidates)
            ? runVerification(() -> verifier.findRule(token, candidates))
            : null;
    // A forged token takes nothing from the limit of the valid ones.
    boolean isSigned =
        verifiedRule != null
            || isSignedByKnownKey(token, candidates.getFirst().condition().issuer());
    if (!(isSigned ? rateLimit : unverifiedRateLimit).tryAcquire()) {
      throw PitonException.overloaded(
          "the node exchanges at most " + rateLimit.getCountPerSecond() + " tokens a second");
    }
    if (signer == null) {
      return ExchangedToken.EXCHANGE.call(requireNonNull(upstream), text);
    }
    TrustRule rule = verifiedRule != null ? verifiedRule : verifier.findRule(token, candidates);
    Instant issueTime = token.getIssueTime(now);
    if (policy
        .get()
        .revocations()
        .isSubjectRevoked(rule.grant().subject(), issueTime.toEpochMilli())) {
      throw new PitonException(
          ErrorCode.UNAUTHENTICATED,
          "subject_token is older than the revocation of subject="
              + PitonException.quoteValue(rule.grant().subject()));
    }
    Scope scope = rule.grant().toScope();
    if (role != Role.STORE && scope.canWrite()) {
      ExchangedToken writer = tryStores(text);
      if (writer != null) {
        return writer;
      }
      scope = Scope.READ;
    }
    String issued = signer.signToken(rule, scope, issueTime, now.plus(LIFETIME));
    String scopeText =
        "read"
            + (scope.canWrite() ? " draft" : "")
            + (scope.canLand() ? " land" : "")
            + (rule.grant().isHost() ? " host" : "");
    return new ExchangedToken(
        issued,
        LIFETIME.toSeconds(),
        scopeText,
        "exchanged rule=%s token_id=%s %s"
            .formatted(rule.name(), UnverifiedTokens.readTokenId(issued), token.describeSource()));
  }

  private boolean isSignedByKnownKey(OidcToken token, String issuer) {
    Optional<String> keySet =
        upstreamKeys != null ? upstreamKeys.findKeys(issuer) : verifier.findKnownKeys(issuer);
    boolean isSigned =
        keySet.isPresent() && runVerification(() -> OidcVerifier.isSignedBy(token, keySet.get()));
    if (!isSigned && upstreamKeys != null) {
      upstreamKeys.startRefreshIfDue(issuer);
    }
    return isSigned;
  }

  private <T> T runVerification(Supplier<T> verification) {
    if (!Deadline.after(VERIFICATION_TIMEOUT).acquirePermits(verificationPermits, 1)) {
      throw PitonException.overloaded("too many exchanges wait for the check of their signature");
    }
    try {
      return verification.get();
    } finally {
      verificationPermits.release();
    }
  }

  /** Returns null in an outage, which must not end the reads of a job that may also write. */
  private @Nullable ExchangedToken tryStores(String text) {
    try {
      return requireNonNull(upstream).isIsolated()
          ? null
          : ExchangedToken.EXCHANGE.call(upstream, text);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      LOG.warn(
          "issuing a token that only reads, since no store has signed one: {}", e.getMessage());
      return null;
    }
  }
}
