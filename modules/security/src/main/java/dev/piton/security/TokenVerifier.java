package dev.piton.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.jwk.ECKey;
import dev.piton.api.Caller;
import dev.piton.config.ReloadingFile;
import dev.piton.model.PitonException;
import dev.piton.security.TokenKeys.VerifiedToken;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies tokens offline against a key set file, which it reloads when the file changes. A token's
 * signature is checked once; its expiry is checked on every call. Thread-safe.
 */
public final class TokenVerifier {
  /** About 25,000 tokens of typical length. */
  private static final long MAX_CACHED_CHARACTERS = 8 << 20;

  private final ReloadingFile<CachingKeys> keys;
  private final TokenKeys initialKeys;
  private final @Nullable NodeSignedTokens nodeTokens;
  private final Set<String> revokedIds = new ConcurrentSkipListSet<>();
  private volatile List<String> listedIds = List.of();

  public TokenVerifier(Path tokenKeysFile) {
    this(tokenKeysFile, List.of());
  }

  /**
   * @param earlierRevokedIds an earlier result of {@link #readRevokedKeyIds}
   */
  public TokenVerifier(Path tokenKeysFile, List<String> earlierRevokedIds) {
    this(tokenKeysFile, earlierRevokedIds, null);
  }

  /**
   * Also accepts the exchanged tokens that the nodes of {@code caCertificate} sign, unless it is
   * null.
   */
  public TokenVerifier(
      Path tokenKeysFile, List<String> earlierRevokedIds, @Nullable Path caCertificate) {
    nodeTokens = caCertificate == null ? null : new NodeSignedTokens(caCertificate);
    revokedIds.addAll(earlierRevokedIds);
    this.keys = new ReloadingFile<>(tokenKeysFile, this::readKeys);
    this.initialKeys = keys.getValue().keys;
  }

  /** A revocation is final, since the file may be replaced by one from an older deployment. */
  private CachingKeys readKeys(Path file) {
    TokenKeys listed = TokenKeys.read(file);
    revokedIds.addAll(listed.revokedIds());
    listedIds = listed.listKeyIds();
    return new CachingKeys(listed);
  }

  /** Throws UNAUTHENTICATED for a malformed, altered, expired or revoked token. */
  public Caller verify(String token) {
    return verify(token, null, TimeBounds.of(Instant.now()));
  }

  /**
   * Also rejects a token of another epoch than {@code epoch}, if its key was added to the file
   * since the start. A restored cluster's keys can reach a running node before its configuration
   * does. Throws UNAVAILABLE if the token expires within {@code time}.
   */
  public Caller verify(String token, @Nullable String epoch, TimeBounds time) {
    VerifiedToken verified =
        keys.getValue()
            .verifyToken(token)
            // A token of a key that was just added must not wait for the periodic check.
            .or(() -> keys.reloadIfChanged().verifyToken(token))
            .filter(signed -> !isRevoked(signed.key().getKeyID()))
            .orElseThrow(() ->
                TokenKeys.createRejection(
                    "the token's signing key is revoked or belongs to another cluster"));
    if (epoch != null
        && verified.epoch() != null
        && !verified.epoch().equals(epoch)
        && !initialKeys.keys().contains(verified.key())) {
      throw PitonException.unavailable(
          "the token has epoch=%s, but this node still runs with epoch=%s"
              .formatted(verified.epoch(), epoch));
    }
    if (!time.earliest().isBefore(verified.expiry())) {
      throw TokenKeys.createRejection("the token expired at " + verified.expiry());
    }
    if (!time.latest().isBefore(verified.expiry())) {
      throw PitonException.unavailable(
          "the token has expiry=%s, which has passed by this node's clock, but no majority of the stores confirms that clock"
              .formatted(verified.expiry()));
    }
    return verified.caller();
  }

  /**
   * Returns the subject and claims of a token whose signature {@link #verify} has just accepted,
   * even if it has expired. The result is for reports, and authorizes nothing.
   */
  public Optional<Caller> findSignedCaller(String token) {
    return Optional.ofNullable(keys.getValue().cache.getIfPresent(token))
        .map(VerifiedToken::caller);
  }

  /** Returns the ids of the keys that it accepts now. */
  public List<String> readKeyIds() {
    keys.reloadIfChanged();
    return getKeyIds();
  }

  /** Returns the ids in the file as it was last read, revoked ones included. */
  public List<String> getListedKeyIds() {
    return listedIds;
  }

  /** As {@link #readKeyIds}, without a check of the file. */
  public List<String> getKeyIds() {
    return listedIds.stream().filter(id -> !isRevoked(id)).toList();
  }

  /** Returns, in order, the ids that any version of the file, or another node, has revoked. */
  public List<String> readRevokedKeyIds() {
    keys.getValue();
    return List.copyOf(revokedIds);
  }

  /** Returns the key set file of a node that accepts the same tokens. */
  public String formatPublicKeys() {
    return new TokenKeys(
            keys.getValue().keys.keys().stream().map(ECKey::toPublicJWK).toList(),
            List.copyOf(revokedIds))
        .formatKeys();
  }

  public int getRevokedKeyCount() {
    return revokedIds.size();
  }

  /**
   * Returns the revoked ones among another node's {@code keyIds}, which are oldest first. Release
   * 0.4.0 lists no revoked ids, but a key that this node lacks is revoked if it knows a newer one.
   */
  public List<String> selectRevokedIds(List<String> keyIds) {
    int firstKnownIndex =
        IntStream.range(0, keyIds.size())
            .filter(index -> listedIds.contains(keyIds.get(index)) || isRevoked(keyIds.get(index)))
            .findFirst()
            .orElse(0);
    return IntStream.range(0, keyIds.size())
        .filter(index -> index < firstKnownIndex || isRevoked(keyIds.get(index)))
        .mapToObj(keyIds::get)
        .toList();
  }

  private boolean isRevoked(String keyId) {
    return revokedIds.contains(keyId);
  }

  /** Revokes those of {@code keyIds} that the file lists, and returns whether any was valid. */
  public boolean revokeKeys(List<String> keyIds) {
    return revokedIds.addAll(listedIds.stream().filter(keyIds::contains).toList());
  }

  /** The cache is replaced with the key set, so removing a key revokes its cached tokens too. */
  private final class CachingKeys {
    private final TokenKeys keys;
    private final Cache<String, VerifiedToken> cache =
        Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_CHARACTERS)
            .weigher((String token, VerifiedToken _) -> token.length())
            .build();

    CachingKeys(TokenKeys keys) {
      this.keys = keys;
    }

    Optional<VerifiedToken> verifyToken(String token) {
      // One verification serves a stampede of jobs that share a new token.
      return Optional.ofNullable(
          cache.get(token, _ -> keys.verifyToken(token, nodeTokens).orElse(null)));
    }
  }
}
