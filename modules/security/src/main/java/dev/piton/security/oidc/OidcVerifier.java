package dev.piton.security.oidc;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.piton.api.TrustRule;
import dev.piton.model.PitonException;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rule that accepts an OIDC token. It contacts only issuers that a rule names.
 * Thread-safe.
 */
public final class OidcVerifier {
  private final Map<String, DiscoveredKeys> keysByIssuer = new ConcurrentHashMap<>();

  /**
   * Returns the public keys in {@code text}, for a rule. Throws INVALID_REQUEST unless it is a JSON
   * Web Key Set with a key that could verify a token.
   */
  public static String extractPublicKeys(String text) {
    JWKSet keys = parseKeys(text.replace("\uFEFF", "")).toPublicJWKSet();
    if (keys.getKeys().stream().noneMatch(key -> key instanceof ECKey || key instanceof RSAKey)) {
      throw PitonException.invalidRequest("the key set has no RSA or ECDSA key");
    }
    return keys.toString();
  }

  /** Skips each key that cannot be parsed, as RFC 7517 asks in section 5. */
  static JWKSet parseKeys(String text) {
    try {
      List<JWK> keys = new ArrayList<>();
      for (Object member : JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(text), "keys")) {
        try {
          keys.add(JWK.parse(JSONObjectUtils.getJSONObject(Map.of("key", member), "key")));
        } catch (ParseException | RuntimeException _) {
          // It verifies no token.
        }
      }
      return new JWKSet(keys);
    } catch (ParseException | RuntimeException _) {
      throw PitonException.invalidRequest("the key set is not a JSON Web Key Set in UTF-8");
    }
  }

  /**
   * Returns the first of {@code candidates} whose claims {@code token} has, if that rule's keys
   * have signed it. Only a token with a valid signature is told which claims it lacks.
   */
  public TrustRule findRule(OidcToken token, List<TrustRule> candidates) {
    TrustRule match = findMatch(token, candidates);
    Set<Optional<String>> triedKeySets = new HashSet<>();
    // The claims alone choose the rule. Otherwise its outdated keys would yield to a wider rule.
    for (TrustRule rule : match != null ? List.of(match) : candidates) {
      if (triedKeySets.add(Optional.ofNullable(rule.keySet())) && isSigned(token, rule)) {
        if (match != null) {
          return rule;
        }
        throw OidcToken.createRejection(
            "matches no rule; for rule=%s it differs in claims=%s"
                .formatted(rule.name(), token.listUnmetClaims(rule)));
      }
    }
    throw OidcToken.createRejection("has no valid signature of a key of its issuer");
  }

  /** Returns whether {@link #findRule} needs no key from the issuer. */
  public static boolean hasLocalKeys(OidcToken token, List<TrustRule> candidates) {
    TrustRule match = findMatch(token, candidates);
    return (match != null ? List.of(match) : candidates)
        .stream().allMatch(rule -> rule.keySet() != null);
  }

  /** Returns the public keys that this node has downloaded from {@code issuer}, as a key set. */
  public Optional<String> findKnownKeys(String issuer) {
    return Optional.ofNullable(keysByIssuer.get(issuer))
        .flatMap(DiscoveredKeys::findKnownKeys)
        .map(JWKSet::toString);
  }

  /**
   * Returns whether a key of {@code keySet}, a result of {@link #findKnownKeys}, has signed {@code
   * token}.
   */
  public static boolean isSignedBy(OidcToken token, String keySet) {
    return token.isSignedBy(parseKeys(keySet));
  }

  private static @Nullable TrustRule findMatch(OidcToken token, List<TrustRule> candidates) {
    return candidates.stream()
        .filter(rule -> token.listUnmetClaims(rule).isEmpty())
        .findFirst()
        .orElse(null);
  }

  private boolean isSigned(OidcToken token, TrustRule rule) {
    return rule.keySet() != null
        ? token.isSignedBy(parseKeys(rule.keySet()))
        : keysByIssuer
            .computeIfAbsent(rule.condition().issuer(), DiscoveredKeys::new)
            .hasSigned(token);
  }
}
