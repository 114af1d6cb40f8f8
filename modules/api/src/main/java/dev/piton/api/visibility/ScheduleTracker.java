package dev.piton.api.visibility;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.TimedTip;
import dev.piton.api.Tip;
import dev.piton.api.VisibilityPolicy;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A cache's part of scheduled visibility: what the leader's responses say about its clock and about
 * the batches that become visible next. Thread-safe, with no I/O and no waits. The times of the
 * {@link TimedTip}s that it returns are on the local clock.
 */
public final class ScheduleTracker {
  /** The region of a central cache, which takes no credit and serves no read by itself. */
  public static final int NO_REGION = -1;

  /**
   * After a contradiction, the responses to requests that were sent in this time are no samples.
   */
  private static final long QUARANTINE_NANOS = Duration.ofMillis(500).toNanos();

  /** An announced tip: its visibility time on the leader's clock, and its release on this one. */
  private record PendingTip(Tip tip, long visibleNanos, long releaseNanos) {}

  private final LongSupplier clock;
  private final int region;
  private final ClockBounds bounds = new ClockBounds();

  /** By sequence; all are later than {@link #visibleTip}. */
  private final NavigableMap<Long, PendingTip> pendingTips = new TreeMap<>();

  private Tip visibleTip = Tip.GENESIS;

  /** The response that is complete through the latest time; null while the policy is off. */
  private volatile @Nullable Schedule newest;

  private long quarantineEndNanos = Long.MIN_VALUE;
  private long contradictionCount;

  public ScheduleTracker(LongSupplier clock, int region) {
    this.clock = clock;
    this.region = region;
  }

  /** Returns whether the last response had a schedule. */
  public boolean isScheduled() {
    return newest != null;
  }

  /** Returns whether this node's region declares a minimum round trip. */
  public boolean isRegionDeclared() {
    Schedule schedule = newest;
    return schedule != null && schedule.policy().minRoundTripNanos().containsKey(region);
  }

  /** Returns how often a response has shown that a clock stopped or the declaration is false. */
  public synchronized long getContradictionCount() {
    return contradictionCount;
  }

  /** Records that the stores responded to a read with no schedule. */
  public synchronized void onUnscheduledResponse() {
    restartFrom(null);
  }

  /**
   * Records a response that has just arrived, and returns false if it contradicts the bounds.
   *
   * @param sentNanos a local time before its request was sent; empty if none was taken
   */
  public synchronized boolean onResponse(Schedule schedule, OptionalLong sentNanos) {
    long nowNanos = clock.getAsLong();
    Schedule previous = newest;
    if (previous == null || previous.id() != schedule.id()) {
      restartFrom(schedule);
    } else if (schedule.startNanos() > previous.startNanos()) {
      newest = schedule;
    }
    long creditNanos = schedule.policy().getCreditNanos(region);
    if (sentNanos.isPresent() && sentNanos.getAsLong() >= quarantineEndNanos) {
      bounds.addSample(sentNanos.getAsLong(), schedule.startNanos(), nowNanos);
    }
    // Any sample's request and this response together take at least the declared round trip.
    boolean isConsistent =
        bounds.computeUpperBound(nowNanos) >= schedule.sendNanos() + 2 * creditNanos;
    if (!isConsistent) {
      contradictionCount++;
      quarantineEndNanos = nowNanos + QUARANTINE_NANOS;
      restartFrom(schedule);
    }
    advanceVisibleTip(schedule.visibleTip());
    addPendingTips(schedule, bounds.isEmpty() ? 0 : creditNanos, nowNanos);
    return isConsistent;
  }

  /** Returns the newest tip that this node may show now. It is not a read of main. */
  public synchronized Tip getVisibleTip() {
    if (!pendingTips.isEmpty()) {
      long nowNanos = clock.getAsLong();
      pendingTips.sequencedValues().reversed().stream()
          .filter(pending -> pending.releaseNanos() <= nowNanos)
          .findFirst()
          .ifPresent(pending -> advanceVisibleTip(pending.tip()));
    }
    return visibleTip;
  }

  /** Returns the horizon of a read that has begun, or null if this node has no bounds. */
  public synchronized @Nullable Horizon findHorizon() {
    Schedule schedule = newest;
    if (schedule == null || bounds.isEmpty()) {
      return null;
    }
    VisibilityPolicy policy = schedule.policy();
    return new Horizon(
        schedule.id(),
        bounds.computeHorizon(
            clock.getAsLong(), policy.getCreditNanos(region), policy.delayNanos()));
  }

  /**
   * Returns the horizon for {@link #findLocalTip} of a read that a host has just sent, or null if
   * the read must go to the stores.
   */
  public @Nullable Horizon beginLocalRead(Horizon hostHorizon) {
    Horizon own = isRegionDeclared() ? findHorizon() : null;
    if (own == null || own.scheduleId() != hostHorizon.scheduleId()) {
      return null;
    }
    return own.leaderNanos() >= hostHorizon.leaderNanos() ? own : hostHorizon;
  }

  /**
   * Returns the result of a read and the time at which to return it. It is null while an unknown
   * batch could be within {@code horizon}; a later response may change that.
   */
  public synchronized @Nullable TimedTip findLocalTip(Horizon horizon) {
    Schedule schedule = newest;
    if (schedule == null
        || schedule.id() != horizon.scheduleId()
        || bounds.isEmpty()
        || horizon.leaderNanos() > schedule.getCompleteNanos()) {
      return null;
    }
    Tip visible = getVisibleTip();
    for (PendingTip pending : pendingTips.sequencedValues().reversed()) {
      if (pending.visibleNanos() <= horizon.leaderNanos()) {
        return new TimedTip(pending.tip(), pending.releaseNanos());
      }
    }
    return new TimedTip(visible, Long.MIN_VALUE);
  }

  /**
   * Returns the newest tip of a response that has just arrived, released with no credit. No node
   * had shown a later one when the request was sent, whatever its clock or the declaration.
   */
  public TimedTip selectNewestTip(Schedule schedule) {
    if (schedule.pendingTips().isEmpty()) {
      return new TimedTip(schedule.visibleTip(), Long.MIN_VALUE);
    }
    TimedTip last = schedule.pendingTips().getLast();
    return new TimedTip(last.tip(), computeReleaseNanos(schedule, last, 0, clock.getAsLong()));
  }

  /**
   * A tip's release is derived only from responses that list it, which is what limits the effect of
   * a stop of the leader's clock to the delay.
   */
  private void addPendingTips(Schedule schedule, long creditNanos, long nowNanos) {
    for (TimedTip timed : schedule.pendingTips()) {
      if (timed.tip().sequence() > visibleTip.sequence()) {
        pendingTips.merge(
            timed.tip().sequence(),
            new PendingTip(
                timed.tip(),
                timed.nanos(),
                computeReleaseNanos(schedule, timed, creditNanos, nowNanos)),
            (first, second) -> first.releaseNanos() <= second.releaseNanos() ? first : second);
      }
    }
  }

  private static long computeReleaseNanos(
      Schedule schedule, TimedTip timed, long creditNanos, long receivedNanos) {
    long remainingNanos = timed.nanos() - schedule.sendNanos() - creditNanos;
    return receivedNanos + ClockDrift.addDrift(Math.max(0, remainingNanos));
  }

  private void restartFrom(@Nullable Schedule schedule) {
    newest = schedule;
    bounds.clear();
    pendingTips.clear();
  }

  private void advanceVisibleTip(Tip tip) {
    if (tip.sequence() > visibleTip.sequence()) {
      visibleTip = tip;
      pendingTips.headMap(tip.sequence(), true).clear();
    }
  }
}
