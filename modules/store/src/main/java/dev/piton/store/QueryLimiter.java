package dev.piton.store;

import dev.piton.api.Deadline;
import dev.piton.store.replication.StoreCounters;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the concurrency of one kind of query, so that it cannot starve Raft. Thread-safe. */
final class QueryLimiter {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_QUEUE_LENGTH = 4096;

  private final String queryName;
  private final Semaphore permits;
  private final StoreCounters counters;

  QueryLimiter(String queryName, int maxConcurrency, StoreCounters counters) {
    this.queryName = queryName;
    this.permits = new Semaphore(maxConcurrency, true);
    this.counters = counters;
  }

  <T> T runQuery(Supplier<T> query) {
    if (permits.getQueueLength() >= MAX_QUEUE_LENGTH
        || !Deadline.after(QUEUE_TIMEOUT).acquirePermits(permits, 1)) {
      throw counters.shedRequest("too many " + queryName + " queries are waiting at the store");
    }
    try {
      return query.get();
    } finally {
      permits.release();
    }
  }
}
