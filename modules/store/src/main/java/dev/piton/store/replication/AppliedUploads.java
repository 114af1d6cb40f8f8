package dev.piton.store.replication;

import dev.piton.api.FeedEvent;
import dev.piton.api.UploadEvents;
import dev.piton.model.FileListId;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The uploads that the feed sends ahead of their land. A wide land replicates its blobs and trees
 * before main moves, so the caches can receive them meanwhile. Thread-safe.
 */
public final class AppliedUploads {
  /** An entry with fewer blobs is part of a small change or of a large file. */
  static final int MIN_OBJECT_COUNT = 16;

  /**
   * A token bucket bounds what an import, or uploads that never land, cost the caches. It holds
   * three lands of 5,000 source files.
   */
  static final long MAX_BURST_BYTES = 128 << 20;

  static final long REFILL_BYTES_PER_SECOND = 2 << 20;
  static final int MAX_SENT_ID_COUNT = 65_536;
  private static final long QUEUE_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  private final UploadEvents events = new UploadEvents(QUEUE_BYTES);
  private final SequencedSet<ObjectId> sentIds = new LinkedHashSet<>();
  private final LongSupplier nanoClock;
  private long availableBytes = MAX_BURST_BYTES;
  private long refillNanos;

  AppliedUploads(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    refillNanos = nanoClock.getAsLong();
  }

  public UploadEvents.Reader openReader() {
    return events.openReader();
  }

  /** Returns whether a recent event has {@code id}. A reader may have skipped that event. */
  public synchronized boolean isSent(ObjectId id) {
    return sentIds.contains(id);
  }

  /** Returns whether the objects of an upload entry have become an event. */
  synchronized boolean addUpload(List<StoredObject> objects) {
    if (objects.size() < MIN_OBJECT_COUNT
        && objects.stream().noneMatch(object -> object.id() instanceof TreeId)) {
      return false;
    }
    // A cache indexes the pages of a file list from the land's own event.
    FeedEvent event =
        new FeedEvent(
            List.of(),
            objects.stream().filter(object -> !(object.id() instanceof FileListId)).toList());
    if (!event.isUpload() || !tryAcquireBytes(event.estimateHeapBytes())) {
      return false;
    }
    event.objects().forEach(object -> sentIds.addLast(object.id()));
    while (sentIds.size() > MAX_SENT_ID_COUNT) {
      sentIds.removeFirst();
    }
    events.addEvent(event);
    return true;
  }

  private boolean tryAcquireBytes(long sizeBytes) {
    long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(nanoClock.getAsLong() - refillNanos);
    refillNanos += TimeUnit.SECONDS.toNanos(elapsedSeconds);
    availableBytes =
        Math.min(MAX_BURST_BYTES, availableBytes + elapsedSeconds * REFILL_BYTES_PER_SECOND);
    if (sizeBytes > availableBytes) {
      return false;
    }
    availableBytes -= sizeBytes;
    return true;
  }
}
