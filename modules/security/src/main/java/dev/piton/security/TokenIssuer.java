package dev.piton.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.piton.api.Caller;
import dev.piton.api.Scope;
import dev.piton.config.ConfigException;
import dev.piton.io.AtomicFiles;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Signs tokens with the newest of a cluster's keys. Older keys still verify. Immutable. */
public final class TokenIssuer {
  private static final int TOKEN_ID_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final TokenKeys keys;
  private final @Nullable String epoch;

  private TokenIssuer(TokenKeys keys, @Nullable String epoch) {
    this.keys = keys;
    this.epoch = epoch;
  }

  /** Returns an issuer with one new key. */
  public static TokenIssuer create() {
    return new TokenIssuer(new TokenKeys(List.of(generateKey()), List.of()), null);
  }

  public static TokenIssuer read(Path signingKeysFile) {
    TokenKeys keys = TokenKeys.read(signingKeysFile);
    if (!keys.keys().getLast().isPrivate()) {
      throw new ConfigException(signingKeysFile, "the newest key has no private part");
    }
    return new TokenIssuer(keys, null);
  }

  /** Returns an issuer whose tokens name {@code newEpoch}. */
  public TokenIssuer withEpoch(String newEpoch) {
    return new TokenIssuer(keys, newEpoch);
  }

  public void write(Path signingKeysFile) throws IOException {
    AtomicFiles.writeText(signingKeysFile, keys.formatKeys(), AtomicFiles.PRIVATE);
  }

  /** Returns an issuer that signs with a new key and keeps only the public part of the others. */
  public TokenIssuer addKey() {
    List<ECKey> newKeys = new ArrayList<>(getPublicKeys());
    newKeys.add(generateKey());
    return new TokenIssuer(new TokenKeys(newKeys, keys.revokedIds()), epoch);
  }

  /** Returns an issuer for which only the tokens of the newest key are valid. */
  public TokenIssuer removeOldKeys() {
    return removeOldestKeys(keys.keys().size() - 1);
  }

  /** Returns an issuer without the oldest {@code keyCount} keys. */
  public TokenIssuer removeOldestKeys(int keyCount) {
    List<String> revokedIds = new ArrayList<>(keys.revokedIds());
    revokedIds.addAll(getKeyIds().subList(0, keyCount));
    return new TokenIssuer(
        new TokenKeys(keys.keys().subList(keyCount, keys.keys().size()), revokedIds), epoch);
  }

  /** Returns the key ids, oldest first. The last one signs. */
  public List<String> getKeyIds() {
    return keys.listKeyIds();
  }

  public List<String> getRevokedKeyIds() {
    return keys.revokedIds();
  }

  /** Returns the content of the file that a {@link TokenVerifier} reads. */
  public String formatPublicKeys() {
    return new TokenKeys(getPublicKeys(), keys.revokedIds()).formatKeys();
  }

  /** The expiry is truncated to whole seconds. */
  public String issueToken(String subject, Scope scope, Instant expiry) {
    return signToken(createClaims(subject, scope, expiry));
  }

  /** Returns a token that can read, and with which hosts can join. */
  public String issueHostToken(String subject, Instant expiry) {
    return signToken(createClaims(subject, Scope.READ, expiry).claim(TokenKeys.HOST_CLAIM, true));
  }

  static JWTClaimsSet.Builder createClaims(String subject, Scope scope, Instant expiry) {
    Caller.checkSubject(subject);
    byte[] id = new byte[TOKEN_ID_BYTES];
    RANDOM.nextBytes(id);
    Instant now = Instant.now();
    JWTClaimsSet.Builder claims =
        new JWTClaimsSet.Builder()
            .subject(subject)
            .expirationTime(Date.from(expiry))
            .jwtID(HexFormat.of().formatHex(id))
            .issueTime(Date.from(now))
            .claim(TokenKeys.ISSUE_TIME_CLAIM, now.toEpochMilli());
    if (scope.isAdmin()) {
      claims.claim(TokenKeys.ADMIN_CLAIM, true);
    } else {
      addPaths(claims, TokenKeys.LAND_CLAIM, scope.landPaths());
      addPaths(claims, TokenKeys.DRAFT_CLAIM, scope.draftPaths());
    }
    return claims;
  }

  private String signToken(JWTClaimsSet.Builder claims) {
    ECKey key = keys.keys().getLast();
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader.Builder(TokenKeys.ALGORITHM).keyID(key.getKeyID()).build(),
            claims.claim(TokenKeys.EPOCH_CLAIM, epoch).build());
    try {
      jwt.sign(new ECDSASigner(key));
    } catch (JOSEException e) {
      throw new IllegalStateException("cannot sign with keyId=" + key.getKeyID(), e);
    }
    return TokenKeys.serializeToken(jwt);
  }

  /** Returns whether a node with these keys will accept {@code token} at {@code time}. */
  public boolean isValidAt(String token, Instant time) {
    try {
      return keys.verifyToken(token).filter(valid -> time.isBefore(valid.expiry())).isPresent();
    } catch (PitonException e) {
      return false;
    }
  }

  private static void addPaths(
      JWTClaimsSet.Builder claims, String name, List<RepositoryPath> paths) {
    if (!paths.isEmpty()) {
      claims.claim(name, paths.stream().map(RepositoryPath::toString).toList());
    }
  }

  private List<ECKey> getPublicKeys() {
    return keys.keys().stream().map(ECKey::toPublicJWK).toList();
  }

  private static ECKey generateKey() {
    try {
      return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
    } catch (JOSEException e) {
      throw new IllegalStateException("the runtime cannot generate a P-256 key", e);
    }
  }
}
