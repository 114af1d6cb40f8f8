package dev.piton.cache.fetch;

import dev.piton.api.Deadline;
import dev.piton.api.Want;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.BlobId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Loads a batch of misses in one upstream request, with single flight per object across overlapping
 * batches. A request first runs its own load and only then waits for others, so loads cannot wait
 * for each other. Thread-safe.
 */
public final class ObjectLoader {
  /** An absent object, and the wants whose response starts with it. */
  record Miss(ObjectId id, List<Want> wants) {}

  /** Ends an upstream response that exceeds its {@link FetchBuffer}. */
  private static final class BufferFullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BufferFullException() {
      super(null, null, false, false);
    }
  }

  public final LongAdder missCount = new LongAdder();
  private final Upstream upstream;
  private final ObjectCache objects;
  private final Map<ObjectId, CompletableFuture<@Nullable CachedObject>> loads =
      new ConcurrentHashMap<>();

  public ObjectLoader(Upstream upstream, ObjectCache objects) {
    this.upstream = upstream;
    this.objects = objects;
  }

  /**
   * Adds {@code misses}, whose ids are distinct, to {@code fetchBuffer}: the first, and the others
   * while it has capacity. A miss whose load another request cancelled is left for the next call.
   */
  void loadMisses(List<Miss> misses, FetchBuffer fetchBuffer) {
    if (misses.isEmpty()) {
      return;
    }
    Deadline deadline = SharedLoads.beginLoad();
    Map<ObjectId, CompletableFuture<@Nullable CachedObject>> owned = new HashMap<>();
    Map<ObjectId, CompletableFuture<@Nullable CachedObject>> joined = new HashMap<>();
    List<Miss> ownMisses = new ArrayList<>();
    try {
      for (Miss miss : misses) {
        CompletableFuture<@Nullable CachedObject> load = new CompletableFuture<>();
        CompletableFuture<@Nullable CachedObject> running = loads.putIfAbsent(miss.id(), load);
        (running == null ? owned : joined).put(miss.id(), running == null ? load : running);
        // A load may have ended between the miss and the claim.
        if (running == null && !fetchBuffer.addIfPresent(objects.peekObject(miss.id()))) {
          ownMisses.add(miss);
        }
      }
      fetchMisses(ownMisses, fetchBuffer, owned);
    } catch (RuntimeException e) {
      owned.values().forEach(load -> SharedLoads.shareFailure(load, e));
      throw e;
    } finally {
      owned.forEach((id, load) -> {
        loads.remove(id, load);
        load.complete(fetchBuffer.findObject(id));
      });
    }
    List<Miss> unresolved = new ArrayList<>();
    for (Miss miss : misses) {
      CompletableFuture<@Nullable CachedObject> load = joined.get(miss.id());
      if (load != null
          && (!fetchBuffer.isFull() || miss.equals(misses.getFirst()))
          && !fetchBuffer.addIfPresent(SharedLoads.joinLoad(load, deadline, "an upstream fetch"))
          && !load.isCancelled()) {
        unresolved.add(miss);
      }
    }
    fetchMisses(unresolved, fetchBuffer, Map.of());
  }

  private void fetchMisses(
      List<Miss> misses,
      FetchBuffer fetchBuffer,
      Map<ObjectId, CompletableFuture<@Nullable CachedObject>> owned) {
    if (misses.isEmpty()) {
      return;
    }
    missCount.add(misses.size());
    try {
      fetchOnce(misses, fetchBuffer, owned);
    } catch (CorruptDataException _) {
      // The upstream verified its copy, so the damage was in transit or in memory.
      fetchOnce(misses, fetchBuffer, owned);
    }
  }

  private void fetchOnce(
      List<Miss> misses,
      FetchBuffer fetchBuffer,
      Map<ObjectId, CompletableFuture<@Nullable CachedObject>> owned) {
    List<Want> wants = new ArrayList<>(misses.size());

    for (Miss miss : misses) {
      wants.addAll(miss.wants());
    }

    List<CachedObject> received = new ArrayList<>();
    try {
      upstream
          .beginRequest()
          .fetch(
              wants,
              object -> {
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
              });
    } catch (BufferFullException _) {
      // The next buffer requests the rest.
    } finally {
      // Parents last: a walk that found a parent early would overrun this response and request its
      // children again.
      received.reversed().forEach(objects::admitObject);
    }
    Decoder.check(
        fetchBuffer.findObject(misses.getFirst().id()) != null,
        "an upstream response lacks its first object");
  }
}
