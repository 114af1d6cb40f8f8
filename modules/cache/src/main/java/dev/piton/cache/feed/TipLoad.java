package dev.piton.cache.feed;

import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.cache.fetch.Fetcher;
import dev.piton.cache.fetch.Preloader;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Loads what one root has and an earlier one lacks. It descends both level by level, with one
 * request for the missing trees of a level, and hands subtrees without a counterpart to a few
 * parallel streams. One thread runs it; the getters are thread-safe.
 */
final class TipLoad {
  /**
   * Each has a connection, which carries 35 MB/s across 80 ms with the default buffers of Linux.
   */
  static final int STREAM_COUNT = 8;

  /** The uncompressed size of one stream's request. */
  private static final long MAX_BATCH_BYTES = 128 << 20;

  private static final long MIN_BATCH_BYTES = 256 << 10;
  private static final int MAX_BATCH_FILE_COUNT = 8000;
  private static final int MAX_TREE_REQUEST_COUNT = 4096;

  /** A tree, and the one at its path in the earlier root. */
  private record TreePair(WalkStep.Directory step, @Nullable TreeId earlierId) {}

  /** The trees of the earlier root that the new one has replaced. */
  final List<TreeId> replacedIds = new ArrayList<>();

  private final ObjectCache objects;
  private final Fetcher fetcher;
  private final Preloader preloader;
  private final ExecutorService executor;
  private final boolean isCold;
  private final long capacityBytes;
  private final long maxBatchBytes;
  private final Semaphore streamPermits = new Semaphore(STREAM_COUNT);
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong finishedBytes = new AtomicLong();
  private volatile long totalBytes = Long.MAX_VALUE;
  private volatile long progressNanos = System.nanoTime();
  private volatile boolean hasProgress;
  private volatile @Nullable RuntimeException failure;

  private List<WalkStep.Read> batch = new ArrayList<>();
  private long batchBytes;
  private long batchFileCount;

  /**
   * @param isCold whether the cache is empty, so that trees and content are requested together
   */
  TipLoad(
      ObjectCache objects,
      Fetcher fetcher,
      Preloader preloader,
      ExecutorService executor,
      boolean isCold) {
    this.objects = objects;
    this.fetcher = fetcher;
    this.preloader = preloader;
    this.executor = executor;
    this.isCold = isCold;
    capacityBytes = objects.getCapacityBytes() * 3 / 4;
    maxBatchBytes = Math.clamp(capacityBytes / 32, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  /** Returns false if it has stopped because more would only evict what it has loaded. */
  boolean loadRoot(TreeId root, @Nullable TreeId earlierRoot) throws InterruptedException {
    try {
      Want.Walk walk = new Want.Walk(root, PathSelection.ALL, Want.Depth.CONTENT);
      totalBytes = fetcher.readObject(root).getTree().toDirectory(root).sizeBytes();
      List<TreePair> level =
          List.of(new TreePair((WalkStep.Directory) WalkStep.of(walk), earlierRoot));
      while (!level.isEmpty() && !isStopped()) {
        level = expandLevel(level);
      }
      startBatch();
    } finally {
      streamPermits.acquire(STREAM_COUNT);
    }
    if (failure != null) {
      throw failure;
    }
    return heldBytes.get() <= capacityBytes;
  }

  /** Returns the part of the root's content that is done, if there is no earlier root. */
  double getFinishedFraction() {
    return finishedBytes.get() / (double) Math.max(1, totalBytes);
  }

  /** Returns whether objects have arrived in the last {@code durationNanos}. */
  boolean hasRecentProgress(long durationNanos) {
    return hasProgress && System.nanoTime() - progressNanos < durationNanos;
  }

  private void recordProgress() {
    progressNanos = System.nanoTime();
    hasProgress = true;
  }

  private boolean isStopped() {
    return failure != null || heldBytes.get() > capacityBytes;
  }

  private List<TreePair> expandLevel(List<TreePair> level) throws InterruptedException {
    List<TreePair> children = new ArrayList<>();
    for (int start = 0; start < level.size() && !isStopped(); start += MAX_TREE_REQUEST_COUNT) {
      List<TreePair> pairs =
          level.subList(start, Math.min(level.size(), start + MAX_TREE_REQUEST_COUNT));
      List<WalkStep.Read> trees =
          pairs.stream()
              .<WalkStep.Read>map(pair -> new WalkStep.Leaf(pair.step().id(), -1))
              .toList();
      heldBytes.addAndGet(preloader.loadSteps(trees, false, capacityBytes, this::recordProgress));
      for (TreePair pair : pairs) {
        expandPair(pair, children);
      }
    }
    return children;
  }

  private void expandPair(TreePair pair, List<TreePair> children) throws InterruptedException {
    CachedObject earlier = pair.earlierId() == null ? null : objects.findQuietly(pair.earlierId());
    Set<TreeValue> earlierValues = new HashSet<>();
    if (earlier != null) {
      if (!pair.step().id().equals(pair.earlierId())) {
        replacedIds.add((TreeId) earlier.object().id());
      }
      earlier.getTree().members().forEach(member -> earlierValues.add(member.value()));
    }
    for (Tree.Member member : fetcher.readObject(pair.step().id()).getTree().members()) {
      if (earlierValues.contains(member.value())) {
        continue;
      }
      switch (member.value()) {
        case TreeValue.Directory directory -> {
          WalkStep.Directory step =
              new WalkStep.Directory(
                  directory.id(),
                  directory.fileCount(),
                  directory.sizeBytes(),
                  RepositoryPath.ROOT,
                  PathSelection.ALL,
                  Want.Depth.CONTENT);
          TreeId earlierId = earlier == null ? null : findDirectory(earlier.getTree(), member);
          if (earlierId != null
              || directory.sizeBytes() > maxBatchBytes
              || directory.fileCount() > MAX_BATCH_FILE_COUNT) {
            children.add(new TreePair(step, earlierId));
          } else {
            addStep(step, directory);
          }
        }
        case TreeValue.File file -> addStep(createStep(file), file);
        case TreeValue.Submodule _ -> {}
      }
    }
  }

  private static @Nullable TreeId findDirectory(Tree earlier, Tree.Member member) {
    Tree.Member found = earlier.findMember(member.firstName());
    return found != null && found.value() instanceof TreeValue.Directory directory
        ? directory.id()
        : null;
  }

  private static WalkStep.Read createStep(TreeValue.File file) {
    return file.blob().manifest() == null
        ? new WalkStep.Leaf(file.blob().id(), (int) file.sizeBytes())
        : new WalkStep.Chunks(file.blob().manifest());
  }

  private void addStep(WalkStep.Read step, TreeValue value) throws InterruptedException {
    if (batchBytes + value.sizeBytes() > maxBatchBytes
        || batchFileCount + value.fileCount() > MAX_BATCH_FILE_COUNT) {
      startBatch();
    }
    batch.add(step);
    batchBytes += value.sizeBytes();
    batchFileCount += value.fileCount();
  }

  private void startBatch() throws InterruptedException {
    List<WalkStep.Read> steps = batch;
    long sizeBytes = batchBytes;
    batch = new ArrayList<>();
    batchBytes = 0;
    batchFileCount = 0;
    if (steps.isEmpty()) {
      return;
    }
    streamPermits.acquire();
    executor.execute(() -> {
      try {
        if (!isStopped()) {
          long freeBytes = capacityBytes - heldBytes.get();
          heldBytes.addAndGet(preloader.loadSteps(steps, isCold, freeBytes, this::recordProgress));
          finishedBytes.addAndGet(sizeBytes);
        }
      } catch (RuntimeException e) {
        // A restore to an earlier sequence can leave a redacted file at the tip. Jobs load the rest
        // of its batch.
        if (!(e instanceof PitonException error && error.getCode() == ErrorCode.REDACTED)) {
          failure = e;
        }
      } finally {
        streamPermits.release();
      }
    });
  }
}
