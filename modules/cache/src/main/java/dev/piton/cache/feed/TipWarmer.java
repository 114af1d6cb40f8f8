package dev.piton.cache.feed;

import dev.piton.api.Deadline;
import dev.piton.api.Tip;
import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.cache.fetch.Fetcher;
import dev.piton.cache.fetch.Preloader;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps the tip in a shared cache, as far as the capacity allows. It loads the difference between
 * the last root that it completed and the feed's. It checks the whole tip against the index at the
 * start, after a fault, and often enough to renew each object before its eviction. One thread runs
 * it; the rest is thread-safe.
 */
public final class TipWarmer implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TipWarmer.class);
  private static final Duration MIN_PAUSE = Duration.ofMillis(100);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

  /** A cache that holds less of the tip would be slower than its peers for many jobs. */
  private static final double MIN_WARM_FRACTION = 0.75;

  /** Hosts and blames still read the trees of recent tips. */
  private static final Duration REPLACED_TREE_LIFETIME = Duration.ofSeconds(5);

  /** More pending loads of files are an import, for which the difference of roots suffices. */
  private static final int MAX_PENDING_LOAD_COUNT = 2;

  private static final int PATHS_PER_STREAM = 1024;

  /** The walks to some files of one root, and to the trees above them. */
  private final BlockingQueue<List<WalkStep.Read>> fileLoads =
      new ArrayBlockingQueue<>(MAX_PENDING_LOAD_COUNT);

  private record Replacement(List<TreeId> ids, Deadline evictionTime) {}

  private final Queue<Replacement> replacements = new ArrayDeque<>();
  private final Fetcher fetcher;
  private final Preloader preloader;
  private final ObjectCache objects;
  private final boolean hasStartedEmpty;
  private volatile @Nullable Tip requestedTip;
  private volatile @Nullable TipLoad load;
  private volatile boolean hasWarmedTip;

  /** Null if the next load must check the whole tip. */
  private @Nullable TreeId completedRoot;

  private volatile @Nullable Tip completedTip;
  private long nextCheckTurnoverBytes;

  public TipWarmer(Fetcher fetcher, Preloader preloader, ObjectCache objects) {
    this.fetcher = fetcher;
    this.preloader = preloader;
    this.objects = objects;
    hasStartedEmpty = objects.getDiskBytes() == 0;
  }

  /**
   * {@code tip} is the feed's position, so the warmer requests nothing that the feed will bring.
   */
  public void requestTip(Tip tip) {
    requestedTip = tip;
  }

  public @Nullable Tip findCompletedTip() {
    return completedTip;
  }

  /**
   * Loads {@code paths}, which a feed event has changed and omitted, before any difference. Jobs
   * miss until then, and a difference takes a round trip for each level and reads the earlier
   * trees.
   */
  void requestFiles(TreeId root, List<RepositoryPath> paths) {
    List<WalkStep.Read> steps = new ArrayList<>();
    for (int start = 0; hasWarmedTip && start < paths.size(); start += PATHS_PER_STREAM) {
      PathSelection selection =
          PathSelection.of(paths.subList(start, Math.min(paths.size(), start + PATHS_PER_STREAM)));
      steps.add(WalkStep.of(new Want.Walk(root, selection, Want.Depth.CONTENT)));
    }
    var _ = fileLoads.offer(steps);
  }

  /** Waits for {@code timeout}, unless {@link #requestFiles} has been or is called. */
  private void loadRequestedFiles(Duration timeout, ExecutorService executor)
      throws InterruptedException {
    List<WalkStep.Read> steps = fileLoads.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    if (steps != null) {
      long startNanos = System.nanoTime();
      long maxBytes = objects.getCapacityBytes() / 4 / Math.max(1, steps.size());
      // The difference repeats a load that has failed.
      var _ =
          executor.invokeAll(
              steps.stream()
                  .<Callable<Long>>map(
                      step -> () -> preloader.loadSteps(List.of(step), true, maxBytes, () -> {}))
                  .toList());
      Thread.sleep(computePause(startNanos));
    }
  }

  /** During an import, the pause after each load leaves most of the time to jobs. */
  private static Duration computePause(long startNanos) {
    return Duration.ofNanos(
        Math.clamp(2 * (System.nanoTime() - startNanos), 0, MAX_PAUSE.toNanos()));
  }

  public boolean hasWarmedTip() {
    return hasWarmedTip;
  }

  /** Returns whether the first load lacks much of the tip, and has advanced within {@code time}. */
  public boolean isFillingColdCache(Duration time) {
    TipLoad current = load;
    return !hasWarmedTip
        && current != null
        && current.getFinishedFraction() < MIN_WARM_FRACTION
        && current.hasRecentProgress(time.toNanos());
  }

  @Override
  public void run() {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            TipLoad.STREAM_COUNT, Thread.ofPlatform().name("tip-warmer").daemon().factory());
    try {
      Duration pause = MIN_PAUSE;
      while (true) {
        loadRequestedFiles(pause, executor);
        pause = MIN_PAUSE;
        while (!replacements.isEmpty() && replacements.element().evictionTime().isExpired()) {
          objects.evictReplacedTrees(replacements.remove().ids());
        }
        Tip tip = requestedTip;
        // The files of this tip precede its difference.
        loadRequestedFiles(Duration.ZERO, executor);
        if (objects.takeLoss() || objects.getTurnoverBytes() >= nextCheckTurnoverBytes) {
          completedRoot = null;
        }
        if (tip != null && (completedRoot == null || !tip.equals(completedTip))) {
          long startNanos = System.nanoTime();
          warmTip(tip, executor);
          pause = pause.plus(computePause(startNanos));
        }
      }
    } catch (InterruptedException _) {
      // The cache is closed.
    } finally {
      executor.shutdownNow();
    }
  }

  private void warmTip(Tip tip, ExecutorService executor) throws InterruptedException {
    TipLoad current =
        new TipLoad(objects, fetcher, preloader, executor, hasStartedEmpty && !hasWarmedTip);
    load = current;
    try {
      fetcher.readObject(tip.changeset());
      objects.retainObject(tip.changeset());
      boolean fits = current.loadRoot(tip.root(), completedRoot);
      if (completedRoot == null) {
        // A tip that does not fit is checked less often, so that it loads no more than jobs do.
        long capacityBytes = objects.getCapacityBytes();
        nextCheckTurnoverBytes =
            objects.getTurnoverBytes() + (fits ? capacityBytes / 4 + 1 : 2 * capacityBytes);
      }
      replacements.add(
          new Replacement(current.replacedIds, Deadline.after(REPLACED_TREE_LIFETIME)));
      completedRoot = tip.root();
      completedTip = tip;
      hasWarmedTip = true;
    } catch (RuntimeException e) {
      LOGGER
          .atLevel(e instanceof PitonException ? Level.DEBUG : Level.WARN)
          .setCause(e)
          .log("warming the tip at sequence={} failed", tip.sequence());
    }
  }
}
