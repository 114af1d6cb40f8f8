package dev.piton.cache.feed;

import dev.piton.api.Deadline;
import dev.piton.api.FeedEvent;
import dev.piton.api.FeedSource;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last events of a central cache's feed, for the region caches that follow it. Thread-safe. */
public final class FeedRelay implements FeedSource {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
  private static final int OBJECT_OVERHEAD_BYTES = 120;

  private record Retained(FeedEvent event, long sizeBytes) {}

  private final long maxBytes;

  /** By the sequence of the event's last changeset. */
  private final NavigableMap<Long, Retained> events = new TreeMap<>();

  private long sizeBytes;

  public FeedRelay(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public synchronized void publishEvent(long lastSequence, FeedEvent event) {
    long eventBytes =
        Stream.concat(event.changesets().stream(), event.objects().stream())
            .mapToLong(object -> OBJECT_OVERHEAD_BYTES + object.encoded().length)
            .sum();
    events.put(lastSequence, new Retained(event, eventBytes));
    sizeBytes += eventBytes;
    while (sizeBytes > maxBytes && events.size() > 1) {
      sizeBytes -= events.pollFirstEntry().getValue().sizeBytes();
    }
    notifyAll();
  }

  /** A reader that is behind the oldest retained event skips to it. */
  @Override
  public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
    sink.accept(FeedEvent.HEARTBEAT);
    long sequence = afterSequence;
    while (true) {
      Map.Entry<Long, Retained> next = awaitEvent(sequence);
      sink.accept(next == null ? FeedEvent.HEARTBEAT : next.getValue().event());
      sequence = next == null ? sequence : next.getKey();
    }
  }

  private synchronized Map.@Nullable Entry<Long, Retained> awaitEvent(long afterSequence) {
    Deadline deadline = Deadline.after(HEARTBEAT_INTERVAL);
    try {
      while (events.higherKey(afterSequence) == null && deadline.getRemainingNanos() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline.getRemainingNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PitonException.unavailable("interrupted while relaying the feed", e);
    }
    return events.higherEntry(afterSequence);
  }
}
