package dev.piton.cache.blame;

import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.Deadline;
import dev.piton.api.ObjectSource;
import dev.piton.api.Tip;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.cache.feed.RecentHistory;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps the blames of the tip in a shared cache, so that a file's first blame waits for no other
 * region. It follows the files that the feed changes, and meanwhile scans the tip for the others as
 * far as the capacity allows. It has one upstream request at a time. One thread runs it.
 */
public final class BlameWarmer implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlameWarmer.class);
  private static final Duration MIN_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(5);

  /** Following the feed takes at most a fifth of the time. */
  private static final int PAUSE_FACTOR = 4;

  /** Past this, as in an import, the blames would be outdated before anyone reads them. */
  private static final int MAX_CHANGED_FILE_COUNT = 4096;

  /**
   * Above this rate the stores are near their capacity, so requests for blames would delay lands.
   * See journal/blame-warming.md.
   */
  private static final int MAX_CHANGESETS_PER_SECOND = 2000;

  private final BlameTracker tracker;
  private final RecentHistory history;
  private final ObjectSource objects;
  private final Supplier<@Nullable Tip> tipSource;
  private final long scanBytes;
  private @Nullable Scan scan;
  private boolean needsScan = true;

  /** Another scan would then only replace the blames that jobs use with the first in path order. */
  private boolean hasFilledCapacity;

  private long followedSequence = -1;
  private long extendedSequence;

  /**
   * @param tipSource returns the feed's position, or null while the cache lacks the tip's objects
   * @param maxBytes the capacity of {@code tracker}
   */
  public BlameWarmer(
      BlameTracker tracker,
      RecentHistory history,
      ObjectSource objects,
      Supplier<@Nullable Tip> tipSource,
      long maxBytes) {
    this.tracker = tracker;
    this.history = history;
    this.objects = objects;
    this.tipSource = tipSource;
    // The last quarter of maxBytes is for the previous versions of changed files.
    scanBytes = maxBytes * 3 / 4;
  }

  @Override
  public void run() {
    long previousStartNanos = System.nanoTime();
    while (!Thread.currentThread().isInterrupted()) {
      long startNanos = System.nanoTime();
      Duration elapsed = Duration.ofNanos(startNanos - previousStartNanos);
      previousStartNanos = startNanos;
      Duration pause = MAX_INTERVAL;
      try {
        followFeed(elapsed);
        Deadline nextFollow =
            Deadline.after(
                Duration.ofNanos(
                    Math.clamp(
                        PAUSE_FACTOR * (System.nanoTime() - startNanos),
                        MIN_INTERVAL.toNanos(),
                        MAX_INTERVAL.toNanos())));
        boolean isScanning = true;
        while (isScanning && !nextFollow.isExpired()) {
          isScanning = scanBatch();
        }
        pause = Duration.ofNanos(nextFollow.getRemainingNanos());
      } catch (RuntimeException e) {
        LOGGER
            .atLevel(e instanceof PitonException ? Level.DEBUG : Level.WARN)
            .setCause(e)
            .log("warming blames failed after sequence={}", followedSequence);
      }
      LockSupport.parkNanos(pause.toNanos());
    }
  }

  /**
   * Brings the blames of the files that were written since the last call to the tip.
   *
   * @param elapsed the time since the last call started
   */
  void followFeed(Duration elapsed) {
    Tip tip = tipSource.get();
    if (tip == null) {
      return;
    }
    if (tip.sequence() - extendedSequence > (tip.sequence() - history.getLowerBound()) / 2) {
      tracker.versions.extendVersions(tip.sequence(), extendedSequence);
      needsScan |= extendedSequence < history.getLowerBound();
      extendedSequence = tip.sequence();
    }
    long maxChangesetCount = MAX_CHANGESETS_PER_SECOND * elapsed.toMillis() / 1000;
    Set<RepositoryPath> files =
        tip.sequence() - followedSequence > maxChangesetCount
            ? null
            : history.findWrittenFiles(followedSequence, tip.sequence(), MAX_CHANGED_FILE_COUNT);
    if (files == null) {
      scan = null;
      needsScan = true;
    } else {
      List<RepositoryPath> paths = List.copyOf(files);
      for (int start = 0; start < paths.size(); start += BlameBatch.MAX_PATH_COUNT) {
        tracker.readBlames(
            tip, paths.subList(start, Math.min(paths.size(), start + BlameBatch.MAX_PATH_COUNT)));
      }
      if (needsScan && !hasFilledCapacity) {
        scan = new Scan(tip.root());
        needsScan = false;
      }
    }
    followedSequence = tip.sequence();
  }

  /** Warms the next files of the scan, and returns false if there is nothing to do. */
  boolean scanBatch() {
    Tip tip = tipSource.get();
    Scan current = scan;
    if (tip == null || current == null) {
      return false;
    }
    List<RepositoryPath> batch = current.peekFiles();
    for (Blame blame : tracker.readBlames(tip, batch).blames().values()) {
      current.sizeBytes += BlameVersions.estimateHeapBytes(blame);
    }
    hasFilledCapacity = current.sizeBytes >= scanBytes;
    if (batch.isEmpty() || hasFilledCapacity) {
      scan = null;
    }
    batch.clear();
    return true;
  }

  /** Lists the files of one root in path order. */
  private final class Scan implements Walker.Visitor {
    private final Walker walker;
    private final List<RepositoryPath> files = new ArrayList<>();
    private long sizeBytes;

    Scan(TreeId root) {
      walker =
          new Walker(
              List.of(new Want.Walk(root, PathSelection.ALL, Want.Depth.TREES)),
              this,
              objects::parseTree);
    }

    /**
     * Returns a view of the next batch. Clearing it advances the scan, so a failed one is retried.
     */
    List<RepositoryPath> peekFiles() {
      for (ObjectId id = walker.getNextId();
          id != null && files.size() < BlameBatch.MAX_PATH_COUNT;
          id = walker.getNextId()) {
        walker.accept(objects.readObject(id));
      }
      return files.subList(0, Math.min(files.size(), BlameBatch.MAX_PATH_COUNT));
    }

    @Override
    public void visitEntry(RepositoryPath path, TreeValue value) {
      if (BlameTracker.findSingleBlob(value) != null) {
        files.add(path);
      }
    }
  }
}
