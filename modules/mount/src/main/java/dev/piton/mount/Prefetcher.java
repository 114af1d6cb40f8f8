package dev.piton.mount;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.ObjectSource;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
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

  /** A larger directory is fetched in parts, which run in parallel and are remembered singly. */
  private static final long MAX_FETCH_BYTES = 8 << 20;

  /** Fetching more for one cause could evict the first objects before the job reads them. */
  private static final long MAX_TOTAL_BYTES = 1 << 30;

  private static final long MAX_SIBLING_BYTES = 64 << 10;
  private static final int CHUNK_READAHEAD_COUNT = 8;
  private static final int THREAD_COUNT = 4;
  private static final int MAX_QUEUED_COUNT = 4096;
  private static final int MAX_TRACKED_COUNT = 16_384;
  private static final Duration RETENTION = Duration.ofMinutes(5);

  private final ObjectSource objects;
  private final Executor executor;
  private final ReadHistory history = new ReadHistory();
  private final Cache<TreeId, Long> credits = createCache();

  private final Cache<TreeId, Boolean> seenRoots = createCache();
  private final AtomicReference<@Nullable TreeId> lastRoot = new AtomicReference<>();

  /** The trees and files that were fetched lately, or will be soon. */
  private final Cache<ObjectId, Boolean> claims = createCache();

  Prefetcher(ObjectSource objects) {
    this(objects, createExecutor());
  }

  Prefetcher(ObjectSource objects, Executor executor) {
    this.objects = objects;
    this.executor = executor;
  }

  private static Executor createExecutor() {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_COUNT),
            Thread.ofPlatform().name("mount-prefetch").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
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

  /** Starts to fetch all of {@code values}, in their order. */
  void startFetch(List<TreeValue> values) {
    if (!values.isEmpty()) {
      startTask(() -> splitFetch(values));
    }
  }

  void recordRead(Node node) {
    history.recordRead(node.path());
  }

  /**
   * Starts to fetch what {@code root} has changed, since the last new one, of what jobs have read.
   */
  void startDifferenceFetch(TreeId root) {
    if (seenRoots.asMap().putIfAbsent(root, true) == null) {
      TreeId earlierRoot = lastRoot.getAndSet(root);
      if (earlierRoot != null) {
        startTask(() -> history.fetchDifferences(objects, root, earlierRoot));
      }
    }
  }

  /** Precedes a request that missed the cache. It waits only for what fits one round trip. */
  void fetchAround(NodeTable nodes, FuseRequest request) {
    Node node = nodes.findNode(request.nodeId());
    if (node == null) {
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
    if (covered != null && covered.sizeBytes() > MISS_CREDIT_BYTES) {
      startFetch(List.of(new TreeValue.Directory(covered.getTree(), 0, covered.sizeBytes())));
    } else if (covered != null && claimObject(covered.getTree())) {
      fetchWants(List.of(createWalk(covered.getTree())));
      return;
    }
    if (request.opcode() == FuseRequest.READ && node.secondContent() != null) {
      startChunkReadahead(node.getBlob(), request.getOffset());
    } else if (!node.isDirectory() && directory != null && directory.findBaseTree() == null) {
      fetchSiblings(directory.getTree());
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
              .filter(this::claimObject)
              .<Want>map(Want.Single::new)
              .toList());
    });
  }

  /** Starts fetches of about {@link #MAX_FETCH_BYTES} for whatever no other fetch has claimed. */
  private void splitFetch(List<TreeValue> values) {
    Deque<TreeValue> pending = new ArrayDeque<>(values);
    List<Want> wants = new ArrayList<>();
    long batchBytes = 0;
    for (long totalBytes = 0; !pending.isEmpty() && totalBytes < MAX_TOTAL_BYTES; ) {
      TreeValue value = pending.removeFirst();
      int wantCount = wants.size();
      switch (value) {
        case TreeValue.Directory directory when claimObject(directory.id()) -> {
          if (estimateCost(directory) <= MAX_FETCH_BYTES) {
            wants.add(createWalk(directory.id()));
          } else {
            objects
                .readTree(directory.id())
                .members()
                .reversed()
                .forEach(member -> pending.addFirst(member.value()));
          }
        }
        // A large file has its own readahead.
        case TreeValue.File file -> wants.add(new Want.Single(file.blob().getFirstObject()));
        default -> {}
      }
      if (wants.size() > wantCount) {
        long costBytes = Math.min(estimateCost(value), MAX_FETCH_BYTES);
        batchBytes += costBytes;
        totalBytes += costBytes;
      }
      if (batchBytes >= MAX_FETCH_BYTES) {
        startWants(wants);
        batchBytes = 0;
      }
    }
    startWants(wants);
  }

  private void startWants(List<Want> wants) {
    List<Want> batch = List.copyOf(wants);
    wants.clear();
    startTask(() -> fetchWants(batch));
  }

  private boolean claimObject(ObjectId id) {
    return claims.asMap().putIfAbsent(id, true) == null;
  }

  private static Want createWalk(TreeId tree) {
    return new Want.Walk(tree, PathSelection.ALL, Want.Depth.CONTENT);
  }

  private void fetchWants(List<Want> wants) {
    try {
      if (!wants.isEmpty()) {
        objects.fetch(wants, _ -> {});
      }
    } catch (PitonException _) {
      // The read that needs one of these objects loads it, and reports a failure.
      claims.invalidateAll();
    }
  }

  private void startTask(Runnable task) {
    executor.execute(() -> {
      try {
        task.run();
      } catch (PitonException _) {
        claims.invalidateAll();
      }
    });
  }
}
