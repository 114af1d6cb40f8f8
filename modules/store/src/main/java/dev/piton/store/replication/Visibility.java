package dev.piton.store.replication;

import dev.piton.api.Tip;
import dev.piton.api.visibility.PolicyRecord;
import dev.piton.api.visibility.VisibilityScheduler;
import dev.piton.io.RawClock;
import java.security.SecureRandom;

/**
 * The applied tips that this store may show. While the replicated policy is off, that is every one.
 * Otherwise {@link VisibleMain} confirms them with the leader. Thread-safe.
 */
public final class Visibility {
  private final AppliedTips appliedTips;
  private final AppliedTips visibleTips = new AppliedTips(Tip.GENESIS);
  private final VisibilityScheduler scheduler;

  Visibility(PolicyRecord policy, Tip tip) {
    appliedTips = new AppliedTips(tip);
    scheduler =
        new VisibilityScheduler(
            RawClock::readNanos, () -> new SecureRandom().nextLong(), policy, tip);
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

  VisibilityScheduler getScheduler() {
    return scheduler;
  }

  boolean isScheduled() {
    return scheduler.getAppliedPolicy().policy().isEnabled();
  }

  /** Calls of this and {@link #applyPolicy} must not overlap. */
  void applyTip(Tip tip) {
    scheduler.onBatchApplied(tip);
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
    scheduler.onPolicyApplied(policy);
  }

  synchronized void publishVisibleTip(Tip tip) {
    if (tip.sequence() > visibleTips.getTip().sequence()) {
      visibleTips.publishTip(tip);
    }
  }
}
