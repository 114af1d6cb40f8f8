package dev.piton.cache;

import static java.util.Objects.requireNonNull;

import dev.piton.api.FeedEvent;
import dev.piton.api.HistoryEntry;
import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListId;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the upstream's feed to a central or region cache, so that a tip's objects are here before
 * jobs learn of it. It reconnects indefinitely; nothing but latency depends on it. One thread runs
 * it. The monitor guards the position, which a {@link StandbyFeed} also advances.
 */
final class FeedFollower implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedFollower.class);
  private static final long MAX_BACKOFF_MILLIS = 1000;

  /** A larger changeset is not indexed, which restarts the recent history after it. */
  private static final int MAX_INDEXED_FILE_COUNT = 10_000;

  private final Upstream upstream;
  private final ObjectCache objects;
  private final TipTracker tips;
  private final RecentHistory history;
  private final TipWarmer warmer;
  private final @Nullable FeedRelay relay;
  private volatile @Nullable Tip position;
  private boolean isConnected;
  private boolean isStandbyConnected;
  private Tip tipAtLastHeartbeat = Tip.GENESIS;
  private long backoffMillis = 1;

  FeedFollower(
      Upstream upstream,
      ObjectCache objects,
      TipTracker tips,
      RecentHistory history,
      TipWarmer warmer,
      @Nullable FeedRelay relay) {
    this.upstream = upstream;
    this.objects = objects;
    this.tips = tips;
    this.history = history;
    this.warmer = warmer;
    this.relay = relay;
  }

  @Override
  public void run() {
    try {
      while (true) {
        followFeed();
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis + 1));
        backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 4 * backoffMillis);
      }
    } catch (InterruptedException _) {
      // The cache is closed.
    }
  }

  private void followFeed() {
    try {
      if (position != null) {
        // Concurrent, since jobs miss for as long as a change of source takes.
        var _ = CompletableFuture.runAsync(this::observeRecentTip, Thread::startVirtualThread);
      }
      tipAtLastHeartbeat = Tip.GENESIS;
      Tip start = position != null ? position : skipTo(observeRecentTip());
      upstream.beginFeedRequest().streamFeed(start.sequence(), this::applyEvent);
    } catch (RuntimeException e) {
      if (backoffMillis == 1 && !Thread.currentThread().isInterrupted()) {
        LOGGER.warn("the feed stopped and will reconnect: {}", e.toString());
      }
    } finally {
      recordDisconnection();
    }
  }

  private synchronized void recordDisconnection() {
    isConnected = false;
    publishPosition();
  }

  synchronized void recordStandbyDisconnection() {
    isStandbyConnected = false;
    publishPosition();
  }

  private void publishPosition() {
    tips.setFedTip(isConnected || isStandbyConnected ? position : null);
  }

  /** Returns the newest tip that was applied or skipped to; null before the first. */
  @Nullable Tip findPosition() {
    return position;
  }

  /**
   * Applies {@code event} if it continues the position. Only the first feed skips a gap, since it
   * may still deliver the missing events.
   */
  synchronized void offerStandbyEvent(FeedEvent event) {
    if (!event.changesets().isEmpty()
        && decodeSequence(event.changesets().getFirst())
            <= requireNonNull(position).sequence() + 1) {
      applyChangesets(event);
      isStandbyConnected = true;
      publishPosition();
    }
  }

  private static long decodeSequence(StoredObject header) {
    return Changeset.decode(header).getLandedSequence();
  }

  /** The tip shows a gap for which the source has no events. */
  private Tip observeRecentTip() {
    Tip recent = upstream.beginFeedRequest().readRecentTip();
    tips.observeTip(recent);
    return recent;
  }

  private synchronized void applyEvent(FeedEvent event) {
    if (event.changesets().isEmpty()) {
      applyHeartbeat();
    } else {
      applyChangesets(event);
    }
    isConnected = true;
    publishPosition();
    backoffMillis = 1;
  }

  /**
   * A source that is idle for two heartbeats while behind a known tip has no events for the gap.
   */
  private void applyHeartbeat() {
    if (tipAtLastHeartbeat.sequence() > requireNonNull(position).sequence()) {
      skipTo(tipAtLastHeartbeat);
    }
    tipAtLastHeartbeat = tips.getNewestTip();
  }

  private void applyChangesets(FeedEvent event) {
    long previousSequence = requireNonNull(position).sequence();
    if (decodeSequence(event.changesets().getLast()) <= previousSequence) {
      return;
    }
    // Children before parents and headers last, so a reader that finds an object also finds what
    // follows it.
    Map<ObjectId, StoredObject> pages = new HashMap<>();
    for (StoredObject object : event.objects().reversed()) {
      admitObject(object);
      if (object.id() instanceof FileListId) {
        pages.put(object.id(), object);
      }
    }
    for (StoredObject header : event.changesets()) {
      admitObject(header);
      applyChangeset((ChangesetId) header.id(), Changeset.decode(header), pages);
    }
    if (relay != null) {
      relay.publishEvent(requireNonNull(position).sequence(), event);
    }
  }

  private void applyChangeset(
      ChangesetId id, Changeset changeset, Map<ObjectId, StoredObject> pages) {
    Tip tip = Tip.of(id, changeset);
    long previousSequence = requireNonNull(position).sequence();
    if (tip.sequence() <= previousSequence) {
      return;
    }
    List<FileChange> files = new ArrayList<>();
    if (tip.sequence() > previousSequence + 1
        || changeset.files().getFileCount() > MAX_INDEXED_FILE_COUNT
        || !collectFiles(changeset.files(), pages, files)) {
      skipTo(tip);
      return;
    }
    history.addChangeset(new HistoryEntry(id, tip.sequence()), files);
    position = tip;
    for (FileChange file : files) {
      if (file.value() instanceof TreeValue.File value
          && objects.peekObject(value.blob().getFirstObject()) == null) {
        warmer.requestPath(file.path());
      }
    }
  }

  /** Returns false if the event lacks a page of {@code list}. */
  private static boolean collectFiles(
      FileList list, Map<ObjectId, StoredObject> pages, List<FileChange> files) {
    files.addAll(list.files());
    return list.pages().stream()
        .allMatch(page ->
            pages.containsKey(page.id())
                && collectFiles(FileList.decode(pages.get(page.id())), pages, files));
  }

  private Tip skipTo(Tip tip) {
    history.resetAt(tip.sequence());
    position = tip;
    warmer.requestPath(RepositoryPath.ROOT);
    return tip;
  }

  private void admitObject(StoredObject object) {
    upstream.recordObject(object);
    objects.admitObject(objects.verifyObject(object));
  }
}
