package dev.piton.server.access;

import dev.piton.api.Deadline;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.client.PitonClient;
import dev.piton.model.Codec;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's copies of the keys that its upstream has downloaded from issuers. They grant nothing,
 * and only tell forged tokens from those that are worth forwarding. Thread-safe.
 */
final class UpstreamIssuerKeys {
  /** Returns the key set that the node has of an issuer. */
  static final ServiceMethod<String, Optional<String>> FIND =
      new ServiceMethod<>(
          "tokens.find-issuer-keys",
          ServiceCall.Kind.LOOKUP,
          Codec.STRING,
          Codec.STRING.toOptionalCodec());

  private static final Logger LOG = LoggerFactory.getLogger(UpstreamIssuerKeys.class);
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(5);

  private final PitonClient upstream;
  private final Map<String, String> keySets = new ConcurrentHashMap<>();
  private final Map<String, Deadline> refreshTimes = new HashMap<>();

  UpstreamIssuerKeys(PitonClient upstream) {
    this.upstream = upstream;
  }

  Optional<String> findKeys(String issuer) {
    return Optional.ofNullable(keySets.get(issuer));
  }

  /** Never blocks. {@code issuer} is that of a rule, so their number is bounded. */
  synchronized void startRefreshIfDue(String issuer) {
    Deadline refreshTime = refreshTimes.get(issuer);
    if (refreshTime == null || refreshTime.isExpired()) {
      refreshTimes.put(issuer, Deadline.after(MIN_REFRESH_INTERVAL));
      Thread.startVirtualThread(() -> refreshKeys(issuer));
    }
  }

  private void refreshKeys(String issuer) {
    try {
      FIND.call(upstream, issuer).ifPresent(keySet -> keySets.put(issuer, keySet));
    } catch (PitonException e) {
      LOG.debug("cannot read the keys of issuer={} from the upstream: {}", issuer, e.getMessage());
    }
  }
}
