package dev.piton.server.store;

import dev.piton.api.HistoryId;
import dev.piton.config.NodeConfig;
import dev.piton.model.PitonException;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import dev.piton.server.http.ServedHistory;
import dev.piton.store.Store;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store's history. An empty store cannot tell its first start from the loss of its disk, so it
 * serves nothing until it gets a history from its peers or from {@code piton cluster init}.
 * Thread-safe.
 */
public final class StoreHistory implements ServedHistory {
  private static final Logger LOG = LoggerFactory.getLogger(StoreHistory.class);
  private static final String EMPTY_STORE_MESSAGE =
      "this store is empty, and waits for the history of its peers. If the deployment is new, run"
          + " `piton cluster init DIR`";

  /** With {@code checkOnly}, the store only reports whether it would refuse. */
  record InitRequest(boolean checkOnly) {}

  private final NodeConfig config;
  private final Store store;
  private final AtomicBoolean mayBeginLog;
  private final AtomicBoolean isEpochRecorded = new AtomicBoolean();

  /** A cluster of release 0.6.0 that was never written has a log, but no history id. */
  private final boolean hasStartedEmpty;

  /** {@code mayBeginLog} is the one in the options of the store's log. */
  public StoreHistory(NodeConfig config, Store store, AtomicBoolean mayBeginLog) {
    this.config = config;
    this.store = store;
    this.mayBeginLog = mayBeginLog;
    hasStartedEmpty = store.getLog().getStatus().lastLogIndex() == 0;
    if (hasStartedEmpty && store.isHistoryIdPending()) {
      mayBeginLog.set(true); // The restored backup had no log entry.
    } else if (hasStartedEmpty) {
      LOG.info(EMPTY_STORE_MESSAGE);
    }
  }

  @Override
  public HistoryId getHistoryId() {
    return store.getHistoryId();
  }

  /** True after a crash before the database's first flush. */
  @Override
  public boolean isAwaitingReplay() {
    return !hasStartedEmpty && !store.isHistoryIdPending() && getHistoryId().isNone();
  }

  @Override
  public Optional<String> findRejectionReason() {
    if (store.isHistoryIdPending()) {
      return Optional.of("the restored store is waiting for its first leader");
    }
    return hasStartedEmpty && getHistoryId().isNone()
        ? Optional.of(EMPTY_STORE_MESSAGE)
        : Optional.empty();
  }

  /** Records once that the epoch has a history on this machine. It never blocks. */
  public void recordStartedEpoch() {
    if (!getHistoryId().isNone() && !isEpochRecorded.getAndSet(true)) {
      Thread.ofPlatform().name("epoch-writer").daemon().start(() -> UsedEpochs.recordStart(config));
    }
  }

  public Route createInitRoute() {
    return Route.ofPost("/v1/stores/init", RequestClass.LAND, this::serveInit);
  }

  /** Lets an empty store vote, and makes a leader commit the history's id. */
  private void serveInit(Exchange exchange) throws IOException {
    InitRequest request = exchange.readAdminBody(InitRequest.class);
    boolean needsPermit =
        getHistoryId().isNone()
            && !mayBeginLog.get()
            && store.getLog().getStatus().lastLogIndex() == 0;
    if (needsPermit && UsedEpochs.hasStarted(config)) {
      throw PitonException.invalidRequest(
          "store=%s has had a history in epoch=%s".formatted(config.name(), config.epoch()));
    }
    if (!request.checkOnly()) {
      if (needsPermit) {
        mayBeginLog.set(true);
      } else if (getHistoryId().isNone() && store.getStatus().isLeader()) {
        store.commitEmptyEntry();
      }
    }
    exchange.setOutcome("history=" + getHistoryId());
    exchange.sendJson(Map.of());
  }
}
