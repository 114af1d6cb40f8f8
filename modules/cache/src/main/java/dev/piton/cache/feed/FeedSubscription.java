package dev.piton.cache.feed;

import dev.piton.api.FeedEvent;
import dev.piton.api.FeedSource;
import dev.piton.api.Tip;
import dev.piton.cache.tip.TipTracker;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one copy of the upstream's feed to a {@link FeedApplier}, and reconnects indefinitely;
 * nothing but latency depends on it. One thread runs it.
 */
public final class FeedSubscription implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedSubscription.class);
  private static final long MAX_BACKOFF_MILLIS = 250;
  private static final long SOURCE_CHECK_MILLIS = 1000;

  /** A move to another source fails once, and is not worth a warning. */
  private static final int WARNING_FAILURE_COUNT = 3;

  private final int index;
  private final Upstream upstream;
  private final FeedSource source;
  private final TipTracker tips;
  private final FeedApplier applier;
  private long eventCount;
  private long failureCount;

  /** It is idle while the upstream has no more than {@code index} sources. */
  public FeedSubscription(
      int index, Upstream upstream, FeedSource source, TipTracker tips, FeedApplier applier) {
    this.index = index;
    this.upstream = upstream;
    this.source = source;
    this.tips = tips;
    this.applier = applier;
  }

  @Override
  public void run() {
    try {
      while (true) {
        while (index >= source.getFeedSourceCount()) {
          Thread.sleep(SOURCE_CHECK_MILLIS);
        }
        long startNanos = System.nanoTime();
        followFeed();
        long backoffMillis =
            Math.min(MAX_BACKOFF_MILLIS, 1L << Math.clamp(2 * failureCount - 2, 0, 16));
        long delayMillis =
            ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis + 1);
        // Counted from the attempt's start, so that one that waited out a partition is repeated at
        // once.
        Thread.sleep(Math.max(0, delayMillis - (System.nanoTime() - startNanos) / 1_000_000));
      }
    } catch (InterruptedException _) {
      // The cache is closed.
    }
  }

  private void followFeed() {
    try {
      Tip position = applier.findPosition();
      if (position == null) {
        position = applier.startAt(observeRecentTip());
      } else {
        // Concurrent, since jobs miss for as long as a change of source takes.
        var _ = CompletableFuture.runAsync(this::observeRecentTip, Thread::startVirtualThread);
      }
      eventCount = 0;
      upstream.beginFeedRequest();
      source.streamFeed(position.sequence(), this::acceptEvent);
    } catch (RuntimeException e) {
      applier.recordDisconnection(this);
      // Every new upstream cache begins without a policy, and warns itself if its own feed fails.
      boolean isStarting =
          e instanceof PitonException error && error.getReason() == ErrorReason.NO_POLICY;
      if (++failureCount == WARNING_FAILURE_COUNT && !tips.hasFeed() && !isStarting) {
        LOGGER.warn("the feed stopped and will reconnect: {}", e.toString());
      } else {
        LOGGER.debug("a feed subscription ended after failure_count={}", failureCount, e);
      }
    }
  }

  private void acceptEvent(FeedEvent event) {
    // The first event is a heartbeat, which a source that then fails also sends.
    if (++eventCount > 1) {
      failureCount = 0;
    }
    applier.applyEvent(this, event);
  }

  /** The tip shows a gap for which the source has no events. */
  private Tip observeRecentTip() {
    Tip recent = upstream.beginFeedRequest().readRecentTip();
    tips.observeTip(recent);
    return recent;
  }
}
