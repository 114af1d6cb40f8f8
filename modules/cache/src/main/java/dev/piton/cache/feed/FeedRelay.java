package dev.piton.cache.feed;

import dev.piton.api.Deadline;
import dev.piton.api.FeedEvent;
import dev.piton.api.FeedSource;
import dev.piton.api.UploadEvents;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The last events of a central cache's feed, for the region caches that follow it. Thread-safe. */
public final class FeedRelay implements FeedSource {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  private record Retained(FeedEvent event, long sizeBytes) {}

  private final long maxBytes;
  private final UploadEvents uploads;

  /** By the sequence of the event's last changeset. */
  private final NavigableMap<Long, Retained> events = new TreeMap<>();

  private long sizeBytes;

  /** It retains {@code maxBytes} of changesets, and twice that of uploads. */
  public FeedRelay(long maxBytes) {
    this.maxBytes = maxBytes;
    uploads = new UploadEvents(2 * maxBytes);
  }

  public synchronized void publishEvent(long lastSequence, FeedEvent event) {
    notifyAll();
    if (event.isUpload()) {
      uploads.addEvent(event);
      return;
    }
    long eventBytes = event.estimateHeapBytes();
    events.put(lastSequence, new Retained(event, eventBytes));
    sizeBytes += eventBytes;
    while (sizeBytes > maxBytes && events.size() > 1) {
      sizeBytes -= events.pollFirstEntry().getValue().sizeBytes();
    }
  }

  /** A reader that is behind the oldest retained event skips to it. */
  @Override
  public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
    UploadEvents.Reader reader = uploads.openReader();
    sink.accept(FeedEvent.HEARTBEAT);
    long sequence = afterSequence;
    while (true) {
      Map.Entry<Long, Retained> next = awaitEvent(sequence, reader);
      reader.sendEvent(next == null ? null : next.getValue().event(), sink);
      sequence = next == null ? sequence : next.getKey();
    }
  }

  private synchronized Map.@Nullable Entry<Long, Retained> awaitEvent(
      long afterSequence, UploadEvents.Reader reader) {
    Deadline deadline = Deadline.after(HEARTBEAT_INTERVAL);
    try {
      while (events.higherKey(afterSequence) == null
          && !reader.hasEvent()
          && deadline.getRemainingNanos() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline.getRemainingNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PitonException.unavailable("interrupted while relaying the feed", e);
    }
    return events.higherEntry(afterSequence);
  }
}
