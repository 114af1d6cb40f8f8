package dev.piton.security.oidc;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.piton.api.TrustRule;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A token of another issuer, parsed but not verified. No message quotes the token. */
public final class OidcToken {
  public static final int MAX_LENGTH = 12 << 10;

  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  /** Bounds the work for a token without a key id. */
  private static final int MAX_TRIED_KEY_COUNT = 4;

  private static final int MIN_RSA_BITS = 2048;

  private static final Set<JWSAlgorithm> ALGORITHMS =
      Set.of(
          JWSAlgorithm.RS256,
          JWSAlgorithm.RS384,
          JWSAlgorithm.RS512,
          JWSAlgorithm.PS256,
          JWSAlgorithm.PS384,
          JWSAlgorithm.PS512,
          JWSAlgorithm.ES256,
          JWSAlgorithm.ES384,
          JWSAlgorithm.ES512);

  private final SignedJWT jwt;
  private final JWTClaimsSet claims;

  /**
   * Throws UNAUTHENTICATED unless {@code text} is a JWT with an issuer, an expiry and an asymmetric
   * signature.
   */
  public OidcToken(String text) {
    Limits.checkLimit("subject_token length", text.length(), MAX_LENGTH);
    try {
      jwt = SignedJWT.parse(text);
      claims = jwt.getJWTClaimsSet();
    } catch (ParseException | RuntimeException _) {
      throw createRejection("is not a signed JWT");
    }
    if (!ALGORITHMS.contains(jwt.getHeader().getAlgorithm())) {
      throw createRejection(
          "has alg="
              + PitonException.quoteValue(jwt.getHeader().getAlgorithm().getName())
              + ", expected RSA or ECDSA");
    }
    if (claims.getIssuer() == null || claims.getExpirationTime() == null) {
      throw createRejection("lacks the claim iss or exp");
    }
  }

  static PitonException createRejection(String defect) {
    return new PitonException(ErrorCode.UNAUTHENTICATED, "subject_token " + defect);
  }

  /**
   * Returns the rules of the token's issuer and audience, those with more claims first. Throws
   * UNAUTHENTICATED if there is none, or if the token is not valid at {@code time}.
   */
  public List<TrustRule> selectCandidates(List<TrustRule> rules, Instant time) {
    Instant expiry = claims.getExpirationTime().toInstant();
    if (!time.isBefore(expiry)) {
      throw createRejection("expired at " + expiry);
    }
    if (claims.getNotBeforeTime() != null
        && time.plus(MAX_CLOCK_SKEW).isBefore(claims.getNotBeforeTime().toInstant())) {
      throw createRejection("is not valid before " + claims.getNotBeforeTime().toInstant());
    }
    List<TrustRule> issuerRules =
        rules.stream()
            .filter(rule -> rule.condition().issuer().equals(claims.getIssuer()))
            .toList();
    if (issuerRules.isEmpty()) {
      throw createRejection(
          "has issuer=" + PitonException.quoteValue(claims.getIssuer()) + ", which no rule trusts");
    }
    List<TrustRule> candidates =
        issuerRules.stream()
            .filter(rule -> claims.getAudience().contains(rule.condition().audience()))
            .sorted(Comparator.comparingInt(rule -> -rule.condition().claims().size()))
            .toList();
    if (candidates.isEmpty()) {
      throw createRejection(
          "has audience="
              + PitonException.quoteValue(claims.getAudience().toString())
              + ", which no rule of its issuer accepts");
    }
    return candidates;
  }

  /** Returns the keys of the claims of {@code rule} whose values the token lacks. */
  List<String> listUnmetClaims(TrustRule rule) {
    return rule.condition().claims().entrySet().stream()
        .filter(claim -> !hasClaim(claims.getClaims(), claim.getKey(), claim.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /**
   * A '/' or a '.' in {@code key} also descends into an object. An array needs one equal element.
   */
  private static boolean hasClaim(Map<?, ?> object, String key, String expected) {
    Object value = object.get(key);
    if (value != null) {
      return (value instanceof List<?> list ? list.stream() : Stream.of(value))
          .anyMatch(each ->
              (each instanceof String || each instanceof Boolean || each instanceof Long)
                  && each.toString().equals(expected));
    }
    for (int index = 0; index < key.length(); index++) {
      if ((key.charAt(index) == '/' || key.charAt(index) == '.')
          && object.get(key.substring(0, index)) instanceof Map<?, ?> child
          && hasClaim(child, key.substring(index + 1), expected)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the keys that the header could mean. A key or a URL in the header is ignored. */
  private List<JWK> selectKeys(JWKSet keys) {
    JWSHeader header =
        new JWSHeader.Builder(jwt.getHeader().getAlgorithm())
            .keyID(jwt.getHeader().getKeyID())
            .build();
    return new JWKSelector(JWKMatcher.forJWSHeader(header)).select(keys);
  }

  boolean isSignedBy(JWKSet keys) {
    return selectKeys(keys).stream().limit(MAX_TRIED_KEY_COUNT).anyMatch(this::isSignedBy);
  }

  private boolean isSignedBy(JWK key) {
    try {
      return key instanceof RSAKey rsaKey
          ? rsaKey.size() >= MIN_RSA_BITS && jwt.verify(new RSASSAVerifier(rsaKey))
          : jwt.verify(new ECDSAVerifier(key.toECKey()));
    } catch (JOSEException _) {
      return false;
    }
  }

  /**
   * Returns the earliest time at which the token can have been issued, and at most {@code now}, so
   * that none escapes a revocation of its subject.
   */
  public Instant getIssueTime(Instant now) {
    Date time = claims.getIssueTime() != null ? claims.getIssueTime() : claims.getNotBeforeTime();
    return time == null ? Instant.EPOCH : Collections.min(List.of(now, time.toInstant()));
  }

  /** Names the run or the workload, for the log. */
  public String describeSource() {
    return "source_subject=%s source_id=%s"
        .formatted(
            PitonException.quoteValue(String.valueOf(claims.getSubject())),
            PitonException.quoteValue(String.valueOf(claims.getJWTID())));
  }
}
