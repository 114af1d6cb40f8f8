package dev.piton.cache.fetch;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.BlobId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Loads a batch of misses in one upstream request, with single flight per object across overlapping
 * batches. A request first runs its own load and only then waits for others, so loads cannot wait
 * for each other. A batch stalls as a whole if the upstream cannot serve one part, so those who
 * need another part then leave it, and share a load only with equal requests. One whose deadline
 * comes first starts a {@link HedgedLoad}. Thread-safe.
 */
public final class ObjectLoader {
  /** An absent object, and the wants whose response starts with it. */
  record Miss(ObjectId id, List<Want> wants) {}

  /**
   * @param group {@link #ANY_REQUEST}, or the hash of the misses of the only requests that may join
   */
  private record LoadKey(ObjectId id, int group) {}

  /** The upstream request for the misses of one owner. */
  private final class Batch {
    final int missesHash;
    final int group;
    final long startNanos = System.nanoTime();
    volatile Deadline stallTime = Deadline.after(stallTimeout);

    /** The time until the first object; zero before that. */
    Duration latency = Duration.ZERO;

    Batch(int missesHash, int group) {
      this.missesHash = missesHash;
      this.group = group;
    }

    void recordObject() {
      latency = latency.isZero() ? Duration.ofNanos(System.nanoTime() - startNanos) : latency;
      stallTime = Deadline.after(stallTimeout);
    }
  }

  private static final class Load extends CompletableFuture<@Nullable CachedObject> {
    final Batch batch;

    Load(Batch batch) {
      this.batch = batch;
    }
  }

  /** Called after each loaded object, with the loads that others may be waiting for. */
  private interface ProgressListener {
    void recordProgress(Map<ObjectId, Load> owned);
  }

  /** Ends an upstream response that exceeds its {@link FetchBuffer}. */
  private static final class BufferFullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BufferFullException() {
      super(null, null, false, false);
    }
  }

  /** Carries a failure of the caller's own output past the handling of upstream failures. */
  private static final class OutputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final RuntimeException failure;

    OutputException(RuntimeException failure) {
      super(null, null, false, false);
      this.failure = failure;
    }
  }

  /** After this, a load passes on each object as it arrives. */
  private static final Duration SLOW_LOAD_TIME = Duration.ofSeconds(1);

  /** How long the output of a load's owner may delay those who joined it. */
  private static final Duration MAX_OUTPUT_TIME = Duration.ofSeconds(1);

  private static final Duration MIN_STALL_TIMEOUT = Duration.ofSeconds(2);

  private static final int ANY_REQUEST = 0;

  /** A request with more misses holds too much to wait without its slot. */
  private static final int MAX_IDLE_MISS_COUNT = 32;

  /** A hedge runs outside its request's slot, so this bounds the memory of all. */
  private static final int MAX_HEDGE_COUNT = 16;

  public final LongAdder missCount = new LongAdder();
  private final Semaphore hedgePermits = new Semaphore(MAX_HEDGE_COUNT);
  private final Upstream upstream;
  private final ObjectCache objects;
  private final Map<LoadKey, Load> loads = new ConcurrentHashMap<>();

  /**
   * A batch that receives no object for this long is stalled. It is twice the latency of the last
   * batch that succeeded, since leaving a batch of a slow upstream only adds a wait.
   */
  private volatile Duration stallTimeout = MIN_STALL_TIMEOUT;

  public ObjectLoader(Upstream upstream, ObjectCache objects) {
    this.upstream = upstream;
    this.objects = objects;
  }

  /**
   * Adds {@code misses}, whose ids are distinct, to {@code fetchBuffer}: the first, and the others
   * while it has capacity. A miss whose load another request cancelled is left for the next call.
   *
   * @param output sends what the buffer holds. A slow load calls it after each object, since only
   *     output restarts the request's deadline
   */
  void loadMisses(List<Miss> misses, FetchBuffer fetchBuffer, Runnable output) {
    if (misses.isEmpty()) {
      return;
    }
    RequestContext context = RequestContext.getCurrent();
    int missesHash = computeHash(misses);
    context.beginUpstreamWork(missesHash);
    Deadline slowTime = Deadline.after(SLOW_LOAD_TIME);
    try {
      shareLoads(
          misses,
          new Batch(missesHash, ANY_REQUEST),
          fetchBuffer,
          owned -> {
            if (slowTime.isExpired()) {
              runOutput(output, owned);
              // Gives a query's next wait its own timeout.
              context.beginUpstreamWork();
            }
          });
    } catch (OutputException e) {
      throw e.failure;
    }
  }

  /**
   * Cancels the {@code owned} loads if {@code output} blocks, so that another request claims them.
   */
  private void runOutput(Runnable output, Map<ObjectId, Load> owned) {
    CompletableFuture<Boolean> isBlocked =
        SharedLoads.startTimer(
            MAX_OUTPUT_TIME,
            () ->
                owned.forEach((id, load) -> {
                  removeLoad(id, load);
                  load.cancel(false);
                }));
    try {
      output.run();
    } catch (RuntimeException e) {
      throw new OutputException(e);
    } finally {
      isBlocked.complete(false);
    }
  }

  /** Equal for equal wants. A collision only makes two requests share a wait or a failure. */
  private static int computeHash(List<Miss> misses) {
    int hash = 0;
    for (Miss miss : misses) {
      for (Want want : miss.wants()) {
        hash =
            31 * hash
                + (want instanceof Want.Walk walk
                    ? Objects.hash(walk.root(), walk.paths().toPaths(), walk.depth())
                    : want.hashCode());
      }
    }
    return hash;
  }

  private void removeLoad(ObjectId id, Load load) {
    loads.remove(new LoadKey(id, load.batch.group), load);
  }

  private void shareLoads(
      List<Miss> misses, Batch batch, FetchBuffer fetchBuffer, ProgressListener listener) {
    Map<ObjectId, Load> owned = new HashMap<>();
    Map<ObjectId, Load> joined = new HashMap<>();
    List<Miss> ownMisses = new ArrayList<>();
    try {
      for (Miss miss : misses) {
        Load load = new Load(batch);
        Load running = loads.putIfAbsent(new LoadKey(miss.id(), batch.group), load);
        (running == null ? owned : joined).put(miss.id(), running == null ? load : running);
        // A load may have ended between the miss and the claim.
        if (running == null && !fetchBuffer.addIfPresent(objects.peekObject(miss.id()))) {
          ownMisses.add(miss);
        }
      }
      fetchMisses(
          ownMisses,
          fetchBuffer,
          owned,
          loadsById -> {
            batch.recordObject();
            listener.recordProgress(loadsById);
          });
      if (!ownMisses.isEmpty()) {
        stallTimeout = Collections.max(List.of(MIN_STALL_TIMEOUT, batch.latency.multipliedBy(2)));
      }
    } catch (RuntimeException e) {
      owned.values().forEach(load -> SharedLoads.shareFailure(load, e));
      throw e;
    } finally {
      owned.forEach((id, load) -> {
        removeLoad(id, load);
        load.complete(fetchBuffer.findObject(id));
      });
    }
    if (!joined.isEmpty()) {
      joinLoads(misses, joined, batch, fetchBuffer, listener);
    }
  }

  private void joinLoads(
      List<Miss> misses,
      Map<ObjectId, Load> joined,
      Batch batch,
      FetchBuffer fetchBuffer,
      ProgressListener listener) {
    List<Miss> unresolved = new ArrayList<>();
    List<Miss> stalled = new ArrayList<>();
    try (HedgedLoad hedge = new HedgedLoad(hedgePermits, () -> loadHedge(misses, joined, batch))) {
      for (Miss miss : misses) {
        Load load = joined.get(miss.id());
        if (load == null || (fetchBuffer.isFull() && !miss.equals(misses.getFirst()))) {
          continue;
        }
        Deadline deadline = RequestContext.getCurrent().getDeadline();
        boolean mayLeave = mayLeave(load, batch);
        CachedObject loaded =
            SharedLoads.joinLoad(
                mayLeave ? hedge.raceLoad(miss.id(), load) : load,
                deadline,
                "an upstream fetch",
                isIdle(misses, fetchBuffer),
                () -> mayLeave && !hedge.isRunning() ? load.batch.stallTime : deadline);
        if (!fetchBuffer.addIfPresent(loaded) && !load.isCancelled()) {
          boolean isStalled = !load.isDone() || load.isCompletedExceptionally();
          (mayLeave && isStalled ? stalled : unresolved).add(miss);
        }
        listener.recordProgress(Map.of());
      }
    }
    fetchMisses(unresolved, fetchBuffer, Map.of(), listener);
    loadApart(stalled, fetchBuffer, listener);
  }

  /** Returns whether {@code load} may stall or fail for a miss that {@code batch} does not have. */
  private static boolean mayLeave(Load load, Batch batch) {
    return batch.group == ANY_REQUEST && load.batch.missesHash != batch.missesHash;
  }

  /** Loads {@code misses} in a batch that only equal requests join. */
  private void loadApart(List<Miss> misses, FetchBuffer fetchBuffer, ProgressListener listener) {
    if (!misses.isEmpty()) {
      int missesHash = computeHash(misses);
      shareLoads(misses, new Batch(missesHash, missesHash | 1), fetchBuffer, listener);
    }
  }

  private FetchBuffer loadHedge(List<Miss> misses, Map<ObjectId, Load> joined, Batch batch) {
    List<Miss> pending =
        misses.stream()
            .filter(miss -> {
              Load load = joined.get(miss.id());
              return load != null && !load.isDone() && mayLeave(load, batch);
            })
            .toList();
    FetchBuffer fetchBuffer = new FetchBuffer(new AtomicLong());
    loadApart(pending, fetchBuffer, _ -> {});
    return fetchBuffer;
  }

  private void fetchMisses(
      List<Miss> misses,
      FetchBuffer fetchBuffer,
      Map<ObjectId, Load> owned,
      ProgressListener listener) {
    if (misses.isEmpty()) {
      return;
    }
    missCount.add(misses.size());
    try {
      fetchOnce(misses, fetchBuffer, owned, listener);
    } catch (CorruptDataException _) {
      // The upstream verified its copy, so the damage was in transit or in memory.
      fetchOnce(misses, fetchBuffer, owned, listener);
    }
  }

  private void fetchOnce(
      List<Miss> misses,
      FetchBuffer fetchBuffer,
      Map<ObjectId, Load> owned,
      ProgressListener listener) {
    List<Want> wants = new ArrayList<>(misses.size());

    for (Miss miss : misses) {
      wants.addAll(miss.wants());
    }

    List<CachedObject> received = new ArrayList<>();
    Repository source = upstream.beginRequest();
    RequestContext context = RequestContext.getCurrent();
    if (isIdle(misses, fetchBuffer)) {
      context.offerSlot();
    }
    try {
      source.fetch(
          wants,
          object -> {
            context.reclaimSlot();
            upstream.recordObject(object);
            CachedObject cached = objects.verifyObject(object);
            received.add(cached);
            fetchBuffer.addIfPresent(cached);
            // Those who wait for the start of a walk wake at its end, so that they do not
            // request the rest again.
            CompletableFuture<@Nullable CachedObject> load =
                object.id() instanceof BlobId ? owned.get(object.id()) : null;
            if (load != null) {
              load.complete(cached);
            }
            if (fetchBuffer.isOverflowing()) {
              throw new BufferFullException();
            }
            listener.recordProgress(owned);
          });
      // Ends the offer after a response without objects.
      context.reclaimSlot();
    } catch (BufferFullException _) {
      // The next buffer requests the rest.
    } catch (RuntimeException e) {
      context.recordFailedWait(e);
      throw e;
    } finally {
      // Parents last: a walk that found a parent early would overrun this response and request its
      // children again.
      received.reversed().forEach(objects::admitObject);
    }
    Decoder.check(
        fetchBuffer.findObject(misses.getFirst().id()) != null,
        "an upstream response lacks its first object");
  }

  private static boolean isIdle(List<Miss> misses, FetchBuffer fetchBuffer) {
    return misses.size() <= MAX_IDLE_MISS_COUNT && fetchBuffer.isNearlyEmpty();
  }
}
