package dev.piton.cache.fetch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.SmallSubtrees;
import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The responses to walks of whole small subtrees, so that a checkout costs one lookup per subtree
 * instead of one per object. A response depends only on the tree's id, and refers to the objects of
 * the {@link ObjectCache} without copying them. Thread-safe.
 */
public final class SubtreeCache implements FetchPolicy {
  /** Each ancestor of a missing object would otherwise walk up to it again. */
  private static final int MAX_FAILURE_COUNT = 4;

  private static final int OBJECT_OVERHEAD_BYTES = 100;

  /** A hit is not a use of the objects; rebuilding the response is, and keeps them in memory. */
  private static final Duration LIFETIME = Duration.ofSeconds(10);

  private final ObjectCache objects;
  private final Cache<TreeId, List<StoredObject>> responses;

  /** A response keeps evicted objects reachable, so their bytes count toward {@code maxBytes}. */
  public SubtreeCache(ObjectCache objects, long maxBytes) {
    this.objects = objects;
    responses =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<TreeId, List<StoredObject>>weigher((_, response) -> estimateHeapBytes(response))
            .expireAfterWrite(LIFETIME)
            .executor(Runnable::run)
            .build();
  }

  @Override
  public FetchState beginFetch(List<Want> wants) {
    return new FetchState() {
      private int failureCount;

      @Override
      public @Nullable List<StoredObject> findSubtree(WalkStep.Directory step) {
        if (failureCount >= MAX_FAILURE_COUNT || !SmallSubtrees.isSmall(step)) {
          return null;
        }
        List<StoredObject> response = findResponse(step);
        if (response == null) {
          failureCount++;
        }
        return response;
      }
    };
  }

  /**
   * Returns the objects of a small {@code step} and of all that follows from it, or null if one is
   * not local or they are too many.
   */
  private @Nullable List<StoredObject> findResponse(WalkStep.Directory step) {
    List<StoredObject> response = responses.getIfPresent(step.id());
    if (response != null) {
      objects.memoryHitCount.add(response.size());
      return response;
    }
    response = new ArrayList<>(2 * (int) step.fileCount());
    if (collectObjects(step, response)) {
      objects.memoryHitCount.add(response.size());
    } else {
      response = objects.hasDisk() ? SmallSubtrees.readInParallel(step, this::findExpansion) : null;
    }
    if (response != null) {
      responses.put(step.id(), response);
    }
    return response;
  }

  private SmallSubtrees.@Nullable Expansion findExpansion(WalkStep.Read step) {
    CachedObject cached = objects.findObject(step.id());
    return cached == null
        ? null
        : new SmallSubtrees.Expansion(cached.object(), cached.expandStep(step));
  }

  /** Looks only in memory, where a lookup costs less than handing it to another thread. */
  private boolean collectObjects(WalkStep.Read step, List<StoredObject> response) {
    CachedObject cached =
        response.size() < SmallSubtrees.MAX_OBJECT_COUNT ? objects.findInMemory(step.id()) : null;
    if (cached == null) {
      return false;
    }
    response.add(cached.object());
    for (WalkStep child : cached.expandStep(step)) {
      if (child instanceof WalkStep.Read read && !collectObjects(read, response)) {
        return false;
      }
    }
    return true;
  }

  private static int estimateHeapBytes(List<StoredObject> response) {
    int sizeBytes = 0;
    for (StoredObject object : response) {
      sizeBytes += OBJECT_OVERHEAD_BYTES + object.encoded().length;
    }
    return sizeBytes;
  }
}
