package dev.piton.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Caller;
import dev.piton.config.ReloadingFile;
import dev.piton.security.TokenKeys.VerifiedToken;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;

/**
 * Verifies tokens offline against a key set file, which it reloads when the file changes. A token's
 * signature is checked once; its expiry is checked on every call. Thread-safe.
 */
public final class TokenVerifier {
  /** About 25,000 tokens of typical length. */
  private static final long MAX_CACHED_CHARACTERS = 8 << 20;

  private final ReloadingFile<CachingKeys> keys;
  private final InstantSource clock;

  public TokenVerifier(Path tokenKeysFile) {
    this(tokenKeysFile, InstantSource.system());
  }

  public TokenVerifier(Path tokenKeysFile, InstantSource clock) {
    this.keys = new ReloadingFile<>(tokenKeysFile, file -> new CachingKeys(TokenKeys.read(file)));
    this.clock = clock;
  }

  /** Throws UNAUTHENTICATED for a malformed, altered, expired or revoked token. */
  public Caller verify(String token) {
    VerifiedToken verified =
        keys.getValue()
            .verifyToken(token)
            // A token of a key that was just added must not wait for the periodic check.
            .or(() -> keys.reloadIfChanged().verifyToken(token))
            .orElseThrow(() ->
                TokenKeys.createRefusal(
                    "the token's signing key is revoked or belongs to another cluster"));
    if (!clock.instant().isBefore(verified.expiry())) {
      throw TokenKeys.createRefusal("the token expired at " + verified.expiry());
    }
    return verified.caller();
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
