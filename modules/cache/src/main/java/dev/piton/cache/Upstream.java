package dev.piton.cache;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.StoredObject;
import java.util.concurrent.atomic.LongAdder;

/** The tier above, with counts of the traffic to it. Thread-safe. */
final class Upstream {
  final LongAdder requestCount = new LongAdder();
  final LongAdder feedRequestCount = new LongAdder();
  final LongAdder objectCount = new LongAdder();
  final LongAdder objectBytes = new LongAdder();
  private final Repository repository;

  Upstream(Repository repository) {
    this.repository = repository;
  }

  /** Counts one request, which the caller makes on the result. */
  Repository beginRequest() {
    RequestContext.getCurrent().beginUpstreamWork();
    requestCount.increment();
    return repository;
  }

  /** Counts one request that starts or resumes the feed, which no job causes. */
  Repository beginFeedRequest() {
    feedRequestCount.increment();
    return repository;
  }

  int getFeedSourceCount() {
    return repository.getFeedSourceCount();
  }

  void recordObject(StoredObject object) {
    objectCount.increment();
    objectBytes.add(object.encoded().length);
  }
}
