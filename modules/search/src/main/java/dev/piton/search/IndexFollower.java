package dev.piton.search;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import dev.piton.search.index.SearchIndex;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an index at main's tip, on one thread that yields to requests. Thread-safe. */
final class IndexFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexFollower.class);

  // A scan of a smaller repository is as fast as a lookup.
  private static final long MIN_FILE_COUNT = 1000;
  private static final long MIN_CONTENT_BYTES = 4 << 20;

  private static final Duration MIN_PAUSE = Duration.ofSeconds(1);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);
  private static final Duration FAILURE_PAUSE = Duration.ofSeconds(30);

  /** Following takes at most a tenth of a core, unless its updates take seconds. */
  private static final int PAUSE_FACTOR = 9;

  private static final Duration REBUILD_PAUSE = Duration.ofMinutes(10);

  private final SearchIndex index;
  private final Repository repository;
  private final SearchNode node;
  private final CompletableFuture<Boolean> stop = new CompletableFuture<>();
  private volatile long indexedSequence;

  /** Whether the index has been built from nothing without yet holding a whole tip. */
  private boolean isFirstBuild;

  IndexFollower(SearchIndex index, Repository repository, SearchNode node) {
    this.index = index;
    this.repository = repository;
    this.node = node;
  }

  void startThread() {
    Thread.ofPlatform().name("search-indexer").daemon().start(this::followMain);
  }

  /** Returns the last tip that the index holds whole, or 0. */
  long getIndexedSequence() {
    return indexedSequence;
  }

  private void followMain() {
    Runnable nodePacer = node.createPacer();
    Runnable pacer =
        () -> {
          if (stop.isDone()) {
            throw new CancellationException();
          }
          nodePacer.run();
        };
    try (index) {
      for (Duration pause = MIN_PAUSE; !Deadline.after(pause).awaitCompletion(stop); ) {
        pause = runUpdate(pacer);
      }
    } catch (CancellationException _) {
      // The node is stopping.
    } catch (IOException e) {
      LOGGER.warn("cannot close the search index: {}", e.toString());
    }
  }

  /** Returns the pause before the next. */
  private Duration runUpdate(Runnable pacer) {
    long startNanos = System.nanoTime();
    try {
      index.loadAndRepair(pacer);
      Tip tip = node.findWarmTip();
      if (tip != null && isWorthIndexing(tip)) {
        indexTip(tip, pacer);
      }
      return Duration.ofNanos(
          Math.clamp(
              PAUSE_FACTOR * (System.nanoTime() - startNanos),
              MIN_PAUSE.toNanos(),
              MAX_PAUSE.toNanos()));
    } catch (CancellationException e) {
      throw e;
    } catch (SearchIndex.FullException e) {
      LOGGER.warn("{}, a quarter of cache_disk; searches scan what it lacks", e.getMessage());
      return isFirstBuild ? ChronoUnit.FOREVER.getDuration() : deleteIndexAfterPause();
    } catch (PitonException e) {
      LOGGER.debug("cannot update the search index", e);
      return MIN_PAUSE;
    } catch (IOException | RuntimeException | Error e) {
      LOGGER.warn("cannot update the search index: {}", e.toString());
      return FAILURE_PAUSE;
    }
  }

  private boolean isWorthIndexing(Tip tip) {
    if (!index.isEmpty()) {
      return true;
    }
    StoredObject object = node.getLocalReader().readObjects(List.of(tip.root())).getFirst();
    TreeValue root = object == null ? null : Tree.decode(object).toDirectory(tip.root());
    return root != null
        && (root.fileCount() >= MIN_FILE_COUNT || root.sizeBytes() >= MIN_CONTENT_BYTES);
  }

  private void indexTip(Tip tip, Runnable pacer) throws IOException {
    long startNanos = System.nanoTime();
    isFirstBuild |= index.isEmpty();
    index.indexRoot(tip.root(), this::readObjects, pacer);
    indexedSequence = tip.sequence();
    if (isFirstBuild) {
      LOGGER.info(
          "built the search index at sequence={}: size_bytes={} duration_ms={}",
          tip.sequence(),
          index.getSizeBytes(),
          (System.nanoTime() - startNanos) / 1_000_000);
    }
    isFirstBuild = false;
  }

  /** What replaced files left behind has filled the index, and a merge has no room. */
  private Duration deleteIndexAfterPause() {
    try {
      if (!Deadline.after(REBUILD_PAUSE).awaitCompletion(stop)) {
        index.deleteAll();
      }
    } catch (IOException e) {
      LOGGER.warn("cannot delete the search index: {}", e.toString());
    }
    return MIN_PAUSE;
  }

  /** Loads what the cache lacks. An object that the repository refuses for good is null. */
  private List<@Nullable StoredObject> readObjects(List<? extends ObjectId> ids) {
    List<@Nullable StoredObject> objects = new ArrayList<>(node.getLocalReader().readObjects(ids));
    int[] missing =
        IntStream.range(0, ids.size()).filter(position -> objects.get(position) == null).toArray();
    try {
      List<StoredObject> loaded =
          repository.readObjects(Arrays.stream(missing).mapToObj(ids::get).toList());
      for (int position = 0; position < missing.length; position++) {
        objects.set(missing[position], loaded.get(position));
      }
    } catch (PitonException e) {
      if (e.getCode().isTransient()) {
        throw e;
      }
    }
    return objects;
  }

  /** It does not wait for the thread, which may be reading a hung disk. */
  @Override
  public void close() {
    stop.complete(true);
  }
}
