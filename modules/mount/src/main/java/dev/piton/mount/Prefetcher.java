package dev.piton.mount;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Deadline;
import dev.piton.api.JobScheduler.Job;
import dev.piton.api.ObjectSource;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.Manifest;
import dev.piton.model.PathHash;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads objects into the cache before a job reads them, so that a cold host does not pay a round
 * trip for each file. Thread-safe.
 *
 * <p>Each miss is credited to every directory above it, as the bytes that could have arrived in its
 * round trip. A directory is fetched whole once its credit covers its cost. A job that reads all of
 * a tree thus misses a few times for each level, and one that reads scattered files of a huge tree
 * fetches at most {@link #MISS_CREDIT_BYTES} for each miss and level.
 */
final class Prefetcher {
  private static final long MISS_CREDIT_BYTES = 1 << 20;

  /** What an object costs besides its bytes, in the cache and on the way there. */
  private static final long OBJECT_COST_BYTES = 2 << 10;

  /**
   * The trees of a directory take about a sixteenth of its cost, so one miss's credit covers them.
   */
  private static final long MAX_LOOKUP_TREES_COST_BYTES = 16 * MISS_CREDIT_BYTES;

  /** A job that lists a directory is likely to list those below it. */
  private static final long MAX_LISTING_TREES_COST_BYTES = 64 * MISS_CREDIT_BYTES;

  private static final long MAX_SIBLING_BYTES = 64 << 10;
  private static final int CHUNK_READAHEAD_COUNT = 8;
  static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 4);
  private static final int MAX_QUEUED_COUNT = 512;
  private static final int MAX_TRACKED_COUNT = 16_384;
  private static final Duration RETENTION = Duration.ofMinutes(5);

  /** After this, a miss loads its own object, so a stalled batch delays no other. */
  private static final Duration MAX_JOIN_TIME = Duration.ofSeconds(1);

  private final ObjectSource objects;
  private final Executor executor = createExecutor();
  private final ReadHistory history = new ReadHistory();
  private final Cache<TreeId, Long> credits = createCache();

  private final Cache<TreeId, Boolean> seenRoots = createCache();
  private final AtomicReference<@Nullable Changeset> lastChangeset = new AtomicReference<>();

  /** The trees, chunks and paths that were fetched lately, or will be soon. */
  private final Cache<Object, Boolean> claims = createCache();

  /** The batch that will bring each path. */
  private final Map<PathHash, FutureTask<Boolean>> pendingFetches = new ConcurrentHashMap<>();

  /** In order of arrival, with one task of the executor for each. Guarded by itself. */
  private final List<QueuedBatch> queuedBatches = new ArrayList<>();

  private record QueuedBatch(Job job, Runnable task) {}

  Prefetcher(ObjectSource objects) {
    this.objects = objects;
  }

  private static Executor createExecutor() {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            MountThreads.createFactory("mount-prefetch"));
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  private static <K, V> Cache<K, V> createCache() {
    return Caffeine.newBuilder()
        .maximumSize(MAX_TRACKED_COUNT)
        .expireAfterWrite(RETENTION)
        .executor(Runnable::run)
        .build();
  }

  static long estimateCost(TreeValue value) {
    return value.sizeBytes() + OBJECT_COST_BYTES * value.fileCount();
  }

  /**
   * Starts to fetch {@code values} in their order, and passes the paths of each batch that has
   * arrived to {@code listener}. A directory that was fetched lately for an equal {@code scope} is
   * left out. Returns the thread that queues the batches.
   */
  Thread startPathFetch(
      Map<RepositoryPath, TreeValue> values,
      Object scope,
      Job job,
      Consumer<List<RepositoryPath>> listener) {
    List<FetchBatch.Item> items = new ArrayList<>();
    values.forEach((path, value) -> items.add(new FetchBatch.Item(path, PathHash.of(path), value)));
    return startBatches(items, (path, _) -> tryClaim(List.of(scope, path)), job, listener);
  }

  private Thread startBatches(
      List<FetchBatch.Item> items,
      BiPredicate<PathHash, TreeId> claim,
      Job job,
      Consumer<List<RepositoryPath>> listener) {
    return startTask(() ->
        FetchBatch.splitItems(objects, items, claim, batch -> queueBatch(batch, job, listener)));
  }

  private void queueBatch(FetchBatch batch, Job job, Consumer<List<RepositoryPath>> listener) {
    FutureTask<Boolean> fetch = new FutureTask<>(() -> tryRun(() -> batch.loadObjects(objects)));
    Runnable task =
        () -> {
          if (!fetch.isDone()) {
            job.awaitTurn();
          }
          fetch.run();
          boolean isLoaded = awaitFetch(fetch);
          batch.pathHashes.forEach(path -> pendingFetches.remove(path, fetch));
          if (isLoaded) {
            listener.accept(batch.paths);
          }
        };
    synchronized (queuedBatches) {
      if (queuedBatches.size() == MAX_QUEUED_COUNT) {
        // Each read then loads its own object.
        return;
      }
      batch.pathHashes.forEach(path -> pendingFetches.put(path, fetch));
      queuedBatches.add(new QueuedBatch(job, task));
    }
    executor.execute(() -> takeBatch().task().run());
  }

  /** Removes the oldest batch of the job with the lowest rank. */
  private QueuedBatch takeBatch() {
    synchronized (queuedBatches) {
      QueuedBatch batch =
          Collections.min(queuedBatches, Comparator.comparingLong(next -> next.job().getRank()));
      queuedBatches.remove(batch);
      return batch;
    }
  }

  private static boolean awaitFetch(FutureTask<Boolean> fetch) {
    return Deadline.after(MAX_JOIN_TIME).awaitCompletion(fetch)
        && fetch.state() == Future.State.SUCCESS
        && fetch.resultNow();
  }

  /** Runs the queued batch that has {@code node} now, or waits for it if it runs already. */
  private boolean joinPendingFetch(NodeTable nodes, Node node) {
    for (Node above = node; above != null; above = nodes.findNode(above.parentId())) {
      FutureTask<Boolean> fetch = pendingFetches.get(above.path());
      if (fetch != null && !fetch.isDone()) {
        Thread.startVirtualThread(fetch);
        return awaitFetch(fetch);
      }
    }
    return false;
  }

  void recordRead(Node node) {
    history.recordRead(node.path());
  }

  /**
   * Starts to fetch what {@code changeset} has changed, since the last new one, of what jobs have
   * read. Beyond {@code maxDistance} changesets that is more than one job needs.
   */
  void startDifferenceFetch(Changeset changeset, long maxDistance) {
    TreeId root = changeset.root();
    if (seenRoots.asMap().putIfAbsent(root, true) == null) {
      Changeset earlier = lastChangeset.getAndSet(changeset);
      if (earlier != null && measureDistance(changeset, earlier) <= maxDistance) {
        startTask(() -> history.fetchDifferences(objects, root, earlier.root()));
      }
    }
  }

  /** A draft has no sequence, and is most likely near the newest changeset. */
  private static long measureDistance(Changeset first, Changeset second) {
    Long firstSequence = first.sequence();
    Long secondSequence = second.sequence();
    return firstSequence == null || secondSequence == null
        ? 0
        : Math.abs(firstSequence - secondSequence);
  }

  /** Precedes a request that missed the cache. It waits only for what fits one round trip. */
  void fetchAround(NodeTable nodes, FuseRequest request, Job job) {
    Node node = nodes.findNode(request.nodeId());
    if (node == null || joinPendingFetch(nodes, node)) {
      return;
    }
    Node directory = node.isDirectory() ? node : nodes.findNode(node.parentId());
    Node covered = null;
    // The miss of a changed object is no sign that the cache lacks the unchanged ones around it.
    for (Node above = directory;
        above != null && above.findBaseTree() == null;
        above = nodes.findNode(above.parentId())) {
      long credit = credits.asMap().merge(above.getTree(), MISS_CREDIT_BYTES, Long::sum);
      if (credit >= above.sizeBytes()) {
        covered = above;
      }
    }
    if (covered != null && tryClaim(covered.getTree())) {
      if (covered.sizeBytes() <= MISS_CREDIT_BYTES) {
        fetchWants(
            List.of(new Want.Walk(covered.getTree(), PathSelection.ALL, Want.Depth.CONTENT)));
        return;
      }
      TreeValue.Directory value =
          new TreeValue.Directory(covered.getTree(), 0, covered.sizeBytes());
      startBatches(
          List.of(new FetchBatch.Item(RepositoryPath.ROOT, covered.path(), value)),
          (_, tree) -> tree.equals(value.id()) || tryClaim(tree),
          job,
          _ -> {});
    }
    if (request.opcode() == FuseRequest.READ && node.secondContent() != null) {
      startChunkReadahead(node.getBlob(), request.getOffset());
    } else if (!node.isDirectory() && directory != null && directory.findBaseTree() == null) {
      fetchSiblings(directory.getTree());
    } else if (node.isDirectory() && node.findBaseTree() == null) {
      fetchTrees(node, request.opcode() == FuseRequest.READDIRPLUS);
    }
  }

  /** Saves the round trips for the levels below {@code directory}, and for a listing's shards. */
  private void fetchTrees(Node directory, boolean isListing) {
    boolean isSmall =
        directory.sizeBytes()
            <= (isListing ? MAX_LISTING_TREES_COST_BYTES : MAX_LOOKUP_TREES_COST_BYTES);
    if (isSmall || isListing) {
      Want.Depth depth = isSmall ? Want.Depth.TREES : Want.Depth.CHILDREN;
      fetchWants(List.of(new Want.Walk(directory.getTree(), PathSelection.ALL, depth)));
    }
  }

  private void fetchSiblings(TreeId directory) {
    List<Want> wants = new ArrayList<>();
    for (Tree.Member member : objects.readTree(directory).members()) {
      if (member.value() instanceof TreeValue.File file && file.sizeBytes() <= MAX_SIBLING_BYTES) {
        wants.add(new Want.Single(file.blob().id()));
      }
    }
    fetchWants(wants);
  }

  private void startChunkReadahead(BlobRef blob, long offset) {
    startTask(() -> {
      List<BlobId> chunks = Manifest.decode(objects.readObject(blob.getFirstObject())).chunks();
      fetchWants(
          chunks.stream()
              .skip(offset / Manifest.CHUNK_BYTES + 1)
              .limit(CHUNK_READAHEAD_COUNT)
              .filter(this::tryClaim)
              .<Want>map(Want.Single::new)
              .toList());
    });
  }

  private boolean tryClaim(Object key) {
    return claims.asMap().putIfAbsent(key, true) == null;
  }

  private boolean fetchWants(List<Want> wants) {
    return tryRun(() -> {
      if (!wants.isEmpty()) {
        objects.loadAhead(wants);
      }
    });
  }

  /** For a short task, which must not wait behind the batches. */
  private Thread startTask(Runnable task) {
    return Thread.startVirtualThread(() -> tryRun(task));
  }

  private boolean tryRun(Runnable task) {
    try {
      task.run();
      return true;
    } catch (PitonException _) {
      // The read that needs one of these objects loads it, and reports a failure.
      claims.invalidateAll();
      return false;
    }
  }
}
