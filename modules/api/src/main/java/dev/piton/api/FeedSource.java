package dev.piton.api;

import dev.piton.model.PitonException;
import java.util.function.Consumer;

/** The feed of main's new objects, which stores and central caches serve. Thread-safe. */
@FunctionalInterface
public interface FeedSource {
  /** The feed of a host or a region cache. */
  FeedSource NONE =
      (_, _) -> {
        throw PitonException.invalidRequest("only stores and central caches serve the feed");
      };

  /**
   * Passes each {@link FeedEvent} after {@code afterSequence} to {@code sink}, on the calling
   * thread. Returns only by throwing: when the thread is interrupted, the sink throws or the source
   * fails.
   */
  void streamFeed(long afterSequence, Consumer<FeedEvent> sink);

  /** Returns how many concurrent calls of {@link #streamFeed} are served by different nodes. */
  default int getFeedSourceCount() {
    return 1;
  }
}
