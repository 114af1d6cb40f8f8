package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.StoredObject;
import java.util.List;

/**
 * Consecutive changesets of main with their new objects. The feed is an optimization: events are in
 * order, but a source skips ahead for a reader that is far behind, and leaves out objects to keep
 * an event near {@link #TARGET_BYTES}. An event with no changesets is a heartbeat, sent at least
 * every second.
 *
 * @param changesets the headers, oldest first
 * @param objects file list pages, and the trees and blobs on the touched paths at the last
 *     changeset
 * @param isPending whether the changesets may not be visible yet. Under local reads the feed runs
 *     ahead, and a cache shows them only once a read of main has
 */
public record FeedEvent(
    List<StoredObject> changesets, List<StoredObject> objects, boolean isPending) {
  public static final int TARGET_BYTES = 4 << 20;
  public static final FeedEvent HEARTBEAT = new FeedEvent(List.of(), List.of());

  public FeedEvent {
    changesets = List.copyOf(changesets);
    objects = List.copyOf(objects);
  }

  public FeedEvent(List<StoredObject> changesets, List<StoredObject> objects) {
    this(changesets, objects, false);
  }

  public FeedEvent toPending() {
    return new FeedEvent(changesets, objects, true);
  }

  /** Only a pending event has the last byte, so that release 0.1.0 reads the others. */
  public void writeTo(Encoder encoder) {
    encoder.writeList(changesets, StoredObject::writeTo).writeList(objects, StoredObject::writeTo);
    if (isPending) {
      encoder.writeBoolean(true);
    }
  }

  public static FeedEvent readFrom(Decoder decoder) {
    return new FeedEvent(
        decoder.readList(StoredObject::readFrom),
        decoder.readList(StoredObject::readFrom),
        decoder.hasRemaining() && decoder.readBoolean());
  }
}
