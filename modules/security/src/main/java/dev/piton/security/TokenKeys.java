package dev.piton.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.piton.api.Caller;
import dev.piton.api.Scope;
import dev.piton.api.TokenInfo;
import dev.piton.config.ConfigException;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A set of P-256 keys, oldest first, and the verification of a token's signature and claims.
 *
 * @param revokedIds the ids of the keys that were removed from the set
 */
record TokenKeys(List<ECKey> keys, List<String> revokedIds) {
  static final String REVOKED_MEMBER = "revoked";
  static final JWSAlgorithm ALGORITHM = JWSAlgorithm.ES256;
  static final String LAND_CLAIM = "land";
  static final String DRAFT_CLAIM = "draft";
  static final String ADMIN_CLAIM = "admin";
  static final String EPOCH_CLAIM = "epoch";
  static final String HOST_CLAIM = "host";
  static final String RULE_CLAIM = "rule";
  static final String RULE_VERSION_CLAIM = "rule_version";

  /** {@code iat} has whole seconds, which cannot order a token with a revocation just before it. */
  static final String ISSUE_TIME_CLAIM = "iat_ms";

  /** Leaves space for other headers within the 8 KiB that servers and proxies accept. */
  static final int MAX_TOKEN_LENGTH = 6000;

  /** A token with a valid signature, which may have expired. */
  record VerifiedToken(Caller caller, Instant expiry, ECKey key, @Nullable String epoch) {}

  TokenKeys {
    keys = List.copyOf(keys);
    revokedIds = List.copyOf(revokedIds);
  }

  static TokenKeys read(Path file) {
    try {
      List<ECKey> keys = new ArrayList<>();
      JWKSet keySet = JWKSet.parse(Files.readString(file));
      for (JWK key : keySet.getKeys()) {
        if (!(key instanceof ECKey ecKey)
            || !ecKey.getCurve().equals(Curve.P_256)
            || key.getKeyID() == null) {
          throw new ConfigException(file, "expected only P-256 keys, each with a key id");
        }
        keys.add(ecKey);
      }
      if (keys.isEmpty()) {
        throw new ConfigException(file, "the key set is empty");
      }
      return new TokenKeys(
          keys,
          keySet.getAdditionalMembers().get(REVOKED_MEMBER) instanceof List<?> ids
              ? ids.stream().map(String::valueOf).toList()
              : List.of());
    } catch (IOException e) {
      throw new ConfigException(file, "cannot read the token keys: " + e, e);
    } catch (ParseException e) {
      throw new ConfigException(file, "expected a JSON Web Key Set", e);
    }
  }

  /**
   * Returns empty if the token names a key that is not in this set, and throws UNAUTHENTICATED for
   * any other defect. No message or cause quotes the token.
   */
  Optional<VerifiedToken> verifyToken(String token) {
    return verifyToken(token, null);
  }

  /** Also accepts what {@code nodeTokens} does, unless that is null. */
  Optional<VerifiedToken> verifyToken(String token, @Nullable NodeSignedTokens nodeTokens) {
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw createRejection("the token is longer than " + MAX_TOKEN_LENGTH + " characters");
    }
    SignedJWT jwt = parseToken(token);
    if (nodeTokens != null && jwt.getHeader().getX509CertChain() != null) {
      return Optional.of(nodeTokens.verifyToken(jwt, token));
    }
    String keyId = jwt.getHeader().getKeyID();
    return keys.stream()
        .filter(key -> key.getKeyID().equals(keyId))
        .findFirst()
        .map(key -> verifyWithKey(jwt, key, token));
  }

  /** Returns what {@link #read} reads, with any private parts. */
  String formatKeys() {
    Map<String, Object> members =
        revokedIds.isEmpty() ? Map.of() : Map.of(REVOKED_MEMBER, revokedIds);
    return new JWKSet(List.<JWK>copyOf(keys), members).toString(/* publicKeysOnly= */ false) + "\n";
  }

  List<String> listKeyIds() {
    return keys.stream().map(ECKey::getKeyID).toList();
  }

  static PitonException createRejection(String reason) {
    return new PitonException(ErrorCode.UNAUTHENTICATED, reason);
  }

  static String serializeToken(SignedJWT jwt) {
    String token = jwt.serialize();
    Limits.checkLimit("token length (use fewer paths)", token.length(), MAX_TOKEN_LENGTH);
    return token;
  }

  static SignedJWT parseToken(String token) {
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      // The decoder skips foreign characters and unused bits, which would admit altered tokens.
      Base64URL signature = Base64URL.encode(jwt.getSignature().decode());
      if (token.equals(new String(jwt.getSigningInput(), UTF_8) + "." + signature)) {
        return jwt;
      }
    } catch (ParseException | RuntimeException e) {
      throw createRejection("the token is malformed");
    }
    throw createRejection("the token is malformed");
  }

  static VerifiedToken verifyWithKey(SignedJWT jwt, ECKey key, String token) {
    try {
      if (!ALGORITHM.equals(jwt.getHeader().getAlgorithm())
          || !jwt.verify(new ECDSAVerifier(key.toECPublicKey()))) {
        throw createRejection("the token's signature is invalid");
      }
      JWTClaimsSet claims = jwt.getJWTClaimsSet();
      if (claims.getSubject() == null || claims.getExpirationTime() == null) {
        throw createRejection("the token lacks a subject or an expiry");
      }
      return new VerifiedToken(
          new Caller(claims.getSubject(), readScope(claims), token, null, readInfo(claims, key)),
          claims.getExpirationTime().toInstant(),
          key,
          claims.getStringClaim(EPOCH_CLAIM));
    } catch (JOSEException | ParseException e) {
      throw createRejection("the token's claims are malformed");
    }
  }

  private static TokenInfo readInfo(JWTClaimsSet claims, ECKey key) throws ParseException {
    String rule = claims.getStringClaim(RULE_CLAIM);
    return new TokenInfo(
        claims.getJWTID(),
        requireNonNullElse(claims.getLongClaim(ISSUE_TIME_CLAIM), 0L),
        Boolean.TRUE.equals(claims.getBooleanClaim(HOST_CLAIM)),
        rule == null
            ? null
            : new TokenInfo.RuleVersion(
                rule, requireNonNullElse(claims.getLongClaim(RULE_VERSION_CLAIM), 0L)),
        rule == null ? key.getKeyID() : null);
  }

  private static Scope readScope(JWTClaimsSet claims) throws ParseException {
    if (Boolean.TRUE.equals(claims.getBooleanClaim(ADMIN_CLAIM))) {
      return Scope.ADMIN;
    }
    return new Scope(readPaths(claims, LAND_CLAIM), readPaths(claims, DRAFT_CLAIM), false);
  }

  private static List<RepositoryPath> readPaths(JWTClaimsSet claims, String name)
      throws ParseException {
    List<String> paths = claims.getStringListClaim(name);
    return paths == null ? List.of() : paths.stream().map(RepositoryPath::of).toList();
  }
}
