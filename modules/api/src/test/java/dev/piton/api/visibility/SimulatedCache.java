package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.TimedTip;
import dev.piton.api.Tip;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Drives a {@link ScheduleTracker} as a central cache, a region cache or a host does. */
final class SimulatedCache implements SimulatedNode {
  enum Tier {
    CENTRAL,
    REGION,
    HOST
  }

  private final SimulationContext context;
  private final Tier tier;
  private final SimulatedMachine machine;
  private final Supplier<SimulatedNode> upstreamSelector;

  /** The reads that share the next upstream request. */
  private final List<Consumer<ReadResult>> queuedReads = new ArrayList<>();

  /** The reads that a later response may let this node serve the read. */
  private final List<Runnable> incompleteReads = new ArrayList<>();

  private ScheduleTracker tracker;
  private Tip newestTip = Tip.GENESIS;
  private @Nullable TimedTip startTip;
  private long localReadCount;

  SimulatedCache(
      SimulationContext context, Tier tier, int region, Supplier<SimulatedNode> upstreamSelector) {
    this.context = context;
    this.tier = tier;
    this.upstreamSelector = upstreamSelector;
    machine = context.createMachine(region);
    tracker = createTracker(tier, machine);
  }

  @Override
  public SimulatedMachine getMachine() {
    return machine;
  }

  /** Returns how many reads waited for no upstream response. */
  long getLocalReadCount() {
    return localReadCount;
  }

  long getContradictionCount() {
    return tracker.getContradictionCount();
  }

  @Override
  public void restartNode() {
    machine.restartMachine();
    tracker = createTracker(tier, machine);
    newestTip = Tip.GENESIS;
    startTip = null;
    queuedReads.clear();
    incompleteReads.clear();
    startPolling();
  }

  void startPolling() {
    if (tracker.isRegionDeclared()) {
      if (tier == Tier.HOST) {
        readUpstream(null, _ -> {});
      } else {
        queueRead(_ -> {});
      }
    }
    machine.runAfter(convertMillis(tier == Tier.HOST ? 1000 : 10), this::startPolling);
  }

  /** Stands for watches, the status and sequence numbers. */
  void showVisibleTip() {
    showTip(tracker.getVisibleTip());
  }

  @Override
  public void readMain(@Nullable Horizon hostHorizon, Consumer<ReadResult> callback) {
    Horizon horizon = hostHorizon == null ? null : beginLocalRead(hostHorizon);
    if (horizon == null) {
      queueRead(callback);
    } else if (serveLocally(horizon, callback)) {
      localReadCount++;
    } else {
      IncompleteRead read = new IncompleteRead(horizon, callback);
      incompleteReads.add(read::retryLocally);
      queueRead(read::acceptResponse);
    }
  }

  @Override
  public String toString() {
    return tier + "/" + machine.getRegion();
  }

  /** Takes the first of a local and an upstream result. */
  private final class IncompleteRead {
    private final Horizon horizon;
    private final Consumer<ReadResult> callback;
    private final long timeoutNanos = machine.readClock() + convertMillis(500);
    private boolean isCompleted;

    IncompleteRead(Horizon horizon, Consumer<ReadResult> callback) {
      this.horizon = horizon;
      this.callback = callback;
    }

    void retryLocally() {
      isCompleted = isCompleted || serveLocally(horizon, callback);
      if (!isCompleted && machine.readClock() < timeoutNanos) {
        incompleteReads.add(this::retryLocally);
      }
    }

    void acceptResponse(ReadResult response) {
      if (!isCompleted) {
        isCompleted = true;
        callback.accept(response);
      }
    }
  }

  private static ScheduleTracker createTracker(Tier tier, SimulatedMachine machine) {
    return new ScheduleTracker(
        machine::readClock, tier == Tier.CENTRAL ? ScheduleTracker.NO_REGION : machine.getRegion());
  }

  private @Nullable Horizon beginLocalRead(Horizon hostHorizon) {
    Horizon horizon = tracker.beginLocalRead(hostHorizon);
    if (horizon != null && context.hasFault(InjectedFault.NO_HOST_HORIZON)) {
      return tracker.findHorizon();
    }
    return horizon != null && context.hasFault(InjectedFault.NO_CACHE_HORIZON)
        ? hostHorizon
        : horizon;
  }

  private boolean serveLocally(Horizon horizon, Consumer<ReadResult> callback) {
    TimedTip local = tracker.findLocalTip(horizon);
    if (local != null) {
      machine.runAtClock(
          context.hasFault(InjectedFault.NO_RELEASE_WAIT) ? Long.MIN_VALUE : local.nanos(),
          () -> {
            showTip(local.tip());
            callback.accept(new ReadResult(local.tip(), null));
          });
    }
    return local != null;
  }

  private void queueRead(Consumer<ReadResult> callback) {
    queuedReads.add(callback);
    if (queuedReads.size() == 1) {
      EventLoop loop = context.loop();
      machine.runAfter(loop.drawChance(0.8) ? 0 : loop.drawUpTo(convertMillis(2)), this::sendBatch);
    }
  }

  private void sendBatch() {
    List<Consumer<ReadResult>> batch = List.copyOf(queuedReads);
    queuedReads.clear();
    readUpstream(tracker.findHorizon(), response -> batch.forEach(read -> read.accept(response)));
  }

  private void readUpstream(@Nullable Horizon horizon, Consumer<ReadResult> callback) {
    Tip shownTip = context.hasFault(InjectedFault.NO_NEWEST_TIP) ? Tip.GENESIS : newestTip;
    OptionalLong sentNanos =
        tracker.isScheduled() ? OptionalLong.of(machine.readClock()) : OptionalLong.empty();
    SimulatedNode upstream = upstreamSelector.get();
    context
        .network()
        .<ReadResult>callServer(
            machine,
            upstream.getMachine(),
            reply -> upstream.readMain(horizon, reply),
            response -> {
              if (response.schedule() != null) {
                recordSchedule(response.schedule(), sentNanos);
              } else if (tier != Tier.HOST || horizon == null) {
                tracker.onUnscheduledResponse();
              }
              TimedTip result = selectResult(selectNewer(response.tip(), shownTip));
              machine.runAtClock(
                  result.nanos(),
                  () -> {
                    showTip(result.tip());
                    callback.accept(new ReadResult(result.tip(), response.schedule()));
                  });
            });
  }

  private TimedTip selectResult(Tip tip) {
    return startTip != null
            && startTip.tip().sequence() > tip.sequence()
            && !context.hasFault(InjectedFault.NO_START_TIP)
        ? startTip
        : new TimedTip(tip, Long.MIN_VALUE);
  }

  private void recordSchedule(Schedule schedule, OptionalLong sentNanos) {
    if (startTip == null) {
      startTip = tracker.selectNewestTip(schedule);
    }
    tracker.onResponse(schedule, sentNanos);
    showVisibleTip();
    List<Runnable> retries = List.copyOf(incompleteReads);
    incompleteReads.clear();
    retries.forEach(Runnable::run);
  }

  private void showTip(Tip tip) {
    newestTip = selectNewer(newestTip, tip);
    context.checker().recordShownTip(this, tip.sequence());
  }

  private static Tip selectNewer(Tip first, Tip second) {
    return first.sequence() >= second.sequence() ? first : second;
  }
}
