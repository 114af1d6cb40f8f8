package dev.piton.cache.upstream;

import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** The upstream, with counts of the traffic to it. Thread-safe. */
public final class Upstream {
  public final LongAdder requestCount = new LongAdder();
  public final LongAdder feedRequestCount = new LongAdder();
  public final LongAdder blameCount = new LongAdder();
  public final LongAdder blameBatchCount = new LongAdder();
  public final LongAdder objectCount = new LongAdder();
  public final LongAdder objectBytes = new LongAdder();
  private final Repository repository;

  public Upstream(Repository repository) {
    this.repository = repository;
  }

  /** Counts one request, which the caller makes on the result. */
  public Repository beginRequest() {
    RequestContext.getCurrent().beginUpstreamWork();
    requestCount.increment();
    return repository;
  }

  /** Counts one request that starts or resumes the feed, which no job causes. */
  public Repository beginFeedRequest() {
    feedRequestCount.increment();
    return repository;
  }

  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    blameCount.increment();
    return runLookup(upstream -> upstream.readBlame(changeset, path));
  }

  /** Counts and makes one request, during which the caller holds no data. */
  public <T> T runLookup(Function<Repository, T> lookup) {
    Repository upstream = beginRequest();
    return SharedLoads.runLendingSlot(true, () -> lookup.apply(upstream));
  }

  /** Counts one request that warms blames, which no job waits for. */
  public BlameBatch readBlames(BlameBatch.Request request) {
    RequestContext.getCurrent().beginUpstreamWork();
    blameBatchCount.increment();
    return repository.readBlames(request);
  }

  /** Counts and caches the objects that came with a response. */
  public void admitBundle(List<StoredObject> bundle, ObjectCache cache) {
    try {
      bundle.forEach(this::recordObject);
      cache.admitObjects(bundle.stream().map(cache::verifyObject).toList());
    } catch (CorruptDataException _) {
      // The objects are optional: a fetch loads the rest, and reports the damage if it recurs.
    }
  }

  public void recordObject(StoredObject object) {
    objectCount.increment();
    objectBytes.add(object.encoded().length);
  }
}
