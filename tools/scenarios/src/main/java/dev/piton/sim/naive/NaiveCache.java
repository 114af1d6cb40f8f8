package dev.piton.sim.naive;

import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A pull-through object cache with no feed, no single flight and no server-side walk: every miss is
 * its own request. It never evicts, so the workload must bound its size. Thread-safe.
 */
final class NaiveCache {
  private final Function<ObjectId, StoredObject> upstream;
  private final Map<ObjectId, StoredObject> objects = new ConcurrentHashMap<>();
  private final LongAdder missCount = new LongAdder();

  NaiveCache(Function<ObjectId, StoredObject> upstream) {
    this.upstream = upstream;
  }

  /** As {@link Repository#fetch}. */
  void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    Walker.serveFetch(wants, this::readObject, Tree::decode, sink);
  }

  /** Returns the number of upstream requests so far, each for one object. */
  long getMissCount() {
    return missCount.sum();
  }

  private StoredObject readObject(ObjectId id) {
    StoredObject object = objects.get(id);
    if (object == null) {
      missCount.increment();
      object = upstream.apply(id);
      objects.put(id, object);
    }
    return object;
  }
}
