package dev.piton.search;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobRef;
import dev.piton.model.ObjectId;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.query.narrow.TextCondition;
import dev.piton.search.index.SearchIndex;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Speeds up the searches of a cache that holds the tip. Scans share 3/4 of the cores, and every
 * thread pauses while the node has requests to run. Its threads are never interrupted. Thread-safe.
 */
public final class CacheAccelerator implements SearchAccelerator, AutoCloseable {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int MAX_THREAD_COUNT = 16;
  private static final int MAX_QUEUED_COUNT = 8192;

  /** Past this, as on a hung disk, a page does without the index. */
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);

  private final SearchNode node;
  private final Supplier<Runnable> threadPacer;
  private final ExecutorService scanPool = createPool("search-scan", CORE_COUNT * 3 / 4);
  private final ExecutorService lookupPool = createPool("search-lookup", CORE_COUNT / 2);
  private final @Nullable SearchIndex index;
  private final @Nullable IndexFollower follower;

  /** There is no index if {@code indexDirectory} is null. It waits for nothing. */
  public CacheAccelerator(
      Repository repository, SearchNode node, @Nullable Path indexDirectory, long maxIndexBytes) {
    this.node = node;
    threadPacer = ThreadLocal.withInitial(node::createPacer)::get;
    index =
        indexDirectory == null
            ? null
            : new SearchIndex(indexDirectory, maxIndexBytes, node::reserveDiskBytes);
    follower = index == null ? null : new IndexFollower(index, repository, node);
    if (follower != null) {
      follower.startThread();
    }
  }

  private static ExecutorService createPool(String name, int coreCount) {
    int threadCount = Math.clamp(coreCount, 1, MAX_THREAD_COUNT);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_QUEUED_COUNT),
            Thread.ofPlatform().name(name).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  @Override
  public @Nullable Predicate<ObjectId> findContentCandidates(TextCondition condition) {
    return runLookup((searched, pacer) -> searched.findContentCandidates(condition, pacer));
  }

  @Override
  public @Nullable Predicate<ObjectId> findNameCandidates(TextCondition condition) {
    return runLookup((searched, pacer) -> searched.findNameCandidates(condition, pacer));
  }

  private @Nullable Predicate<ObjectId> runLookup(
      BiFunction<SearchIndex, Runnable, @Nullable Predicate<ObjectId>> lookup) {
    SearchIndex searched = index;
    if (searched == null || searched.isEmpty()) {
      return null;
    }
    Deadline deadline =
        Deadline.after(
            Duration.ofNanos(
                Math.min(
                    LOOKUP_TIMEOUT.toNanos(),
                    RequestContext.getCurrent().getDeadline().getRemainingNanos() / 2)));
    Runnable pacer =
        () -> {
          if (deadline.isExpired()) {
            throw new CancellationException();
          }
          threadPacer.get().run();
        };
    try {
      Future<@Nullable Predicate<ObjectId>> result =
          lookupPool.submit(() -> lookup.apply(searched, pacer));
      return deadline.awaitCompletion(result) && result.state() == Future.State.SUCCESS
          ? result.resultNow()
          : null;
    } catch (RejectedExecutionException _) {
      return null;
    }
  }

  @Override
  public Screening startScreening(String pattern, List<BlobRef> blobs) {
    return new ParallelScreening(scanPool, node.getLocalReader(), threadPacer, pattern, blobs);
  }

  @Override
  public Runnable createPacer() {
    return node.createPacer();
  }

  public long getIndexBytes() {
    return index == null ? 0 : index.getSizeBytes();
  }

  /** Returns the last tip that the index has held whole, or 0. */
  public long getIndexedSequence() {
    return follower == null ? 0 : follower.getIndexedSequence();
  }

  @Override
  public void close() {
    if (follower != null) {
      follower.close();
    }
    scanPool.shutdown();
    lookupPool.shutdown();
  }
}
