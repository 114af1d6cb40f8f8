package dev.piton.api;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The last {@linkplain FeedEvent#isUpload upload events} of a feed source, so that a reader that
 * falls behind skips some and the source's memory stays bounded. Thread-safe.
 */
public final class UploadEvents {
  private final long maxBytes;
  private final NavigableMap<Long, FeedEvent> eventsByIndex = new TreeMap<>();
  private long sizeBytes;
  private volatile long eventCount;

  public UploadEvents(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public synchronized void addEvent(FeedEvent event) {
    eventsByIndex.put(eventCount, event);
    eventCount = eventsByIndex.lastKey() + 1;
    sizeBytes += event.estimateHeapBytes();
    while (sizeBytes > maxBytes && eventsByIndex.size() > 1) {
      sizeBytes -= eventsByIndex.pollFirstEntry().getValue().estimateHeapBytes();
    }
  }

  /** Returns a reader of the events that are added from now on. */
  public Reader openReader() {
    return new Reader();
  }

  /** The newest event is always retained. */
  private synchronized Map.Entry<Long, FeedEvent> getOldestEvent(long minIndex) {
    return eventsByIndex.ceilingEntry(minIndex);
  }

  /** The position of one feed. Not thread-safe. */
  public final class Reader {
    private long nextIndex = eventCount;

    public boolean hasEvent() {
      return nextIndex < eventCount;
    }

    /**
     * Sends {@code tipEvent}; if that is null, one upload or else a heartbeat. Jobs already wait
     * for a tip, so it overtakes the pending uploads unless it may have left their objects out.
     */
    public void sendEvent(@Nullable FeedEvent tipEvent, Consumer<FeedEvent> sink) {
      if (tipEvent == null) {
        sink.accept(hasEvent() ? takeEvent() : FeedEvent.HEARTBEAT);
        return;
      }
      long endIndex = eventCount;
      if (nextIndex < endIndex && FeedEvent.isWide(tipEvent.changesets())) {
        while (nextIndex < endIndex) {
          sink.accept(takeEvent());
        }
      }
      sink.accept(tipEvent);
    }

    private FeedEvent takeEvent() {
      Map.Entry<Long, FeedEvent> next = getOldestEvent(nextIndex);
      nextIndex = next.getKey() + 1;
      return next.getValue();
    }
  }
}
