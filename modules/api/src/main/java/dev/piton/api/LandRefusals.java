package dev.piton.api;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;

/**
 * The unknown-outcome rule of a land. A refusal applies only to its own attempt, so it means that
 * nothing landed only if no other attempt with the same idempotency key is unsettled.
 */
public final class LandRefusals {
  private LandRefusals() {}

  /**
   * Returns whether nothing has landed or can land. An attempt is unsettled if a node may have
   * received it and has not refused it. An invalid request is invalid in every attempt.
   */
  public static boolean isFinal(PitonException refusal, boolean hasUnsettledAttempt) {
    return !hasUnsettledAttempt || refusal.getCode() == ErrorCode.INVALID_REQUEST;
  }

  /** Throws {@code refusal} if it is final, and otherwise returns the unknown outcome. */
  public static LandResult.Unknown resolveRefusal(
      PitonException refusal, boolean hasUnsettledAttempt) {
    if (isFinal(refusal, hasUnsettledAttempt)) {
      throw refusal;
    }
    return new LandResult.Unknown(String.valueOf(refusal.getMessage()));
  }
}
