package dev.piton.query.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.HistoryEntry;
import dev.piton.api.Redactions;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.api.query.LogEntry;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns changesets into log entries, with long messages read in batches. */
public final class LogEntries {
  /** Text is held as its object and as a string, of up to two bytes for each byte. */
  public static final int TEXT_FACTOR = 3;

  /** Bounds the headers of one batch, and its text. */
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** A changeset and its id. */
  public record Header(ChangesetId id, Changeset changeset) {
    public static Header decode(StoredObject object) {
      return new Header((ChangesetId) object.id(), Changeset.decode(object));
    }
  }

  private LogEntries() {}

  /** Returns the headers of a prefix of {@code entries} that fits in a batch, and at least one. */
  public static List<Header> readHeaders(Repository repository, List<HistoryEntry> entries) {
    List<Want> wants =
        entries.stream().<Want>map(entry -> new Want.Single(entry.changeset())).toList();
    BoundedFetch fetch = BoundedFetch.fetchPrefix(repository, wants, 1, MAX_BATCH_BYTES);
    RequestContext.getCurrent().holdMemory(TEXT_FACTOR * fetch.getSizeBytes());
    return fetch.getObjects().stream().map(Header::decode).toList();
  }

  /** Returns the encoded size of stored text, and the length of inline text. */
  public static long getTextBytes(Text text) {
    return switch (text) {
      case Text.Inline inline -> inline.value().length();
      case Text.Stored stored -> stored.blob().sizeBytes();
    };
  }

  /** Returns the entries of a prefix of {@code headers} that fits in a batch, and at least one. */
  public static List<LogEntry> readEntries(
      Repository repository,
      List<Header> headers,
      Function<List<Header>, Map<ChangesetId, String>> proposerReader) {
    List<TreeValue> longMessages = new ArrayList<>();
    int count = 0;
    long batchBytes = 0;
    for (Header header : headers) {
      Description description = header.changeset.description();
      long sizeBytes = description.author().length() + getTextBytes(description.message());
      if (count > 0 && batchBytes + sizeBytes > MAX_BATCH_BYTES) {
        break;
      }
      count++;
      batchBytes += sizeBytes;
      if (description.message() instanceof Text.Stored stored) {
        longMessages.add(new TreeValue.File(FileMode.FILE, stored.blob()));
      }
    }
    RequestContext.getCurrent().holdMemory(TEXT_FACTOR * batchBytes);
    BlobPrefetcher blobs = new BlobPrefetcher(repository, longMessages.stream());
    List<Header> batch = headers.subList(0, count);
    Map<ChangesetId, String> proposers = proposerReader.apply(batch);
    return batch.stream()
        .map(header ->
            toEntry(
                header,
                proposers.get(header.id),
                readMessage(header.changeset.description().message(), blobs)))
        .toList();
  }

  private static String readMessage(Text message, BlobPrefetcher blobs) {
    try {
      return switch (message) {
        case Text.Inline inline -> inline.value();
        case Text.Stored stored -> new String(blobs.readBytes(stored.blob()), UTF_8);
      };
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.REDACTED) {
        throw e;
      }
      return Redactions.MESSAGE_PLACEHOLDER;
    }
  }

  private static LogEntry toEntry(Header header, @Nullable String proposer, String message) {
    Description description = header.changeset.description();

    return new LogEntry(
        header.id,
        header.changeset.sequence(),
        header.changeset.isOnBranch(),
        description.author(),
        proposer,
        description.time(),
        message);
  }
}
