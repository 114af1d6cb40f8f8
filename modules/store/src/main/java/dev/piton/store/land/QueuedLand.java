package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.api.LandResult;
import dev.piton.api.Policy;
import dev.piton.model.Digest;
import dev.piton.store.replication.PolicyFence;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * A land on its way through the sequencer. {@code outcome} always completes, and never fails.
 *
 * @param checkedTerm if present, the land's checks hold only in that term
 * @param checkedPolicy the land is proposed only under this policy
 */
record QueuedLand(
    Digest key,
    Digest fingerprint,
    long collectionCount,
    OptionalLong checkedTerm,
    Policy checkedPolicy,
    Caller caller,
    PreparedLand land,
    CompletableFuture<Outcome> outcome) {
  sealed interface Outcome {}

  record Landed(LandResult.Landed result) implements Outcome {}

  /** Not proposed, and the changesets that were ahead of it are no longer in flight. */
  record Recheck() implements Outcome {}

  /** Not appended to the log. */
  record Rejected(RuntimeException error) implements Outcome {}

  record Unknown() implements Outcome {}

  boolean isPermitted(PolicyFence fence, Policy policy) {
    return policy.version() == checkedPolicy.version()
        && policy.equals(checkedPolicy)
        && fence.permitsWriter(caller, policy);
  }
}
