package dev.piton.api;

import dev.piton.model.ErrorCode;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;

/**
 * The unknown-outcome rule of a land. A rejection applies only to its own attempt, so it means that
 * nothing landed only if no other attempt with the same idempotency key is unsettled.
 */
public final class LandRejections {
  private LandRejections() {}

  /**
   * Returns whether nothing has landed or can land. An attempt is unsettled if a node may have
   * received it and has not rejected it. Even a 400 may be about bytes that only this attempt had.
   */
  public static boolean isFinal(PitonException rejection, boolean hasUnsettledAttempt) {
    return !hasUnsettledAttempt || rejection instanceof SettledLandException;
  }

  /**
   * Marks a rejection that the leader found in current state, after its lookup of the key. Another
   * attempt may have another token, or find a blob that was uploaded since, so a 403 or a 404 gets
   * no mark.
   */
  public static PitonException markIfSettled(PitonException rejection) {
    return rejection.getCode() == ErrorCode.INVALID_REQUEST
            || (rejection.getCode() == ErrorCode.TOO_LARGE
                && !(rejection instanceof MemoryLimitException))
        ? new SettledLandException(rejection.getCode(), String.valueOf(rejection.getMessage()))
        : rejection;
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
