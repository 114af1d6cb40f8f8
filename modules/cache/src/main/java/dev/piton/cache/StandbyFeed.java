package dev.piton.cache;

import dev.piton.api.Tip;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A region cache's second copy of the feed, from another central cache. The copy of an event that
 * arrives first is applied, so one slow or failed central cache delays no job. See
 * journal/standby-feed.md. One thread runs it.
 */
final class StandbyFeed implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyFeed.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Upstream upstream;
  private final FeedFollower follower;

  StandbyFeed(Upstream upstream, FeedFollower follower) {
    this.upstream = upstream;
    this.follower = follower;
  }

  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(RETRY_INTERVAL);
        Tip position = follower.findPosition();
        if (position != null) {
          followFeed(position);
        }
      }
    } catch (InterruptedException _) {
      // The cache is closed.
    }
  }

  private void followFeed(Tip position) {
    try {
      upstream.streamStandbyFeed(position.sequence(), follower::offerStandbyEvent);
    } catch (RuntimeException e) {
      LOGGER.debug("the standby feed stopped and will reconnect", e);
    } finally {
      follower.recordStandbyDisconnection();
    }
  }
}
