package dev.piton.security;

import java.time.Instant;

/** The range in which the current time lies, as far as a node knows. */
public record TimeBounds(Instant earliest, Instant latest) {
  public static TimeBounds of(Instant time) {
    return new TimeBounds(time, time);
  }
}
