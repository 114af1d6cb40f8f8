package dev.piton.cache.tip;

import dev.piton.api.Deadline;
import dev.piton.api.MainRequest;
import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Reads main in the background while local reads need that: to keep the bounds of a region that
 * reads locally, and elsewhere to learn when the feed's tip is visible. One thread runs it.
 */
public final class SchedulePoller implements Runnable {
  /** Polling adds half of this interval to the average age of a region cache's schedule. */
  private static final Duration SHARED_INTERVAL = Duration.ofMillis(10);

  /** A host's bound loosens by a millisecond in this time. */
  private static final Duration HOST_INTERVAL = Duration.ofSeconds(1);

  private final ScheduleFollower follower;
  private final TipTracker tips;
  private final Duration interval;
  private final Supplier<Future<?>> pollStarter;

  private SchedulePoller(
      ScheduleFollower follower,
      TipTracker tips,
      Duration interval,
      Supplier<Future<?>> pollStarter) {
    this.follower = follower;
    this.tips = tips;
    this.interval = interval;
    this.pollStarter = pollStarter;
  }

  /** A poll goes to the stores, so it shares no request with the reads of jobs. */
  public static SchedulePoller ofHost(ScheduleFollower follower, TipTracker tips) {
    return new SchedulePoller(
        follower,
        tips,
        HOST_INTERVAL,
        () ->
            CompletableFuture.supplyAsync(
                () -> follower.readUpstream(MainRequest.POLL), Thread::startVirtualThread));
  }

  public static SchedulePoller ofSharedCache(
      ScheduleFollower follower, TipTracker tips, MainReader reader) {
    return new SchedulePoller(
        follower, tips, SHARED_INTERVAL, () -> reader.startRead(MainRequest.TIP_ONLY));
  }

  @Override
  public void run() {
    try {
      while (true) {
        CompletableFuture<Void> nextSchedule = follower.getNextSchedule();
        CompletableFuture<Void> nextPendingTip = tips.getNextPendingTip();
        if (follower.getTracker().isRegionDeclared()) {
          var _ = pollStarter.get();
        } else if (tips.hasPendingTip()) {
          Deadline.after(RequestContext.TIMEOUT).awaitCompletion(pollStarter.get());
        } else {
          CompletableFuture.anyOf(nextSchedule, nextPendingTip).get();
          continue;
        }
        Thread.sleep(interval);
      }
    } catch (InterruptedException | ExecutionException | PitonException _) {
      // The cache is closed.
    }
  }
}
