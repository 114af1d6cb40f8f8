package dev.piton.cache.fetch;

import static java.util.Objects.requireNonNull;

import dev.piton.api.WalkStep;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.tip.TipTracker;
import dev.piton.model.BlobId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.StoredObject;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers a fetch from the cache. Hits stream straight to the sink; at a miss, the walk pauses and
 * a {@link Window} of what follows is loaded in a few batches. Thread-safe.
 */
public final class Fetcher {
  private static final long INITIAL_UNKNOWN_SIZE_BYTES = 4 << 10;
  private static final long MIN_TRANSFER_BYTES = 32 << 20;

  private final ObjectCache objects;
  private final ObjectLoader loader;
  private final TipTracker tips;
  private final FetchPolicy policy;
  private final AtomicLong freeTransferBytes;

  public Fetcher(
      FetchPolicy policy,
      long memoryBytes,
      ObjectCache objects,
      ObjectLoader loader,
      TipTracker tips) {
    this.objects = objects;
    this.loader = loader;
    this.tips = tips;
    this.policy = policy;
    this.freeTransferBytes = new AtomicLong(Math.max(MIN_TRANSFER_BYTES, memoryBytes / 4));
  }

  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    new Fetch(wants).streamAnswer(sink);
  }

  /** Loads the first window of {@code want}, which bounds the cost of a wrong guess. */
  public void prefetch(Want want) {
    Fetch fetch = new Fetch(List.of(want));
    try (Window window = new Window(freeTransferBytes)) {
      fetch.fillWindow(window);
    }
  }

  public CachedObject readObject(ObjectId id) {
    CachedObject cached = objects.findObject(id);
    if (cached != null) {
      return cached;
    }
    try (Window window = new Window(freeTransferBytes)) {
      return new Fetch(List.of(new Want.Single(id))).fillWindow(window);
    }
  }

  private final class Fetch {
    private final FetchPolicy.FetchState policyState;
    private final Walker walker;
    private @Nullable PathSelection coldPaths;
    private @Nullable CachedObject current;

    private long unknownSizeBytes = INITIAL_UNKNOWN_SIZE_BYTES;

    Fetch(List<Want> wants) {
      this.policyState = policy.beginFetch(wants);
      this.walker = new Walker(wants, null, _ -> requireNonNull(current).getTree());
    }

    void streamAnswer(Consumer<StoredObject> sink) {
      streamObjects(objects::findObject, sink);
      while (walker.getNextId() != null) {
        try (Window window = new Window(freeTransferBytes)) {
          fillWindow(window);
          streamObjects(window::findObject, sink);
        }
        streamObjects(objects::findObject, sink);
      }
      policyState.recordCompletion();
    }

    /** Streams until the answer ends or {@code source} lacks the next object. */
    private void streamObjects(
        Function<ObjectId, @Nullable CachedObject> source, Consumer<StoredObject> sink) {
      for (WalkStep.Read step = walker.getNextStep(); step != null; step = walker.getNextStep()) {
        if (step instanceof WalkStep.Directory directory && tryStreamSubtree(directory, sink)) {
          continue;
        }
        CachedObject cached = source.apply(step.id());
        if (cached == null) {
          return;
        }
        current = cached;
        policyState.recordStep(step);
        walker.accept(cached.object());
        sink.accept(cached.object());
      }
    }

    private boolean tryStreamSubtree(WalkStep.Directory step, Consumer<StoredObject> sink) {
      List<StoredObject> answer = policyState.findSubtree(step);
      if (answer == null) {

        return false;
      }
      walker.skipStep();
      answer.forEach(sink);
      return true;
    }

    /** Returns the walk's next object, which the window then holds. */
    CachedObject fillWindow(Window window) {
      ObjectId nextId = requireNonNull(walker.getNextId());
      if (!(nextId instanceof BlobId)) {
        tips.awaitFeed();
      }
      if (coldPaths == null) {
        coldPaths = policyState.predictColdPaths();
      }
      List<ObjectLoader.Miss> misses;
      do {
        misses =
            new MissScanner(objects, window, coldPaths, unknownSizeBytes)
                .scanSteps(walker.iteratePendingSteps());
        loader.loadMisses(misses, window);
        unknownSizeBytes = window.getMeanObjectBytes(unknownSizeBytes);
      } while (!misses.isEmpty() && !(window.isFull() && window.findObject(nextId) != null));
      return requireNonNull(window.findObject(nextId));
    }
  }
}
