package dev.piton.store.replication;

import dev.piton.api.Tip;
import dev.piton.api.visibility.PolicyRecord;
import dev.piton.api.visibility.PolicyTerminator;
import dev.piton.io.RawClock;

/**
 * The applied tips that this store may show. While the replicated policy is off, that is every one.
 * Otherwise {@link VisibleMain} confirms them with the leader. Thread-safe.
 */
public final class Visibility {
  private final AppliedTips appliedTips;
  private final AppliedTips visibleTips = new AppliedTips(Tip.GENESIS);
  private final PolicyTerminator terminator;

  Visibility(PolicyRecord policy, Tip tip) {
    appliedTips = new AppliedTips(tip);
    terminator = new PolicyTerminator(RawClock::readNanos, policy);
    if (!isScheduled()) {
      publishVisibleTip(tip);
    }
  }

  AppliedTips getAppliedTips() {
    return appliedTips;
  }

  AppliedTips getVisibleTips() {
    return visibleTips;
  }

  PolicyTerminator getTerminator() {
    return terminator;
  }

  boolean isScheduled() {
    return terminator.getAppliedPolicy().policy().isEnabled();
  }

  /** Calls of this and {@link #applyPolicy} must not overlap. */
  void applyTip(Tip tip) {
    if (!isScheduled()) {
      publishVisibleTip(tip);
    }
    appliedTips.publishTip(tip);
  }

  /** A reader that finds the policy off must find every applied tip visible. */
  void applyPolicy(PolicyRecord policy, Tip tip) {
    if (!policy.policy().isEnabled()) {
      publishVisibleTip(tip);
    }
    terminator.onPolicyApplied(policy);
  }

  synchronized void publishVisibleTip(Tip tip) {
    if (tip.sequence() > visibleTips.getTip().sequence()) {
      visibleTips.publishTip(tip);
    }
  }
}
