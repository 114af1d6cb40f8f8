package dev.piton.server.store;

import dev.piton.api.HistoryId;
import dev.piton.server.http.ServedHistory;
import dev.piton.store.Store;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store's history. An empty store cannot tell its first start from the loss of its disk, but a
 * cache that requires a history shows that the cluster has had one. Thread-safe.
 */
public final class StoreHistory implements ServedHistory {
  private static final Logger LOG = LoggerFactory.getLogger(StoreHistory.class);

  private static final String EMPTY_STORE_MESSAGE =
      "this store is empty, but a cache holds a history of its epoch. Unless another store has the"
          + " data, start this one with its disk, or restore a backup";

  private final Store store;
  private final AtomicBoolean isHistoryRequired = new AtomicBoolean();

  public StoreHistory(Store store) {
    this.store = store;
  }

  @Override
  public HistoryId getHistoryId() {
    return store.getHistoryId();
  }

  @Override
  public void recordRequiredHistory(HistoryId required) {
    if (getHistoryId().isNone()
        && !store.isHistoryIdPending()
        && !isHistoryRequired.getAndSet(true)) {
      LOG.warn(EMPTY_STORE_MESSAGE);
    }
  }

  @Override
  public Optional<String> findRejectionReason() {
    if (store.isHistoryIdPending()) {
      return Optional.of("the restored store is waiting for its first leader");
    }
    return isHistoryRequired.get() && getHistoryId().isNone()
        ? Optional.of(EMPTY_STORE_MESSAGE)
        : Optional.empty();
  }
}
