package dev.piton.cache.tip;

import static java.util.Objects.requireNonNull;

import dev.piton.api.ClockWait;
import dev.piton.api.Deadline;
import dev.piton.api.Horizon;
import dev.piton.api.MainRequest;
import dev.piton.api.Schedule;
import dev.piton.api.TimedTip;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.visibility.ScheduleTracker;
import dev.piton.cache.upstream.Upstream;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a cache's upstream reads of main, and passes the schedules in their responses to a {@link
 * ScheduleTracker}. Until a response has one, it reads no clock and never waits. Thread-safe.
 */
public final class ScheduleFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScheduleFollower.class);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

  private final Upstream upstream;
  private final TipTracker tips;
  private final boolean isHost;
  private final LongSupplier clock;
  private final ScheduleTracker tracker;

  /** This node's previous process may have shown any tip of the first schedule. */
  private final AtomicReference<@Nullable TimedTip> startTip = new AtomicReference<>();

  private final AtomicReference<CompletableFuture<Void>> nextSchedule =
      new AtomicReference<>(new CompletableFuture<>());

  private volatile Deadline nextWarning = Deadline.after(Duration.ZERO);

  /**
   * @param region {@link ScheduleTracker#NO_REGION} for a central cache
   * @param isHost whether the upstream is a region cache, which may respond with no schedule
   */
  public ScheduleFollower(
      Upstream upstream, TipTracker tips, int region, boolean isHost, LongSupplier clock) {
    this.isHost = isHost;
    this.upstream = upstream;
    this.tips = tips;
    this.clock = clock;
    tracker = new ScheduleTracker(clock, region);
  }

  public ScheduleTracker getTracker() {
    return tracker;
  }

  /** Completes once the tracker has another schedule. */
  CompletableFuture<Void> getNextSchedule() {
    return requireNonNull(nextSchedule.get());
  }

  /**
   * Returns a tip that is no older than any that this node had shown when the call began, even if
   * the declared round trip is false.
   */
  TipBundle readUpstream(MainRequest request) {
    Tip shownTip = tips.getNewestTip();
    OptionalLong sentNanos =
        tracker.isScheduled() ? OptionalLong.of(clock.getAsLong()) : OptionalLong.empty();
    Horizon horizon = sentNanos.isEmpty() || request.isPoll() ? null : tracker.findHorizon();
    boolean mayBeLocal = isHost && horizon != null && tracker.isRegionDeclared();
    TipBundle response = upstream.beginRequest().readMain(request.withHorizon(horizon));
    Schedule schedule = response.schedule();
    if (schedule != null) {
      recordSchedule(schedule, sentNanos);
    } else if (sentNanos.isPresent() && !mayBeLocal) {
      tracker.onUnscheduledResponse();
    }
    Tip tip = Tip.selectNewer(response.tip(), shownTip);
    TimedTip start = startTip.get();
    if (start != null && start.tip().sequence() > tip.sequence()) {
      tip = awaitRelease(start);
    }
    return new TipBundle(tip, response.objects(), schedule);
  }

  Tip awaitRelease(TimedTip timed) {
    ClockWait.sleepUntil(clock, timed.nanos());
    return timed.tip();
  }

  /** Passes the tips whose release time has come to the {@link TipTracker}. */
  public void publishVisibleTip() {
    if (tracker.isScheduled()) {
      tips.observeTip(tracker.getVisibleTip());
    }
  }

  private void recordSchedule(Schedule schedule, OptionalLong sentNanos) {
    if (startTip.get() == null) {
      startTip.compareAndSet(null, tracker.selectNewestTip(schedule));
    }
    if (!tracker.onResponse(schedule, sentNanos) && nextWarning.isExpired()) {
      nextWarning = Deadline.after(WARNING_INTERVAL);
      LOGGER.warn(
          "reads of main fall back to the stores: a round trip to them was shorter than this"
              + " region's min_round_trip_ms, or this machine's clock has stopped");
    }
    publishVisibleTip();
    nextSchedule.getAndSet(new CompletableFuture<>()).complete(null);
  }
}
