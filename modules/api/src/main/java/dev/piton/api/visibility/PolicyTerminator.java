package dev.piton.api.visibility;

import dev.piton.api.VisibilityPolicy;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the replicated policy, and as the leader turns it off once no cache can serve reads from
 * an earlier leader's schedule. Thread-safe, with no I/O and no waits.
 */
public final class PolicyTerminator {
  private final LongSupplier clock;
  private volatile PolicyRecord applied;
  private boolean isLeader;
  private long expiryNanos;

  public PolicyTerminator(LongSupplier clock, PolicyRecord applied) {
    this.clock = clock;
    this.applied = applied;
  }

  public PolicyRecord getAppliedPolicy() {
    return applied;
  }

  /** Every entry of earlier leaders must have been applied. */
  public synchronized void onLeaderStart() {
    isLeader = true;
    restartExpiry();
  }

  public synchronized void onLeaderStop() {
    isLeader = false;
  }

  public synchronized void onPolicyApplied(PolicyRecord policyRecord) {
    applied = policyRecord;
    restartExpiry();
  }

  /** A cache serves only reads that begin within the delay and its credit of a read's start. */
  private void restartExpiry() {
    VisibilityPolicy policy = applied.policy();
    if (policy.isEnabled()) {
      expiryNanos =
          clock.getAsLong() + ClockDrift.addDrift(policy.delayNanos() + policy.getMaxCreditNanos());
    }
  }

  /**
   * Returns the entry to propose now, if any. It may be appended only in a term that the caller
   * read before this call, since a later term's schedules may not have expired.
   */
  public synchronized @Nullable PolicyRecord findProposal() {
    return isLeader && applied.policy().isEnabled() && clock.getAsLong() >= expiryNanos
        ? new PolicyRecord(applied.version() + 1, VisibilityPolicy.OFF)
        : null;
  }
}
