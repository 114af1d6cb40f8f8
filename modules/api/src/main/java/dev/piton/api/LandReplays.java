package dev.piton.api;

import dev.piton.model.PitonException;
import java.time.Instant;

/**
 * Tells a replay of an earlier command from one of the same call. A store marks both, since the
 * client and each cache may send a land twice, and the second response can arrive first.
 */
public final class LandReplays {
  private LandReplays() {}

  /**
   * As {@link Repository#land}, but a land that happened during this call is no replay.
   *
   * @param isKeyUnused whether the key is known to have had no land before this call. Otherwise the
   *     changeset's time decides, since a lookup would add a round trip to every land of a draft
   */
  public static LandResult sendLand(
      Repository repository, Caller caller, LandRequest request, boolean isKeyUnused) {
    Instant start = Instant.now();
    LandResult result = repository.land(caller, request);
    return result instanceof LandResult.Landed landed
            && landed.isReplayed()
            && (isKeyUnused || hasLandedSince(repository, landed, start))
        ? new LandResult.Landed(landed.changeset(), landed.sequence())
        : result;
  }

  /** A time in the future shows only that the clocks differ, so the store's mark then stands. */
  private static boolean hasLandedSince(
      Repository repository, LandResult.Landed landed, Instant start) {
    try {
      Instant time = repository.readChangeset(landed.changeset()).description().time().toInstant();
      return time.isAfter(start) && !time.isAfter(Instant.now());
    } catch (PitonException _) {
      return false;
    }
  }
}
