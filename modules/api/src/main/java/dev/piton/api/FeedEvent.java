package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.StoredObject;
import java.util.List;
import java.util.stream.Stream;

/**
 * Consecutive changesets of main with their new objects. The feed is an optimization: events are in
 * order, but a source skips ahead for a reader that is far behind, and leaves out objects to keep
 * an event near {@link #TARGET_BYTES}. An empty event is a heartbeat, sent after half a second
 * without another. An event with only objects is an upload: part of a change that may land later. A
 * {@linkplain #isWide wide} event leaves out the objects of earlier uploads.
 *
 * @param changesets the headers, oldest first
 * @param objects file list pages, and the trees and blobs on the touched paths at the last
 *     changeset
 */
public record FeedEvent(List<StoredObject> changesets, List<StoredObject> objects) {
  public static final int TARGET_BYTES = 4 << 20;
  public static final FeedEvent HEARTBEAT = new FeedEvent(List.of(), List.of());
  private static final int MAX_NARROW_FILE_COUNT = 256;
  private static final int OBJECT_OVERHEAD_BYTES = 120;

  public FeedEvent {
    changesets = List.copyOf(changesets);
    objects = List.copyOf(objects);
  }

  public boolean isUpload() {
    return changesets.isEmpty() && !objects.isEmpty();
  }

  /** Returns whether the changesets {@code headers} change many files in total. */
  public static boolean isWide(List<StoredObject> headers) {
    return headers.stream()
            .mapToLong(header -> Changeset.decode(header).files().getFileCount())
            .sum()
        > MAX_NARROW_FILE_COUNT;
  }

  public int estimateHeapBytes() {
    return Stream.concat(changesets.stream(), objects.stream())
        .mapToInt(object -> OBJECT_OVERHEAD_BYTES + object.encoded().length)
        .sum();
  }

  public void writeTo(Encoder encoder) {
    encoder.writeList(changesets, StoredObject::writeTo).writeList(objects, StoredObject::writeTo);
  }

  public static FeedEvent readFrom(Decoder decoder) {
    return new FeedEvent(
        decoder.readList(StoredObject::readFrom), decoder.readList(StoredObject::readFrom));
  }
}
