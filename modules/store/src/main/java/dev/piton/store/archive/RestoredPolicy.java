package dev.piton.store.archive;

import dev.piton.api.Policy;
import java.io.IOException;

/**
 * Chooses the policy of a restore. The bucket does not show which of several histories is in
 * production, so the result denies whatever any current one denies, and grants nothing from them.
 */
final class RestoredPolicy {
  private RestoredPolicy() {}

  /**
   * @param replayed the policy at the restored sequence
   * @param isFromEarlierFork whether that may be a policy which {@code history} has lost
   */
  static Policy readPolicy(ArchivedHistory history, Policy replayed, boolean isFromEarlierFork)
      throws IOException {
    Policy policy =
        isFromEarlierFork || history.readLastPolicyVersion() > replayed.version()
            ? history.readLastPolicy()
            : replayed;
    for (ArchivedHistory other : HistoryChoice.listOtherHistories(history)) {
      policy =
          policy.withDenialsOf(
              other.readLastPolicy(),
              other.getId().replacesHistory(history.getId()) || other.isLaterForkOf(history));
    }
    // The restored tip may precede the removal of a redacted file.
    return policy.equals(replayed) || policy.redactions().isEmpty()
        ? policy
        : policy.withCleanSequence(Long.MAX_VALUE);
  }
}
