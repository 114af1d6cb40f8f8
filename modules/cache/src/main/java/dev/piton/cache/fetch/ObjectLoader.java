package dev.piton.cache.fetch;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.cache.fetch.Batch.Load;
import dev.piton.cache.fetch.Batch.LoadKey;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.BlobId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Loads a batch of misses in one upstream request, with single flight per object across overlapping
 * batches. A request first runs its own load and only then waits for others, so loads cannot wait
 * for each other. A batch stalls as a whole if the upstream cannot serve one part, so those who
 * need another part then leave it, and share a load only with equal requests. One whose deadline
 * comes first starts a {@link HedgedLoad}. Thread-safe.
 */
public final class ObjectLoader {
  private static final Duration MIN_STALL_TIMEOUT = Duration.ofSeconds(2);

  /** After this, a request that waits for other batches delivers each object as it arrives. */
  private static final Duration SLOW_JOIN_TIME = Duration.ofSeconds(1);

  /** How long a small request follows a stream that advances at the pace of another client. */
  private static final Duration PACED_JOIN_TIME = Duration.ofMillis(100);

  /** A request with more misses holds too much to wait without its slot. */
  private static final int MAX_IDLE_MISS_COUNT = 32;

  /** A hedge runs outside its request's slot, so this bounds the memory of all. */
  private static final int MAX_HEDGE_COUNT = 16;

  /** The unread data of 14 streams stops an upstream connection. */
  private static final int MAX_BLOCKING_STREAM_COUNT = 6;

  public final LongAdder missCount = new LongAdder();
  private final Semaphore hedgePermits = new Semaphore(MAX_HEDGE_COUNT);
  private final Semaphore streamPermits = new Semaphore(MAX_BLOCKING_STREAM_COUNT);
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

  /** Returns whether a stream is about to bring {@code id}, and probably what follows it. */
  boolean isStreaming(ObjectId id, Delivery delivery) {
    Load load = loads.get(new LoadKey(id, Batch.ANY_REQUEST));
    return load != null && load.batch.isStream && !delivery.hasLeftStream(load.batch);
  }

  /**
   * Loads {@code misses}, whose ids are distinct, into {@code fetchBuffer} and the cache. It may
   * leave any of them for the next call.
   */
  void loadMisses(List<Miss> misses, FetchBuffer fetchBuffer, Delivery delivery) {
    if (misses.isEmpty()) {
      return;
    }
    int missesHash = Miss.computeHash(misses);
    RequestContext.getCurrent().beginUpstreamWork(missesHash);
    try {
      new Loading(fetchBuffer, delivery).shareLoads(misses, missesHash, Batch.ANY_REQUEST);
    } catch (WindowedResponse.OutputException e) {
      throw e.failure;
    }
  }

  /** One call of {@link #loadMisses}. Not thread-safe. */
  private final class Loading {
    private final FetchBuffer fetchBuffer;
    private final Delivery delivery;
    private final Deadline slowTime = Deadline.after(SLOW_JOIN_TIME);
    private final Deadline pacedLeaveTime = Deadline.after(PACED_JOIN_TIME);

    Loading(FetchBuffer fetchBuffer, Delivery delivery) {
      this.fetchBuffer = fetchBuffer;
      this.delivery = delivery;
    }

    void shareLoads(List<Miss> misses, int missesHash, int group) {
      Batch batch = new Batch(loads, missesHash, group, stallTimeout);
      batch.isStream = misses.stream().mapToLong(Miss::sizeBytes).sum() > Batch.CLAIM_BYTES;
      batch.isPaced = delivery.mayBlock();
      Map<Miss, Load> joined = new LinkedHashMap<>();
      try {
        fetchMisses(claimMisses(misses, batch, joined), batch);
      } catch (RuntimeException e) {
        batch.shareFailure(e);
        throw e;
      } finally {
        batch.releaseClaims(fetchBuffer, true);
      }
      // After a stream, the fetch may have passed the joined objects.
      if (!joined.isEmpty() && !fetchBuffer.isDeliveryDue()) {
        joinLoads(joined, batch);
      }
    }

    /** Returns the misses that {@code batch} requests, and adds the others to {@code joined}. */
    private List<Miss> claimMisses(List<Miss> misses, Batch batch, Map<Miss, Load> joined) {
      List<Miss> ownMisses = new ArrayList<>();
      long sizeBytes = 0;
      for (Miss miss : misses) {
        boolean isFirst = sizeBytes == 0;
        Load running = sizeBytes <= Batch.CLAIM_BYTES ? batch.claimObject(miss.id()) : null;
        sizeBytes += miss.sizeBytes();
        if (running != null
            && !delivery.hasLeftStream(running.batch)
            && (isFirst || !batch.isStream)) {
          joined.put(miss, running);
          if (isFirst && (batch.isStream || running.batch.isStream)) {
            break;
          }
        } else if (!objects.hasObject(miss.id())) {
          ownMisses.add(miss);
        } else if (isFirst) {
          // A load has ended since the scan, so the other misses are out of date too.
          if (fetchBuffer.addIfPresent(objects.findObject(miss.id()))) {
            break;
          }
          ownMisses.add(miss);
        } else if (!(miss.id() instanceof BlobId) && objects.findObject(miss.id()) == null) {
          // The index has the tree, but a read fails. A blob comes up again as the first miss.
          ownMisses.add(miss);
        }
      }
      return ownMisses;
    }

    private void joinLoads(Map<Miss, Load> joined, Batch batch) {
      List<Miss> unresolved = new ArrayList<>();
      List<Miss> stalled = new ArrayList<>();
      boolean isIdle = joined.size() <= MAX_IDLE_MISS_COUNT;
      try (HedgedLoad hedge = new HedgedLoad(hedgePermits, () -> loadHedge(joined, batch))) {
        joined.forEach((miss, load) -> {
          if (fetchBuffer.isFull() && fetchBuffer.isDeliveryDue()) {
            return;
          }
          Deadline deadline = RequestContext.getCurrent().getDeadline();
          boolean mayLeave = mayLeave(load, batch);
          CachedObject loaded =
              SharedLoads.joinLoad(
                  mayLeave ? hedge.raceLoad(miss.id(), load) : load,
                  deadline,
                  "an upstream fetch",
                  isIdle && fetchBuffer.isNearlyEmpty(),
                  () -> mayLeave && !hedge.isRunning() ? getLeaveTime(load.batch) : deadline);
          if (!fetchBuffer.addIfPresent(loaded) && !load.isCancelled()) {
            if (mayLeave && (!load.isDone() || load.isCompletedExceptionally())) {
              stalled.add(miss);
              if (isPacedByAnother(load.batch)) {
                delivery.leaveStream(load.batch);
              }
            } else if (!load.batch.isStream) {
              unresolved.add(miss);
            }
          }
          if (load.batch.isStream || slowTime.isExpired()) {
            fetchBuffer.markStreamed();
          }
          if (slowTime.isExpired() && delivery.deliverObjects()) {
            RequestContext.getCurrent().beginUpstreamWork();
          }
        });
      }
      loadApart(unresolved, false);
      loadApart(stalled, true);
    }

    private Deadline getLeaveTime(Batch joinedBatch) {
      return isPacedByAnother(joinedBatch) ? pacedLeaveTime : joinedBatch.stallTime;
    }

    /** Returns whether a large request's client would set the pace of more urgent work. */
    private boolean isPacedByAnother(Batch joinedBatch) {
      return joinedBatch.isPaced
          && joinedBatch.isStream
          && (delivery.isPreload() || RequestContext.getCurrent().isSmall());
    }

    /** Loads {@code misses} in a batch that only equal requests join, or none. */
    private void loadApart(List<Miss> misses, boolean isShared) {
      if (misses.isEmpty()) {
        return;
      }
      int missesHash = Miss.computeHash(misses);
      if (isShared) {
        shareLoads(misses, missesHash, missesHash | 1);
      } else {
        fetchMisses(
            misses, new Batch(new ConcurrentHashMap<>(), missesHash, missesHash | 1, stallTimeout));
      }
    }

    private void fetchMisses(List<Miss> misses, Batch batch) {
      if (misses.isEmpty()) {
        return;
      }
      missCount.add(misses.size());
      try {
        fetchOnce(misses, batch);
      } catch (CorruptDataException _) {
        // The upstream verified its copy, so the damage was in transit or in memory.
        fetchOnce(misses, batch);
      }
      stallTimeout =
          Collections.max(List.of(MIN_STALL_TIMEOUT, batch.getLatency().multipliedBy(2)));
    }

    private void fetchOnce(List<Miss> misses, Batch batch) {
      List<Want> wants = new ArrayList<>(misses.size());
      misses.forEach(miss -> wants.addAll(miss.wants()));
      Repository source = upstream.beginRequest();
      RequestContext context = RequestContext.getCurrent();
      if (misses.size() <= MAX_IDLE_MISS_COUNT && fetchBuffer.isNearlyEmpty()) {
        context.offerSlot();
      }
      try (WindowedResponse response =
          new WindowedResponse(objects, wants, batch, fetchBuffer, delivery, streamPermits)) {
        Consumer<StoredObject> sink =
            object -> {
              if (response.isEmpty()) {
                context.reclaimSlot();
              }
              upstream.recordObject(object);
              response.addObject(objects.verifyObject(object));
            };
        if (!batch.isStream) {
          source.fetch(wants, sink);
        } else if (delivery.isPreload()) {
          source.preload(wants, sink);
        } else {
          source.fetchLarge(wants, sink);
        }
        // Ends the offer after a response without objects.
        context.reclaimSlot();
        response.checkComplete();
      } catch (WindowedResponse.ReadAheadException _) {
        // The next pass requests the rest.
      } catch (RuntimeException e) {
        context.recordFailedWait(e);
        throw e;
      }
    }
  }

  /** Returns whether {@code load} may stall or fail for a miss that {@code batch} does not have. */
  private static boolean mayLeave(Load load, Batch batch) {
    return batch.group == Batch.ANY_REQUEST && load.batch.missesHash != batch.missesHash;
  }

  private FetchBuffer loadHedge(Map<Miss, Load> joined, Batch batch) {
    List<Miss> pending =
        joined.entrySet().stream()
            .filter(entry -> !entry.getValue().isDone() && mayLeave(entry.getValue(), batch))
            .map(Map.Entry::getKey)
            .toList();
    FetchBuffer fetchBuffer =
        new FetchBuffer((pending.isEmpty() ? joined.keySet() : pending).iterator().next().id());
    new Loading(fetchBuffer, Delivery.NONE).loadApart(pending, true);
    return fetchBuffer;
  }
}
