package dev.piton.api.visibility;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.Tip;
import dev.piton.api.VisibilityPolicy;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The store of release 0.2.0, against which the caches' side is tested: it follows the replicated
 * policy, and as the leader assigns visibility times and changes the policy. Thread-safe, with no
 * I/O and no waits.
 *
 * <p>At most one schedule has an effect at a time. Before a leader starts one, or proposes another
 * policy, it waits until no cache can serve reads from an earlier one. Meanwhile no response may
 * name a new batch. While the applied policy is off and stays off, the clock is not read.
 */
final class VisibilityScheduler {
  /** A read of main at the leader. It must begin before its read index is requested. */
  public record Read(long scheduleId, long startNanos) {}

  /** The encoding of an id holds 62 bits and a sign. */
  private static final long ID_MASK = (1L << 62) - 1;

  private final LongSupplier clock;
  private final LongSupplier idGenerator;
  private VisibilityPolicy configuredPolicy = VisibilityPolicy.OFF;
  private volatile PolicyRecord applied;
  private Tip appliedTip;
  private boolean isLeader;

  /** The time at which every earlier schedule has expired, if the applied policy is on. */
  private long expiryNanos;

  /**
   * Whether a proposal of this store can still change the applied policy. A failed handover starts
   * a leadership in the same term, so only an applied policy resets this.
   */
  private boolean isProposing;

  private @Nullable LeaderSchedule schedule;

  /** The low 62 bits of each {@code idGenerator} result must be unique in the cluster. */
  public VisibilityScheduler(
      LongSupplier clock, LongSupplier idGenerator, PolicyRecord applied, Tip appliedTip) {
    this.clock = clock;
    this.idGenerator = idGenerator;
    this.applied = applied;
    this.appliedTip = appliedTip;
  }

  public PolicyRecord getAppliedPolicy() {
    return applied;
  }

  /** Sets the policy that this store replicates while it leads. */
  public synchronized void setConfiguredPolicy(VisibilityPolicy policy) {
    configuredPolicy = policy;
    if (schedule != null && !policy.equals(applied.policy())) {
      endSchedule();
    }
  }

  /** Every entry of earlier leaders must have been applied. */
  public synchronized void onLeaderStart() {
    isLeader = true;
    endSchedule();
  }

  public synchronized void onLeaderStop() {
    isLeader = false;
    schedule = null;
  }

  /** Must be called before a read index can cover the batch. */
  public synchronized void onBatchApplied(Tip tip) {
    LeaderSchedule current = findSchedule();
    appliedTip = tip;
    if (current != null) {
      current.addBatch(tip, clock.getAsLong());
    }
  }

  /** Its proposer has waited for earlier schedules to expire, and has started none since. */
  public synchronized void onPolicyApplied(PolicyRecord policyRecord) {
    applied = policyRecord;
    isProposing = false;
    if (policyRecord.policy().isEnabled()) {
      expiryNanos = clock.getAsLong();
    }
  }

  /**
   * Returns the entry to propose now, if any. It is returned again until a policy is applied. It
   * may be appended only in a term that the caller read before this call, since a later term's
   * schedules may not have expired.
   */
  public synchronized @Nullable PolicyRecord findProposal() {
    if (!isLeader || isPolicySettled() || !haveSchedulesExpired()) {
      return null;
    }
    isProposing = true;
    return new PolicyRecord(applied.version() + 1, configuredPolicy);
  }

  /** Returns null unless this store has a schedule in effect. */
  public synchronized @Nullable Read beginRead() {
    LeaderSchedule current = findSchedule();
    return current == null ? null : new Read(current.getId(), clock.getAsLong());
  }

  /** Returns the earliest time for {@link #finishRead}; empty if the read's schedule has ended. */
  public synchronized OptionalLong findResponseNanos(Read read, @Nullable Horizon horizon) {
    return schedule == null || schedule.getId() != read.scheduleId()
        ? OptionalLong.empty()
        : OptionalLong.of(schedule.computeResponseNanos(read.startNanos(), horizon));
  }

  /** The read index must have completed. Returns null if the read's schedule has ended. */
  public synchronized @Nullable Schedule finishRead(Read read) {
    return schedule == null || schedule.getId() != read.scheduleId()
        ? null
        : schedule.createResponse(read.startNanos(), clock.getAsLong());
  }

  /**
   * Returns the time from which a write's response may name {@code sequence}, even if the schedule
   * ends meanwhile. Empty unless a schedule is in effect and has that batch.
   */
  public synchronized OptionalLong findAcknowledgementNanos(long sequence) {
    LeaderSchedule current = findSchedule();
    return current == null ? OptionalLong.empty() : current.findAcknowledgementNanos(sequence);
  }

  private @Nullable LeaderSchedule findSchedule() {
    if (schedule == null
        && isLeader
        && applied.policy().isEnabled()
        && isPolicySettled()
        && haveSchedulesExpired()) {
      schedule =
          new LeaderSchedule(
              idGenerator.getAsLong() & ID_MASK, applied.policy(), appliedTip, clock.getAsLong());
    }
    return schedule;
  }

  /** A cache serves only reads that begin within the delay and its credit of a read's start. */
  private void endSchedule() {
    schedule = null;
    VisibilityPolicy policy = applied.policy();
    if (policy.isEnabled()) {
      expiryNanos =
          clock.getAsLong() + ClockDrift.addDrift(policy.delayNanos() + policy.getMaxCreditNanos());
    }
  }

  private boolean isPolicySettled() {
    return !isProposing && configuredPolicy.equals(applied.policy());
  }

  private boolean haveSchedulesExpired() {
    return !applied.policy().isEnabled() || clock.getAsLong() >= expiryNanos;
  }
}
