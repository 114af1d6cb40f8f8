package dev.piton.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.HistoryId;
import dev.piton.client.transport.HistoryTracker;
import dev.piton.config.DataDirectory;
import dev.piton.io.BackgroundThreads;
import dev.piton.io.FileOperations;
import dev.piton.server.http.ServedHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one history whose state a cache holds: the first that an upstream node reports. It is
 * recorded in the data directory, so that it outlasts a restart. Thread-safe.
 */
final class CacheHistory implements ServedHistory, HistoryTracker {
  private static final Logger LOG = LoggerFactory.getLogger(CacheHistory.class);
  private static final String FILE_NAME = "history";

  private final @Nullable Path file;
  private final String epoch;

  /** Whether the disk may have objects of a history that was not recorded. */
  private final boolean hasUnrecordedState;

  private final CompletableFuture<HistoryId> replacement = new CompletableFuture<>();
  private volatile HistoryId pinnedId = HistoryId.NONE;

  /** Passed upstream until a history is pinned, so that a new cache protects those below it. */
  private volatile HistoryId requiredId = HistoryId.NONE;

  private @Nullable Thread writer;

  private CacheHistory(@Nullable Path file, String epoch, boolean hasUnrecordedState) {
    this.file = file;
    this.epoch = epoch;
    this.hasUnrecordedState = hasUnrecordedState;
  }

  static CacheHistory createInMemory(HistoryId id) {
    CacheHistory history = new CacheHistory(null, "", false);
    history.observeHistoryId(id);
    return history;
  }

  /**
   * Reads the record beside {@code stateDirectory}.
   *
   * @param replacementId unless {@code NONE}, replaces the record, after the state is deleted
   */
  static CacheHistory open(Path stateDirectory, String epoch, HistoryId replacementId)
      throws IOException {
    Path file = stateDirectory.resolveSibling(FILE_NAME);
    if (!replacementId.isNone()) {
      FileOperations.deleteRecursively(stateDirectory);
      DataDirectory.createStateDirectory(stateDirectory);
      writeRecord(file, epoch, replacementId);
    }
    CacheHistory history =
        new CacheHistory(file, epoch, !FileOperations.listDirectory(stateDirectory).isEmpty());
    history.pinnedId = parseRecord(RecordFile.readText(file), epoch);
    if (history.pinnedId.isNone() && Files.isRegularFile(file)) {
      // Release 0.4.0 wrote no checksum.
      history.pinnedId = parseRecord(Files.readString(file, ISO_8859_1), epoch);
      if (!history.pinnedId.isNone()) {
        history.savePinnedId();
      }
    }
    return history;
  }

  private static HistoryId parseRecord(String text, String epoch) {
    return text.startsWith(epoch)
        ? requireNonNullElse(
            HistoryId.tryParse(text.substring(epoch.length()).strip()), HistoryId.NONE)
        : HistoryId.NONE;
  }

  private static void writeRecord(Path file, String epoch, HistoryId id) throws IOException {
    RecordFile.writeText(file, epoch + " " + id);
  }

  @Override
  public HistoryId getHistoryId() {
    HistoryId pinned = pinnedId;
    return pinned.isNone() ? requiredId : pinned;
  }

  @Override
  public void recordRequiredHistory(HistoryId required) {
    if (getHistoryId().isNone()) {
      requiredId = required;
    }
  }

  @Override
  public Optional<String> findRejectionReason() {
    return replacement.isDone()
        ? Optional.of("the stores were restored, and this cache is dropping its state")
        : Optional.empty();
  }

  @Override
  public void observeHistoryId(HistoryId reported) {
    if (!reported.isNone() && !reported.equals(pinnedId)) {
      observeOtherHistory(reported);
    }
  }

  private synchronized void observeOtherHistory(HistoryId reported) {
    if (reported.replacesHistory(pinnedId) && (!pinnedId.isNone() || hasUnrecordedState)) {
      replacement.complete(reported);
    } else if (pinnedId.isNone() && !replacement.isDone()) {
      pinnedId = reported;
      // The caller is a thread of the transport, and the disk may hang.
      writer = BackgroundThreads.startLoop("history-writer", this::savePinnedId);
    }
  }

  private void savePinnedId() {
    try {
      if (file != null) {
        writeRecord(file, epoch, pinnedId);
      }
    } catch (IOException e) {
      LOG.warn("cannot record history={} in file={}: {}", pinnedId, file, e.toString());
    }
  }

  /** Completes with the history of a later restore. The cache must then be opened anew. */
  CompletableFuture<HistoryId> getReplacement() {
    return replacement;
  }

  /** Returns once no write of the record is in progress. */
  void awaitRecord() throws InterruptedException {
    Thread current;
    synchronized (this) {
      current = writer;
    }
    if (current != null) {
      current.join();
    }
  }
}
