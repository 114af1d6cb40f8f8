package dev.piton.history.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.HistoryEntry;
import dev.piton.api.Repository;
import dev.piton.api.query.LogEntry;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileMode;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;

/** Turns changesets into log entries, with long messages read in batches. */
public final class LogEntries {
  /** The text in one batch of entries, beyond its first. */
  public static final int MAX_BATCH_BYTES = 4 << 20;

  /** A changeset and its id. */
  public record Header(ChangesetId id, Changeset changeset) {
    public static Header decode(StoredObject object) {
      return new Header((ChangesetId) object.id(), Changeset.decode(object));
    }
  }

  private LogEntries() {}

  public static List<Header> readHeaders(Repository repository, List<HistoryEntry> entries) {
    return repository.readObjects(entries.stream().map(HistoryEntry::changeset).toList()).stream()
        .map(Header::decode)
        .toList();
  }

  /** Returns the entries of a prefix of {@code headers} that fits in a batch, and at least one. */
  public static List<LogEntry> readEntries(Repository repository, List<Header> headers) {
    List<TreeValue> longMessages = new ArrayList<>();
    int count = 0;
    for (long sizeBytes = 0; count < headers.size() && sizeBytes < MAX_BATCH_BYTES; count++) {
      Description description = headers.get(count).changeset.description();
      sizeBytes += description.author().length();
      switch (description.message()) {
        case Text.Inline inline -> sizeBytes += inline.value().length();
        case Text.Stored stored -> {
          sizeBytes += stored.blob().sizeBytes();
          longMessages.add(new TreeValue.File(FileMode.FILE, stored.blob()));
        }
      }
    }
    BlobPrefetcher blobs = new BlobPrefetcher(repository, longMessages.stream());
    return headers.stream().limit(count).map(header -> toEntry(header, blobs)).toList();
  }

  private static LogEntry toEntry(Header header, BlobPrefetcher blobs) {
    Description description = header.changeset.description();
    String message =
        switch (description.message()) {
          case Text.Inline inline -> inline.value();
          case Text.Stored stored -> new String(blobs.readBytes(stored.blob()), UTF_8);
        };
    return new LogEntry(
        header.id, header.changeset.sequence(), description.author(), description.time(), message);
  }
}
