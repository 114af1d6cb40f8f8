package dev.piton.cache.tip;

import dev.piton.api.Horizon;
import dev.piton.api.MainRequest;
import dev.piton.api.TimedTip;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.visibility.ScheduleTracker;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * A shared cache's reads of main. One with a host's horizon is served from the leader's schedule if
 * the region reads locally, and any other by an upstream request. Thread-safe.
 */
public final class LocalReader {
  /** The reads since the start, polls excluded, that waited for no upstream response or for one. */
  public record Counts(long localCount, long upstreamCount) {}

  private final ScheduleFollower follower;
  private final ScheduleTracker tracker;
  private final MainReader mainReader;
  private final TipTracker tips;
  private final LongAdder localCount = new LongAdder();
  private final LongAdder upstreamCount = new LongAdder();

  public LocalReader(ScheduleFollower follower, MainReader mainReader, TipTracker tips) {
    this.follower = follower;
    this.tracker = follower.getTracker();
    this.mainReader = mainReader;
    this.tips = tips;
  }

  public Counts getCounts() {
    return new Counts(localCount.sum(), upstreamCount.sum());
  }

  /**
   * Returns the tip with no objects. Only an upstream response has a schedule, since a host takes
   * one as a sample of the leader's clock.
   *
   * @param onUpstreamRead runs once the read has to wait for the stores
   */
  public TipBundle readMain(MainRequest request, Runnable onUpstreamRead) {
    Horizon hostHorizon = request.horizon();
    Horizon horizon = hostHorizon == null ? null : tracker.beginLocalRead(hostHorizon);
    TimedTip local = horizon == null ? null : tracker.findLocalTip(horizon);
    if (local != null) {
      localCount.increment();
      return releaseTip(local);
    }
    CompletableFuture<TipBundle> upstreamRead = mainReader.startRead(MainRequest.TIP_ONLY);
    if (!request.isPoll()) {
      upstreamCount.increment();
    }
    onUpstreamRead.run();
    // A poll that is already in flight is usually enough.
    while (horizon != null && !upstreamRead.isDone()) {
      CompletableFuture<Void> nextSchedule = follower.getNextSchedule();
      local = tracker.findLocalTip(horizon);
      if (local != null) {
        return releaseTip(local);
      }
      mainReader.awaitRead(
          CompletableFuture.anyOf(nextSchedule, upstreamRead).exceptionally(_ -> true));
    }
    return mainReader.awaitRead(upstreamRead);
  }

  private TipBundle releaseTip(TimedTip local) {
    Tip tip = follower.awaitRelease(local);
    tips.observeTip(tip);
    return TipBundle.of(tip);
  }
}
