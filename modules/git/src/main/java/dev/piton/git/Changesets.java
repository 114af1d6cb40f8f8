package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Blobs;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Reads a page of main's changesets in batches. */
final class Changesets {
  private static final int MAX_PREFETCHED_MESSAGE_BYTES = 32 << 10;

  private Changesets() {}

  /** {@code query} must select at least one changeset. */
  static List<Changeset> readHistory(Repository repository, HistoryQuery query) {
    List<ChangesetId> ids =
        repository.readHistory(query).stream().map(HistoryEntry::changeset).toList();
    if (ids.isEmpty()) {
      throw new IllegalStateException("main has no changeset for " + query);
    }
    return repository.readObjects(ids).stream().map(Changeset::decode).toList();
  }

  /**
   * Returns a reader of the changesets' messages, of which only a very long one costs a request.
   */
  static Function<Text, String> prefetchMessages(
      Repository repository, List<Changeset> changesets) {
    Set<BlobId> ids = new HashSet<>();
    for (Changeset changeset : changesets) {
      if (changeset.description().message() instanceof Text.Stored(BlobRef blob)
          && blob.sizeBytes() <= MAX_PREFETCHED_MESSAGE_BYTES) {
        ids.add(blob.id());
      }
    }
    Map<ObjectId, StoredObject> objects = new HashMap<>();
    repository.readObjects(ids).forEach(object -> objects.put(object.id(), object));
    return text -> {
      StoredObject object =
          text instanceof Text.Stored(BlobRef blob) ? objects.get(blob.id()) : null;
      return object == null ? Blobs.readText(repository, text) : new String(object.decode(), UTF_8);
    };
  }
}
