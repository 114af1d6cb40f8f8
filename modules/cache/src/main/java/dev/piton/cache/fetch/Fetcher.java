package dev.piton.cache.fetch;

import static java.util.Objects.requireNonNull;

import dev.piton.api.RequestContext;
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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves a fetch from the cache. Hits stream straight to the sink; at a miss, the walk pauses and a
 * {@link FetchBuffer} of what follows is loaded in a few batches. Thread-safe.
 */
public final class Fetcher {
  private static final long INITIAL_UNKNOWN_SIZE_BYTES = 4 << 10;
  private static final int MAX_SCANNED_STEP_COUNT = 16_384;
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
    new Fetch(wants).streamResponse(sink);
  }

  /** Omits the first {@code skipCount} objects, and loads no content for them. */
  public void resumeFetch(List<Want> wants, long skipCount, Consumer<StoredObject> sink) {
    Fetch fetch = new Fetch(wants);
    fetch.skipObjects(skipCount);
    fetch.streamResponse(sink);
  }

  /** Loads the first buffer of {@code want}, which bounds the cost of a misprediction. */
  public void prefetch(Want want) {
    Fetch fetch = new Fetch(List.of(want));
    try (FetchBuffer fetchBuffer = new FetchBuffer(freeTransferBytes)) {
      fetch.fillBuffer(fetchBuffer, () -> {});
    }
  }

  public CachedObject readObject(ObjectId id) {
    CachedObject cached = objects.findObject(id);
    if (cached != null) {
      return cached;
    }
    try (FetchBuffer fetchBuffer = new FetchBuffer(freeTransferBytes)) {
      return new Fetch(List.of(new Want.Single(id))).fillBuffer(fetchBuffer, () -> {});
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

    void streamResponse(Consumer<StoredObject> sink) {
      streamObjects(objects::findObject, sink);
      while (walker.getNextId() != null) {
        try (FetchBuffer fetchBuffer = new FetchBuffer(freeTransferBytes)) {
          Runnable output = () -> streamObjects(fetchBuffer::findObject, sink);
          fillBuffer(fetchBuffer, output);
          output.run();
        }
        streamObjects(objects::findObject, sink);
      }
      policyState.recordCompletion();
    }

    void skipObjects(long skipCount) {
      long remainingCount = skipPresentObjects(skipCount, objects::findObject);
      while (remainingCount > 0 && walker.getNextId() != null) {
        try (FetchBuffer fetchBuffer = new FetchBuffer(freeTransferBytes)) {
          fillBuffer(fetchBuffer, listMetadataSteps(remainingCount), () -> {});
          remainingCount = skipPresentObjects(remainingCount, fetchBuffer::findObject);
        }
        remainingCount = skipPresentObjects(remainingCount, objects::findObject);
      }
    }

    /** Returns how many objects remain to be skipped when {@code source} lacks one. */
    private long skipPresentObjects(
        long skipCount, Function<ObjectId, @Nullable CachedObject> source) {
      long remainingCount = skipCount;
      for (WalkStep.Read step = walker.getNextStep();
          step != null && remainingCount > 0;
          step = walker.getNextStep()) {
        if (step instanceof WalkStep.Leaf) {
          walker.skipStep();
        } else {
          RequestContext.getCurrent().checkDeadline();
          current = source.apply(step.id());
          if (current == null) {
            break;
          }
          walker.accept(current.object());
        }
        remainingCount--;
      }
      return remainingCount;
    }

    /** Returns the next steps of the walk, changed so that they read no content. */
    private List<WalkStep> listMetadataSteps(long maxCount) {
      List<WalkStep> steps = new ArrayList<>();
      Iterator<WalkStep> pending = walker.iteratePendingSteps();
      for (long count = 0;
          count < Math.min(maxCount, MAX_SCANNED_STEP_COUNT) && pending.hasNext();
          count++) {
        switch (pending.next()) {
          case WalkStep.Header step ->
              steps.add(new WalkStep.Header(step.id(), step.paths(), omitContent(step.depth())));
          case WalkStep.Directory step ->
              steps.add(
                  new WalkStep.Directory(
                      step.id(),
                      step.fileCount(),
                      step.sizeBytes(),
                      step.path(),
                      step.paths(),
                      omitContent(step.depth())));
          case WalkStep.Chunks step -> steps.add(new WalkStep.Leaf(step.id(), -1));
          default -> {}
        }
      }
      return steps;
    }

    private static Want.Depth omitContent(Want.Depth depth) {
      return depth == Want.Depth.CONTENT ? Want.Depth.TREES : depth;
    }

    /** Streams until the response ends or {@code source} lacks the next object. */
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
      List<StoredObject> response = policyState.findSubtree(step);
      if (response == null) {

        return false;
      }
      walker.skipStep();
      response.forEach(sink);
      return true;
    }

    /** Returns the walk's next object, which the buffer then holds. */
    CachedObject fillBuffer(FetchBuffer fetchBuffer, Runnable output) {
      return fillBuffer(fetchBuffer, walker::iteratePendingSteps, output);
    }

    /** {@code steps} start with the walk's next object. */
    private CachedObject fillBuffer(
        FetchBuffer fetchBuffer, Iterable<WalkStep> steps, Runnable output) {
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
            new MissScanner(objects, fetchBuffer, coldPaths, unknownSizeBytes)
                .scanSteps(steps.iterator());
        loader.loadMisses(misses, fetchBuffer, output);
        unknownSizeBytes = fetchBuffer.getMeanObjectBytes(unknownSizeBytes);
      } while (!misses.isEmpty()
          && !(fetchBuffer.isFull() && fetchBuffer.findObject(nextId) != null));
      return requireNonNull(fetchBuffer.findObject(nextId));
    }
  }
}
