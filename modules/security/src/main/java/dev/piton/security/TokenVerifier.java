package dev.piton.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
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
import java.util.function.Supplier;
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
  private final Set<String> revokedIds = new ConcurrentSkipListSet<>();
  private final Supplier<Optional<Instant>> clock;

  public TokenVerifier(Path tokenKeysFile) {
    this(tokenKeysFile, () -> Optional.of(Instant.now()), List.of());
  }

  /**
   * {@code clock} returns nothing while the time is in doubt. The local clock then applies, but is
   * no proof of an expiry.
   *
   * @param earlierRevokedIds an earlier result of {@link #readRevokedKeyIds}
   */
  public TokenVerifier(
      Path tokenKeysFile, Supplier<Optional<Instant>> clock, List<String> earlierRevokedIds) {
    revokedIds.addAll(earlierRevokedIds);
    this.keys = new ReloadingFile<>(tokenKeysFile, this::readKeys);
    this.initialKeys = keys.getValue().keys;
    this.clock = clock;
  }

  /** A revocation is final, since the file may be replaced by one from an older deployment. */
  private CachingKeys readKeys(Path file) {
    TokenKeys listed = TokenKeys.read(file);
    revokedIds.addAll(listed.revokedIds());
    return new CachingKeys(
        new TokenKeys(
            listed.keys().stream().filter(key -> !revokedIds.contains(key.getKeyID())).toList(),
            List.copyOf(revokedIds)));
  }

  /**
   * Throws UNAUTHENTICATED for a malformed, altered, expired or revoked token, and UNAVAILABLE if
   * its expiry is in doubt.
   */
  public Caller verify(String token) {
    return verify(token, null);
  }

  /**
   * Also rejects a token of another epoch than {@code epoch}, if its key was added to the file
   * since the start. A restored cluster's keys can reach a running node before its configuration
   * does.
   */
  public Caller verify(String token, @Nullable String epoch) {
    VerifiedToken verified =
        keys.getValue()
            .verifyToken(token)
            // A token of a key that was just added must not wait for the periodic check.
            .or(() -> keys.reloadIfChanged().verifyToken(token))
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
    Optional<Instant> time = clock.get();
    if (!time.orElseGet(Instant::now).isBefore(verified.expiry())) {
      throw time.isPresent()
          ? TokenKeys.createRejection("the token expired at " + verified.expiry())
          : PitonException.unavailable(
              "the token has expiry=%s, which has passed by this node's clock, but no majority of the stores confirms that clock"
                  .formatted(verified.expiry()));
    }
    return verified.caller();
  }

  /** Returns the ids of the keys that it accepts now. */
  public List<String> readKeyIds() {
    return keys.reloadIfChanged().keys.listKeyIds();
  }

  /** Returns, in order, the ids of the keys that any version of the file has revoked. */
  public List<String> readRevokedKeyIds() {
    return keys.getValue().keys.revokedIds();
  }

  /** The cache is replaced with the key set, so removing a key revokes its cached tokens too. */
  private static final class CachingKeys {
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
      return Optional.ofNullable(cache.get(token, _ -> keys.verifyToken(token).orElse(null)));
    }
  }
}
