package dev.piton.store.policy;

import dev.piton.api.RequestContext;
import dev.piton.consensus.LogStatus;
import dev.piton.model.PitonException;
import dev.piton.store.replication.LogClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Chooses the time through which a subject's tokens are revoked. No single clock decides it. */
final class RevocationTime {
  /** The sender reads its clock before the request, which may be retried until its timeout. */
  private static final Duration MAX_SENDER_LAG =
      RequestContext.TIMEOUT.plus(LogStatus.MAX_CLOCK_SKEW);

  private RevocationTime() {}

  /** Throws UNAVAILABLE if neither a majority of the stores nor the sender confirms a clock. */
  static Instant chooseTime(LogClient logClient, @Nullable Instant senderTime) {
    // It waits for the peers' clocks, which a new leader may lack.
    Instant latestTime = logClient.readUploadTime();
    Instant majorityTime = logClient.findMajorityTime().orElse(null);
    if (majorityTime != null) {
      return confirmTime(majorityTime, senderTime).orElse(majorityTime);
    }
    return confirmTime(latestTime, senderTime)
        .or(() -> confirmTime(Instant.now(), senderTime))
        .orElseThrow(() ->
            PitonException.unavailable(
                "the stores' clocks disagree, so the time of the revocation is unknown; correct them, start the stores that are down, or revoke by --token-id"));
  }

  /**
   * Returns the later of two times that agree. The sender's machine often issued the tokens, and a
   * store's clock may be behind it by the tolerated skew.
   */
  private static Optional<Instant> confirmTime(Instant storeTime, @Nullable Instant senderTime) {
    return Optional.ofNullable(senderTime)
        .filter(time ->
            time.isAfter(storeTime.minus(MAX_SENDER_LAG))
                && time.isBefore(storeTime.plus(LogStatus.MAX_CLOCK_SKEW)))
        .map(time -> time.isAfter(storeTime) ? time : storeTime);
  }
}
