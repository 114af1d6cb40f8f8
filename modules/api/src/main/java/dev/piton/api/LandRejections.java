package dev.piton.api;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;

/**
 * The unknown-outcome rule of a land. A rejection applies only to its own attempt, so it means that
 * nothing landed only if no other attempt with the same idempotency key is unsettled.
 */
public final class LandRejections {
  private LandRejections() {}

  /**
   * Returns whether nothing has landed or can land. An attempt is unsettled if a node may have
   * received it and has not rejected it. An invalid request is invalid in every attempt.
   */
  public static boolean isFinal(PitonException rejection, boolean hasUnsettledAttempt) {
    return !hasUnsettledAttempt || rejection.getCode() == ErrorCode.INVALID_REQUEST;
  }

  /** Throws {@code rejection} if it is final, and otherwise returns the unknown outcome. */
  public static LandResult.Unknown resolveRejection(
      PitonException rejection, boolean hasUnsettledAttempt) {
    if (isFinal(rejection, hasUnsettledAttempt)) {
      throw rejection;
    }
    return new LandResult.Unknown(String.valueOf(rejection.getMessage()));
  }
}
