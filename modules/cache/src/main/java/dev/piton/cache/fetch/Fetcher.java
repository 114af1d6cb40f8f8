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
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves a fetch from the cache. Hits stream straight to the sink, a small subtree as one read of
 * the disk. At a miss, what the rest of the walk lacks is loaded in a few batches. Thread-safe.
 */
public final class Fetcher {
  private static final int MAX_SCANNED_STEP_COUNT = 16_384;

  private final ObjectCache objects;
  private final ObjectLoader loader;
  private final TipTracker tips;
  private final FetchPolicy policy;
  private final Compactor compactor;

  public Fetcher(FetchPolicy policy, ObjectCache objects, ObjectLoader loader, TipTracker tips) {
    this.objects = objects;
    this.loader = loader;
    this.tips = tips;
    this.policy = policy;
    compactor = new Compactor(objects);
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

  /** Loads as much of {@code want} as a fetch may read ahead, which bounds a misprediction. */
  public void prefetch(Want want) {
    new Fetch(List.of(want)).loadAhead();
  }

  public CachedObject readObject(ObjectId id) {
    CachedObject cached = objects.findObject(id);
    return cached != null ? cached : new Fetch(List.of(new Want.Single(id))).loadAhead();
  }

  private final class Fetch {
    private final FetchPolicy.FetchState policyState;
    private final LocalWalk localWalk;
    private final Walker walker;
    private final Iterable<WalkStep> pendingSteps;
    private @Nullable PathSelection coldPaths;
    private @Nullable Batch leftStream;

    Fetch(List<Want> wants) {
      policyState = policy.beginFetch(wants);
      localWalk = new LocalWalk(wants, objects, policyState, compactor::requestExtent);
      walker = localWalk.walker;
      pendingSteps = localWalk.pendingSteps;
    }

    CachedObject loadAhead() {
      FetchBuffer fetchBuffer = createBuffer();
      fillBuffer(fetchBuffer, pendingSteps, Delivery.NONE);
      return requireNonNull(fetchBuffer.findObject(requireNonNull(walker.getNextId())));
    }

    private FetchBuffer createBuffer() {
      return new FetchBuffer(requireNonNull(walker.getNextId()));
    }

    /** It waits for capacity only here, where it holds no batch, window or upstream stream. */
    void streamResponse(Consumer<StoredObject> sink) {
      RequestContext context = RequestContext.getCurrent();
      try (var _ = context.deferWaits()) {
        streamObjects(null, sink);
        while (walker.getNextId() != null) {
          if (context.isWaitDue()) {
            context.awaitCapacity();
            streamObjects(null, sink);
          } else {
            streamMisses(context, sink);
          }
        }
      }
      policyState.recordCompletion();
    }

    private void streamMisses(RequestContext context, Consumer<StoredObject> sink) {

      FetchBuffer fetchBuffer = createBuffer();
      Delivery delivery =
          new Delivery() {
            @Override
            public boolean deliverObjects() {
              return streamObjects(fetchBuffer, sink);
            }

            @Override
            public void leaveStream(Batch stream) {
              leftStream = stream;
            }

            @Override
            public boolean hasLeftStream(Batch stream) {
              return stream.equals(leftStream) || stream.hasLargerOwner();
            }

            @Override
            public void expectObject(StoredObject object) {
              if (object.id() instanceof ManifestId
                  || object.getSizeBytes() >= LocalWalk.LARGE_OBJECT_BYTES) {
                context.expectLargeObjects();
              }
            }

            @Override
            public boolean isWaitDue() {
              return context.isWaitDue();
            }

            @Override
            public boolean mayBlock() {
              return true;
            }
          };
      fillBuffer(fetchBuffer, pendingSteps, delivery);
      delivery.deliverObjects();
    }

    void skipObjects(long skipCount) {
      long remainingCount = skipPresentObjects(skipCount, objects::findObject);
      while (remainingCount > 0 && walker.getNextId() != null) {
        FetchBuffer fetchBuffer = createBuffer();
        fillBuffer(fetchBuffer, listMetadataSteps(remainingCount), Delivery.NONE);
        remainingCount = skipPresentObjects(remainingCount, id -> findObject(fetchBuffer, id));
      }
    }

    private @Nullable CachedObject findObject(FetchBuffer fetchBuffer, ObjectId id) {
      CachedObject buffered = fetchBuffer.findObject(id);
      return buffered != null ? buffered : objects.findObject(id);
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
          CachedObject cached = source.apply(step.id());
          if (cached == null) {
            break;
          }
          localWalk.passObject(cached);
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

    /** Streams until the response ends or lacks an object. Returns whether it has sent any. */
    private boolean streamObjects(@Nullable FetchBuffer fetchBuffer, Consumer<StoredObject> sink) {
      boolean hasAdvanced = localWalk.sendObjects(fetchBuffer, sink);
      if (hasAdvanced && fetchBuffer != null) {
        fetchBuffer.markDelivered();
      }
      return hasAdvanced;
    }

    /** Loads at least the walk's next object, with which {@code steps} start. */
    private void fillBuffer(FetchBuffer fetchBuffer, Iterable<WalkStep> steps, Delivery delivery) {
      ObjectId nextId = requireNonNull(walker.getNextId());
      if (!(nextId instanceof BlobId)) {
        tips.awaitFeed();
      }
      if (coldPaths == null) {
        coldPaths = policyState.predictColdPaths();
      }
      List<Miss> misses;
      do {
        MissScanner scanner = new MissScanner(objects, fetchBuffer, coldPaths, false);
        // A fetch that follows a stream would otherwise scan its whole walk for each window.
        misses =
            fetchBuffer.findObject(nextId) == null && loader.isStreaming(nextId, delivery)
                ? scanner.planStep((WalkStep.Read) steps.iterator().next())
                : scanner.scanSteps(steps.iterator());
        loader.loadMisses(misses, fetchBuffer, delivery);
      } while (!misses.isEmpty() && !fetchBuffer.isDeliveryDue() && !delivery.isWaitDue());
    }
  }
}
