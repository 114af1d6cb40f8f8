package dev.piton.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.piton.api.Scope;
import dev.piton.config.ConfigException;
import dev.piton.io.AtomicFiles;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Signs tokens with the newest of a cluster's keys. Older keys still verify. Immutable. */
public final class TokenIssuer {
  private static final int MAX_SUBJECT_LENGTH = 256;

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
    AtomicFiles.writeText(signingKeysFile, formatKeys(keys.keys()), AtomicFiles.PRIVATE);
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
    return formatKeys(getPublicKeys());
  }

  /** The expiry is truncated to whole seconds. */
  public String issueToken(String subject, Scope scope, Instant expiry) {
    Limits.checkLimit("subject length", subject.length(), MAX_SUBJECT_LENGTH);
    if (subject.isBlank() || subject.chars().anyMatch(Character::isISOControl)) {
      throw PitonException.invalidRequest(
          "subject=" + PitonException.quoteValue(subject) + " is blank or has a control character");
    }
    JWTClaimsSet.Builder claims =
        new JWTClaimsSet.Builder()
            .subject(subject)
            .expirationTime(Date.from(expiry))
            .claim(TokenKeys.EPOCH_CLAIM, epoch);
    if (scope.isAdmin()) {
      claims.claim(TokenKeys.ADMIN_CLAIM, true);
    } else {
      addPaths(claims, TokenKeys.LAND_CLAIM, scope.landPaths());
      addPaths(claims, TokenKeys.DRAFT_CLAIM, scope.draftPaths());
    }
    ECKey key = keys.keys().getLast();
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader.Builder(TokenKeys.ALGORITHM).keyID(key.getKeyID()).build(),
            claims.build());
    try {
      jwt.sign(new ECDSASigner(key));
    } catch (JOSEException e) {
      throw new IllegalStateException("cannot sign with keyId=" + key.getKeyID(), e);
    }
    String token = jwt.serialize();
    Limits.checkLimit("token length (use fewer paths)", token.length(), TokenKeys.MAX_TOKEN_LENGTH);
    return token;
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

  private String formatKeys(List<ECKey> writtenKeys) {
    Map<String, Object> members =
        keys.revokedIds().isEmpty()
            ? Map.of()
            : Map.of(TokenKeys.REVOKED_MEMBER, keys.revokedIds());
    return new JWKSet(List.<JWK>copyOf(writtenKeys), members).toString(/* publicKeysOnly= */ false)
        + "\n";
  }

  private static ECKey generateKey() {
    try {
      return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
    } catch (JOSEException e) {
      throw new IllegalStateException("the runtime cannot generate a P-256 key", e);
    }
  }
}
