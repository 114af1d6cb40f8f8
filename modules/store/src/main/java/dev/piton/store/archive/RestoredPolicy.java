package dev.piton.store.archive;

import dev.piton.api.Policy;
import java.io.IOException;

/**
 * Chooses the policy of a restore. The bucket does not show which of several histories is in
 * production, so the result denies whatever any current one denies, and grants nothing from them.
 */
final class RestoredPolicy {
  private RestoredPolicy() {}

  /** {@code replayed} is the policy of {@code history} at the restored sequence. */
  static Policy readPolicy(ArchivedHistory history, Policy replayed) throws IOException {
    Policy last = history.readLastPolicy();
    Policy policy = last.version() > replayed.version() ? last : replayed;
    for (ArchivedHistory other : HistoryChoice.listCurrentHistories(history.bucket())) {
      if (!other.name().equals(history.name())) {
        policy =
            policy.withDenialsOf(
                other.readLastPolicy(), other.getId().replacesHistory(history.getId()));
      }
    }
    // The restored tip may precede the removal of a redacted file.
    return policy.equals(replayed) || policy.redactions().isEmpty()
        ? policy
        : new Policy(
            policy.version(),
            policy.revocations(),
            policy.rules(),
            policy.redactions().withCleanSequence(Long.MAX_VALUE));
  }
}
