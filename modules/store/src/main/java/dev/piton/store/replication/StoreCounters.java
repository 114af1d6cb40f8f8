package dev.piton.store.replication;

import dev.piton.model.PitonException;
import java.util.concurrent.atomic.LongAdder;

/** The counters of one store since its start. Thread-safe. */
public final class StoreCounters {
  public final LongAdder batches = new LongAdder();
  public final LongAdder compareAndSwaps = new LongAdder();
  public final LongAdder changesets = new LongAdder();
  public final LongAdder conflicts = new LongAdder();
  public final LongAdder shedRequests = new LongAdder();
  public final LongAdder fetchedObjects = new LongAdder();
  public final LongAdder feedObjects = new LongAdder();

  /** Counts a shed request and returns its error. */
  public PitonException shedRequest(String message) {
    shedRequests.increment();
    return PitonException.overloaded(message);
  }
}
