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
 */
public record FeedEvent(List<StoredObject> changesets, List<StoredObject> objects) {
  public static final int TARGET_BYTES = 4 << 20;
  public static final FeedEvent HEARTBEAT = new FeedEvent(List.of(), List.of());

  public FeedEvent {
    changesets = List.copyOf(changesets);
    objects = List.copyOf(objects);
  }

  public void writeTo(Encoder encoder) {
    encoder.writeList(changesets, StoredObject::writeTo).writeList(objects, StoredObject::writeTo);
  }

  public static FeedEvent readFrom(Decoder decoder) {
    return new FeedEvent(
        decoder.readList(StoredObject::readFrom), decoder.readList(StoredObject::readFrom));
  }
}
