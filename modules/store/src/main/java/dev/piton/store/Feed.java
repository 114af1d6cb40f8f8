package dev.piton.store;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Deadline;
import dev.piton.api.FeedEvent;
import dev.piton.api.UploadEvents;
import dev.piton.model.PitonException;
import dev.piton.store.replication.AppliedTips;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Streams main to caches. Readers at the same position share one event. Thread-safe. */
final class Feed {
  /** So many headers of the largest size stay below the target size of an event. */
  static final int MAX_EVENT_CHANGESET_COUNT = 512;

  static final int MAX_LAG_CHANGESET_COUNT = 20_000;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
  private static final long CACHE_BYTES = 32L << 20;

  /**
   * @param isCurrent whether its readers keep up, and so receive the recent uploads
   */
  private record Range(long afterSequence, long throughSequence, boolean isCurrent) {}

  private final AppliedTips tips;
  private final LogClient logClient;

  private final StoreCounters counters;
  private final AsyncLoadingCache<Range, FeedEvent> events;

  Feed(Storage storage, AppliedTips tips, LogClient logClient, StoreCounters counters) {

    this.tips = tips;
    this.logClient = logClient;
    this.counters = counters;
    this.events =
        Caffeine.newBuilder()
            .executor(Thread::startVirtualThread)
            .expireAfterWrite(Duration.ofSeconds(1))
            .maximumWeight(CACHE_BYTES)
            .weigher((Range _, FeedEvent event) -> event.estimateHeapBytes())
            .buildAsync(range ->
                new FeedEventBuilder(
                        storage, id -> range.isCurrent() && tips.getUploads().isSent(id))
                    .buildEvent(range.afterSequence(), range.throughSequence()));
  }

  void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
    long sequence = Math.max(0, afterSequence);
    UploadEvents.Reader uploads = tips.getUploads().openReader();
    sendEvent(FeedEvent.HEARTBEAT, sink);
    while (!Thread.currentThread().isInterrupted()) {
      long tipSequence =
          tips.awaitTip(sequence, uploads::hasEvent, Deadline.after(HEARTBEAT_INTERVAL)).sequence();
      Range range = tipSequence > sequence ? selectRange(sequence, tipSequence) : null;
      uploads.sendEvent(range == null ? null : getEvent(range), event -> sendEvent(event, sink));
      sequence = range == null ? sequence : range.throughSequence();
    }
    throw PitonException.unavailable("the feed was interrupted");
  }

  /**
   * A reader that keeps up gets every tip, because a read of main may have returned any of them.
   */
  private Range selectRange(long sequence, long tipSequence) {
    if (tipSequence - sequence > MAX_LAG_CHANGESET_COUNT) {
      return new Range(tipSequence - MAX_EVENT_CHANGESET_COUNT, tipSequence, false);
    }
    OptionalLong recentSequence = tips.findNextTipSequence(sequence);
    long nextSequence = Math.min(recentSequence.orElse(tipSequence), tipSequence);
    // An event always ends at a tip, since caches show its end. A cache skips what it omits.
    return new Range(
        Math.max(sequence, nextSequence - MAX_EVENT_CHANGESET_COUNT),
        nextSequence,
        recentSequence.isPresent());
  }

  private void sendEvent(FeedEvent event, Consumer<FeedEvent> sink) {
    if (event.equals(FeedEvent.HEARTBEAT) && logClient.getLeaderId().isEmpty()) {
      throw PitonException.unavailable("the store knows no leader, so its feed may be stale");
    }
    sink.accept(event);
    counters.feedObjects.add(event.changesets().size() + (long) event.objects().size());
  }

  private FeedEvent getEvent(Range range) {
    try {
      return events.get(range).join();
    } catch (CompletionException e) {
      throw PitonException.unavailable(
          "cannot read the feed after sequence=" + range.afterSequence(), e);
    }
  }
}
