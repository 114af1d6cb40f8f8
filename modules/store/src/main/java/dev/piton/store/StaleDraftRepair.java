package dev.piton.store;

import dev.piton.api.Deadline;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.store.entry.SupersedeDraftsCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.DraftIndexWriter;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supersedes the drafts that earlier releases left open against {@link ChangeRules}. A store does
 * so once, when it first leads. A migration could not, because replicas migrate at different log
 * positions. Thread-safe.
 */
final class StaleDraftRepair implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StaleDraftRepair.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final ChangeRules rules;
  private final LogClient logClient;
  private final Thread thread = BackgroundThreads.createLoop("piton-draft-repair", this::runLoop);

  StaleDraftRepair(Storage storage, LogClient logClient) {
    this.rules = new ChangeRules(storage);
    this.logClient = logClient;
    thread.start();
  }

  private void runLoop() {
    while (!thread.isInterrupted()) {
      try {
        Deadline.after(POLL_INTERVAL).sleepUntilExpired();
        if (logClient.isLeader() && !logClient.getHistoryId().isNone()) {
          repairDrafts();
          return;
        }
      } catch (PitonException e) {
        LOGGER.debug("the repair of open drafts is postponed: {}", e.getMessage());
      }
    }
  }

  private void repairDrafts() {
    logClient.awaitReadIndex();
    rules
        .streamStaleOpenDrafts()
        .gather(Gatherers.windowFixed(DraftIndexWriter.MAX_SUPERSEDED_COUNT))
        .forEach(this::supersedeDrafts);
  }

  private void supersedeDrafts(List<ChangesetId> drafts) {
    LogClient.awaitApplied(
        logClient.proposeEntry(new SupersedeDraftsCommand(drafts), null), LogClient.COMMIT_TIMEOUT);
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
