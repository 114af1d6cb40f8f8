package dev.piton.store.replication;

import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.LogReader;
import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.storage.ObjectExchange.ObjectSource;
import dev.piton.store.storage.WriteRetention;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Examines the writes in log entries without applying them. */
public final class LoggedWrites {
  private static final Logger LOG = LoggerFactory.getLogger(LoggedWrites.class);

  private LoggedWrites() {}

  /**
   * Saves in {@code directory} each of {@code entries} with a write that {@code snapshot} lacks.
   * Returns whether there was one.
   */
  public static boolean retainEntries(Path directory, Path snapshot, Stream<CommittedEntry> entries)
      throws IOException {
    try (var retention = new WriteRetention(directory, snapshot)) {
      boolean hasRetained = false;
      for (Iterator<CommittedEntry> iterator = entries.iterator(); iterator.hasNext(); ) {
        CommittedEntry entry = iterator.next();
        if (!StoreCommand.decode(entry.data()).isInSnapshot(retention)) {
          retention.retainFile(
              "entry-" + entry.index() + "-" + Digest.compute(entry.data()),
              Stream.of(entry.data()));
          hasRetained = true;
        }
      }
      return hasRetained;
    } catch (PitonException | UncheckedIOException e) {
      throw new IOException(
          "cannot retain the entries that the snapshot lacks: " + e.getMessage(), e);
    }
  }

  /** Returns the stored form of the object {@code id} from one of {@code entries}. */
  static byte[] readObject(ObjectId id, Stream<CommittedEntry> entries) throws IOException {
    return entries
        .flatMap(entry -> StoreCommand.decode(entry.data()).streamObjects())
        .filter(object -> object.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IOException("the log lacks " + id.describe()))
        .encoded();
  }

  /** Returns a source on the entries of {@code log} after {@code index}. */
  static ObjectSource createSource(LogReader log, long index) {
    return (ids, sink) -> {
      try {
        var _ =
            log.streamEntriesAfter(index)
                .flatMap(entry -> StoreCommand.decode(entry.data()).streamObjects())
                .filter(object -> ids.contains(object.id()))
                .allMatch(sink);
      } catch (UncheckedIOException e) {
        LOG.debug("cannot read objects from the log", e);
      }
    };
  }
}
