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
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.Tree;
import dev.piton.model.TreeSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a page of main's changesets in batches, and retries transient failures. */
final class Changesets {
  private static final int MAX_PREFETCHED_MESSAGE_BYTES = 32 << 10;

  record Header(ChangesetId id, Changeset changeset) {}

  private Changesets() {}

  /** Returns the result of {@code lookup}, or null if that is NOT_FOUND. */
  static <T> @Nullable T findIfPresent(Retries.Request<T> lookup) throws IOException {
    try {
      return Retries.sendRequest(lookup);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  /** {@code query} must select at least one changeset. */
  static List<Header> readHistory(Repository repository, HistoryQuery query) throws IOException {
    List<ChangesetId> ids =
        Retries.sendRequest(() -> repository.readHistory(query)).stream()
            .map(HistoryEntry::changeset)
            .toList();
    if (ids.isEmpty()) {
      throw new IllegalStateException("main has no changeset for " + query);
    }
    return Retries.sendRequest(() -> repository.readObjects(ids)).stream()
        .map(object -> new Header((ChangesetId) object.id(), Changeset.decode(object)))
        .toList();
  }

  /**
   * Returns a reader of the changesets' messages, of which only a very long one costs a request.
   */
  static Function<Text, String> prefetchMessages(Repository repository, List<Header> headers) {
    Set<BlobId> ids = new HashSet<>();
    for (Header header : headers) {
      if (header.changeset().description().message() instanceof Text.Stored(BlobRef blob)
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

  static Iterator<FileChange> iterateFiles(Repository repository, FileList files) {
    return files.iterateFiles(id -> readObject(repository, id));
  }

  static TreeSource createTreeSource(Repository repository) {
    return id -> Tree.decode(readObject(repository, id));
  }

  static StoredObject readObject(Repository repository, ObjectId id) {
    try {
      return Retries.sendRequest(() -> repository.readObject(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
