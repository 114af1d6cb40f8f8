package dev.piton.cache;

import static java.util.Objects.requireNonNull;

import dev.piton.api.SmallSubtrees;
import dev.piton.api.WalkStep;
import dev.piton.api.Walker;
import dev.piton.api.Want;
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
final class Fetcher {
  private static final long INITIAL_UNKNOWN_SIZE_BYTES = 4 << 10;
  private static final long MIN_TRANSFER_BYTES = 32 << 20;

  /** Each ancestor of a missing object would otherwise walk up to it again. */
  private static final int MAX_SUBTREE_FAILURE_COUNT = 4;

  private static final ColdPathPredictor.Prediction NO_PREDICTION =
      new ColdPathPredictor.Prediction(PathSelection.of(List.of()), List.of());

  private final ObjectCache objects;
  private final ObjectLoader loader;
  private final TipTracker tips;
  private final @Nullable ColdPathPredictor predictor;
  private final @Nullable SubtreeCache subtrees;
  private final AtomicLong freeTransferBytes;

  Fetcher(CacheOptions options, ObjectCache objects, ObjectLoader loader, TipTracker tips) {
    this.objects = objects;
    this.loader = loader;
    this.tips = tips;
    // The other tiers hold the whole tip, so nothing is cold there.
    this.predictor = options.tier() == Tier.HOST ? new ColdPathPredictor(objects) : null;
    // A host rarely serves one subtree twice within an answer's lifetime.
    this.subtrees =
        options.tier() == Tier.HOST ? null : new SubtreeCache(objects, options.memoryBytes() / 8);
    this.freeTransferBytes =
        new AtomicLong(Math.max(MIN_TRANSFER_BYTES, options.memoryBytes() / 4));
  }

  void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    new Fetch(wants).streamAnswer(sink);
    BundleCollector.collectChanges(objects, wants).forEach(sink);
  }

  /** Loads the first window of {@code want}, which bounds the cost of a wrong guess. */
  void prefetch(Want want) {
    Fetch fetch = new Fetch(List.of(want));
    try (Window window = new Window(freeTransferBytes)) {
      fetch.fillWindow(window);
    }
  }

  CachedObject readObject(ObjectId id) {
    CachedObject cached = objects.findObject(id);
    if (cached != null) {
      return cached;
    }
    try (Window window = new Window(freeTransferBytes)) {
      return new Fetch(List.of(new Want.Single(id))).fillWindow(window);
    }
  }

  private final class Fetch {
    private final List<Want> wants;
    private final Walker walker;
    private @Nullable PathSelection coldPaths;
    private @Nullable CachedObject current;
    private final ColdPathPredictor.Samples samples = new ColdPathPredictor.Samples();
    private int subtreeFailureCount;
    private long unknownSizeBytes = INITIAL_UNKNOWN_SIZE_BYTES;

    Fetch(List<Want> wants) {
      this.wants = wants;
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
      if (predictor != null) {
        predictor.recordFetch(wants, samples);
      }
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
        if (predictor != null) {
          samples.recordStep(step);
        }
        walker.accept(cached.object());
        sink.accept(cached.object());
      }
    }

    private boolean tryStreamSubtree(WalkStep.Directory step, Consumer<StoredObject> sink) {
      if (subtrees == null
          || subtreeFailureCount >= MAX_SUBTREE_FAILURE_COUNT
          || !SmallSubtrees.isSmall(step)) {
        return false;
      }
      List<StoredObject> answer = subtrees.findAnswer(step);
      if (answer == null) {
        subtreeFailureCount++;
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
      List<Want> hints = List.of();
      if (coldPaths == null) {
        ColdPathPredictor.Prediction prediction =
            predictor == null ? NO_PREDICTION : predictor.predictPaths(wants);
        coldPaths = prediction.coldPaths();
        hints = prediction.changes();
      }
      List<ObjectLoader.Miss> misses;
      do {
        misses =
            new MissScanner(objects, window, coldPaths, unknownSizeBytes)
                .scanSteps(walker.iteratePendingSteps());
        loader.loadMisses(misses, hints, window);
        hints = List.of();
        unknownSizeBytes = window.getMeanObjectBytes(unknownSizeBytes);
      } while (!misses.isEmpty() && !(window.isFull() && window.findObject(nextId) != null));
      return requireNonNull(window.findObject(nextId));
    }
  }
}
