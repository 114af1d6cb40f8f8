package dev.piton.model;

import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cause within an {@link ErrorCode} on which a caller acts, so that it need not read the text.
 */
public enum ErrorReason {
  /** A draining node has rejected a request that it had not begun. */
  SHUTTING_DOWN,
  /** A cache cannot enforce the policy until its upstream has confirmed it. */
  NO_POLICY,
  /** Another operation or an election has followed the version that the request expected. */
  STALE_VERSION,
  /** A rebase leaves no draft, because its {@code onto} has every edit of the stack. */
  EMPTY_REBASE,
  /** The number of voters cannot become odd while one is down or behind. */
  VOTER_NOT_CURRENT;

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns null for a reason that only a later release knows. */
  public static @Nullable ErrorReason tryParse(@Nullable String wireName) {
    return Stream.of(values())
        .filter(reason -> reason.getWireName().equals(wireName))
        .findFirst()
        .orElse(null);
  }
}
