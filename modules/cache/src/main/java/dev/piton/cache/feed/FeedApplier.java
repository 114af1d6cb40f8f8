package dev.piton.cache.feed;

import static java.util.Objects.requireNonNull;

import dev.piton.api.FeedEvent;
import dev.piton.api.HistoryEntry;
import dev.piton.api.Tip;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.tip.TipTracker;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.BlobId;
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
import org.jspecify.annotations.Nullable;

/**
 * Applies the upstream's feed to a central or region cache, so that a tip's objects are here before
 * jobs learn of it. Of the copies of an event that the subscriptions deliver, the first is applied,
 * so one slow or failed source delays no job. Thread-safe.
 */
public final class FeedApplier {
  /** Receives each applied event. Those with changesets arrive once, and in order. */
  @FunctionalInterface
  public interface Listener {
    void acceptEvent(long lastSequence, FeedEvent event);
  }

  /** The state of one connected subscription. */
  private static final class Source {
    /** The first sequence of its last event. */
    long eventSequence;

    Tip tipAtHeartbeat = Tip.GENESIS;
    long positionAtHeartbeat;
  }

  /** A larger changeset is not indexed, which restarts the recent history after it. */
  private static final int MAX_INDEXED_FILE_COUNT = 10_000;

  /** Fewer are mostly versions that a later changeset of the same event has replaced. */
  private static final int MIN_OMITTED_FILE_COUNT = 64;

  private final Upstream upstream;
  private final ObjectCache objects;
  private final TipTracker tips;
  private final RecentHistory history;
  private final TipWarmer warmer;
  private final Listener listener;
  private final Map<FeedSubscription, Source> sources = new HashMap<>();
  private volatile @Nullable Tip position;

  public FeedApplier(
      Upstream upstream,
      ObjectCache objects,
      TipTracker tips,
      RecentHistory history,
      TipWarmer warmer,
      Listener listener) {
    this.upstream = upstream;
    this.objects = objects;
    this.tips = tips;
    this.history = history;
    this.warmer = warmer;
    this.listener = listener;
  }

  /** Returns the newest tip that was applied or skipped to; null before {@link #startAt}. */
  public @Nullable Tip findPosition() {
    return position;
  }

  /** Sets the position unless another subscription has, and returns it. */
  public synchronized Tip startAt(Tip tip) {
    Tip current = position;
    return current != null ? current : skipTo(tip);
  }

  public synchronized void recordDisconnection(FeedSubscription subscription) {
    if (sources.remove(subscription) != null && sources.isEmpty()) {
      tips.setFeedPosition(null);
    }
  }

  /** An upload is applied outside the monitor, so that it delays no other subscription. */
  public void applyEvent(FeedSubscription subscription, FeedEvent event) {
    if (event.isUpload()) {
      admitObjects(event.objects());
      listener.acceptEvent(requireNonNull(position).sequence(), event);
    } else {
      advancePosition(subscription, event);
    }
  }

  /**
   * Skipping a gap discards the recent history, so it waits until no connected subscription can
   * deliver the missing events.
   */
  private synchronized void advancePosition(FeedSubscription subscription, FeedEvent event) {
    Source source = sources.computeIfAbsent(subscription, _ -> new Source());
    if (event.changesets().isEmpty()) {
      applyHeartbeat(source);
      tips.setFeedPosition(position);
      return;
    }
    Tip first = decodeTip(event.changesets().getFirst());
    Tip last = event.changesets().size() == 1 ? first : decodeTip(event.changesets().getLast());
    source.eventSequence = first.sequence();
    long nextSequence = requireNonNull(position).sequence() + 1;
    if (last.sequence() >= nextSequence
        && (source.eventSequence <= nextSequence
            || sources.values().stream().allMatch(other -> other.eventSequence > nextSequence))) {
      applyChangesets(event);
    }
    tips.setFeedPosition(position);
    tips.observeTip(last);
  }

  private static Tip decodeTip(StoredObject header) {
    return Tip.of((ChangesetId) header.id(), Changeset.decode(header));
  }

  /**
   * If the position stays behind a known tip between two heartbeats of a source, no source has the
   * events for the gap.
   */
  private void applyHeartbeat(Source source) {
    long sequence = requireNonNull(position).sequence();
    if (source.tipAtHeartbeat.sequence() > sequence && source.positionAtHeartbeat == sequence) {
      sequence = skipTo(source.tipAtHeartbeat).sequence();
    }
    source.tipAtHeartbeat = tips.getNewestTip();
    source.positionAtHeartbeat = sequence;
  }

  private void applyChangesets(FeedEvent event) {
    // Headers last, so that a reader that finds an object also finds what follows it.
    admitObjects(event.objects());
    admitObjects(event.changesets());
    Map<ObjectId, StoredObject> pages = new HashMap<>();
    for (StoredObject object : event.objects()) {
      if (object.id() instanceof FileListId) {
        pages.put(object.id(), object);
      }
    }
    List<RepositoryPath> omittedPaths = new ArrayList<>();
    for (StoredObject header : event.changesets()) {
      for (FileChange change :
          applyChangeset((ChangesetId) header.id(), Changeset.decode(header), pages)) {
        // A large file is left to the difference, which no job waits behind.
        if (change.value() instanceof TreeValue.File file
            && file.blob().manifest() == null
            && omittedPaths.size() < MAX_INDEXED_FILE_COUNT
            && !objects.hasObject(file.blob().id())) {
          omittedPaths.add(change.path());
        }
      }
    }
    // An event omits the trees and blobs that exceed its size.
    if (omittedPaths.size() >= MIN_OMITTED_FILE_COUNT) {
      warmer.requestFiles(requireNonNull(position).root(), omittedPaths);
    }
    warmer.requestTip(requireNonNull(position));
    listener.acceptEvent(requireNonNull(position).sequence(), event);
  }

  /** Returns the files that it has indexed. */
  private List<FileChange> applyChangeset(
      ChangesetId id, Changeset changeset, Map<ObjectId, StoredObject> pages) {
    Tip tip = Tip.of(id, changeset);
    long previousSequence = requireNonNull(position).sequence();
    if (tip.sequence() <= previousSequence) {
      return List.of();
    }
    List<FileChange> files = new ArrayList<>();
    if (tip.sequence() > previousSequence + 1
        || changeset.files().getFileCount() > MAX_INDEXED_FILE_COUNT
        || !collectFiles(changeset.files(), pages, files)) {
      skipTo(tip);
      return List.of();
    }
    history.addChangeset(new HistoryEntry(id, tip.sequence()), files);
    position = tip;
    return files;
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
    warmer.requestTip(tip);
    return tip;
  }

  private void admitObjects(List<StoredObject> received) {
    received.forEach(upstream::recordObject);
    // Each subscription delivers an upload. The disk's copy of a blob is verified already.
    objects.admitObjects(
        received.stream()
            .filter(object -> !(object.id() instanceof BlobId && objects.hasObject(object.id())))
            .map(objects::verifyObject)
            .toList());
  }
}
