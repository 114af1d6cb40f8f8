package dev.piton.security.oidc;

import static java.util.Objects.requireNonNull;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import dev.piton.api.TrustRule;
import dev.piton.model.PitonException;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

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

  private static JWKSet parseKeys(String text) {
    try {
      return JWKSet.parse(text);
    } catch (ParseException | RuntimeException _) {
      throw PitonException.invalidRequest("the key set is not a JSON Web Key Set in UTF-8");
    }
  }

  /**
   * Returns the first of {@code candidates} whose keys have signed {@code token}, and whose claims
   * it has. Only a token with a valid signature is told which claims it lacks.
   */
  public TrustRule findRule(OidcToken token, List<TrustRule> candidates) {
    Map<Optional<String>, Boolean> isSignedByKeySet = new HashMap<>();

    // The matching rules come first, so that no other rule's issuer is asked for a valid token.
    List<TrustRule> ordered = new ArrayList<>();
    Map<Boolean, List<TrustRule>> byMatch =
        candidates.stream()
            .collect(Collectors.partitioningBy(rule -> token.listUnmetClaims(rule).isEmpty()));
    ordered.addAll(requireNonNull(byMatch.get(true)));
    ordered.addAll(requireNonNull(byMatch.get(false)));
    for (TrustRule rule : ordered) {
      if (isSignedByKeySet.computeIfAbsent(
          Optional.ofNullable(rule.keySet()), _ -> token.isSignedBy(getKeys(rule, token)))) {
        List<String> unmetClaims = token.listUnmetClaims(rule);
        if (unmetClaims.isEmpty()) {
          return rule;
        }
        throw OidcToken.createRejection(
            "matches no rule; for rule=%s it differs in claims=%s"
                .formatted(rule.name(), unmetClaims));
      }
    }
    throw OidcToken.createRejection("has no valid signature of a key of its issuer");
  }

  private JWKSet getKeys(TrustRule rule, OidcToken token) {
    return rule.keySet() != null
        ? parseKeys(rule.keySet())
        : keysByIssuer
            .computeIfAbsent(rule.condition().issuer(), DiscoveredKeys::new)
            .getKeys(token);
  }
}
