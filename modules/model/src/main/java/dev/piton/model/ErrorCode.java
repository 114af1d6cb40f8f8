package dev.piton.model;

import java.util.Locale;

/** The kinds of failure that a client can observe. The transport maps each to a status. */
public enum ErrorCode {
  INVALID_REQUEST,
  UNAUTHENTICATED,
  FORBIDDEN,
  /** Absence is certain. */
  NOT_FOUND,
  CONFLICT,
  /** An admin has redacted a blob that the request needs. */
  REDACTED,
  TOO_LARGE,
  /** Shed before any effect; safe to retry. */
  OVERLOADED,
  /** No authoritative response could be obtained in time. */
  UNAVAILABLE;

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the same request may succeed later or on another node. */
  public boolean isTransient() {
    return this == OVERLOADED || this == UNAVAILABLE;
  }
}
