package dev.piton.api.visibility;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.TimedTip;
import dev.piton.api.Tip;
import dev.piton.api.VisibilityPolicy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The visibility times that one leader assigns under one policy. All times are on its clock. */
final class LeaderSchedule {
  private final long id;
  private final VisibilityPolicy policy;
  private final long maxCreditNanos;

  /** Oldest first. The first tip may be acknowledged, and stands for all before it. */
  private final Deque<TimedTip> tips = new ArrayDeque<>();

  /** {@code baseTip} is visible and may be acknowledged at once. */
  LeaderSchedule(long id, VisibilityPolicy policy, Tip baseTip, long nowNanos) {
    this.id = id;
    this.policy = policy;
    maxCreditNanos = policy.getMaxCreditNanos();
    tips.add(new TimedTip(baseTip, nowNanos - maxCreditNanos));
  }

  long getId() {
    return id;
  }

  void addBatch(Tip tip, long nowNanos) {
    TimedTip base = findLastVisible(nowNanos - maxCreditNanos);
    while (!tips.getFirst().equals(base)) {
      tips.removeFirst();
    }
    tips.addLast(new TimedTip(tip, nowNanos + policy.delayNanos()));
  }

  /**
   * Returns when a write's response may name {@code sequence}: from then on no credit, true or
   * false, puts a node's horizon before its visibility time. Empty if it has no time yet.
   */
  OptionalLong findAcknowledgementNanos(long sequence) {
    for (TimedTip timed : tips) {
      if (timed.tip().sequence() >= sequence) {
        return OptionalLong.of(timed.nanos() + maxCreditNanos);
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Returns when the read that began at {@code startNanos} may be served. The leader's clock may
   * have stopped while caches released what it had announced, so without a horizon from another
   * clock the read waits for all of that.
   */
  long computeResponseNanos(long startNanos, @Nullable Horizon horizon) {
    long horizonNanos = startNanos + policy.delayNanos();
    if (horizon != null && horizon.scheduleId() == id) {
      horizonNanos = Math.clamp(horizon.leaderNanos(), startNanos, horizonNanos);
    }
    return findLastVisible(horizonNanos).nanos();
  }

  Schedule createResponse(long startNanos, long nowNanos) {
    return new Schedule(
        id,
        policy,
        startNanos,
        nowNanos,
        findLastVisible(nowNanos).tip(),
        tips.stream().filter(timed -> timed.nanos() > nowNanos).toList());
  }

  private TimedTip findLastVisible(long nanos) {
    TimedTip last = tips.getFirst();
    for (TimedTip timed : tips) {
      if (timed.nanos() > nanos) {
        break;
      }
      last = timed;
    }
    return last;
  }
}
