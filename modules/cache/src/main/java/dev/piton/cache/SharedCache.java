package dev.piton.cache;

import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.FeedSource;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Want;
import dev.piton.cache.blame.BlameTracker;
import dev.piton.cache.blame.BlameWarmer;
import dev.piton.cache.feed.FeedApplier;
import dev.piton.cache.feed.FeedRelay;
import dev.piton.cache.feed.FeedSubscription;
import dev.piton.cache.feed.RecentHistory;
import dev.piton.cache.feed.TipWarmer;
import dev.piton.cache.fetch.BundleCollector;
import dev.piton.cache.fetch.FetchPolicy;
import dev.piton.cache.fetch.Preloader;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.TinyLfuMemory;
import dev.piton.cache.tip.TipPoller;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A region or central cache. It follows the feed, so it holds the tip as far as that fits, and
 * serves recent history and blames without an upstream request. Thread-safe.
 */
public final class SharedCache extends CacheRepository {
  private static final int MAX_PREFETCHED_DRAFT_FILE_COUNT = 256;

  /** After this, a cache is ready unless it is mostly cold and its load of the tip advances. */
  private static final Duration MAX_WARMING_TIME = Duration.ofSeconds(30);

  private final FeedSource servedFeed;
  private final TipPoller poller;
  private final RecentHistory history;
  private final BlameTracker blames;
  private final long blameBytes;
  private final TipWarmer warmer;
  private final Deadline readyDeadline = Deadline.after(MAX_WARMING_TIME);
  private final List<Thread> threads = new ArrayList<>();

  private SharedCache(
      Repository upstreamRepository,
      ObjectCache objects,
      CacheOptions options,
      FeedSource servedFeed) {
    super(upstreamRepository, objects, FetchPolicy.WARM, options.memoryBytes());
    this.servedFeed = servedFeed;
    poller = new TipPoller(upstream, tips);
    history = new RecentHistory(options.memoryBytes() / 16);
    blameBytes = options.memoryBytes() / 4;
    blames = new BlameTracker(objects, upstream, history, tips, blameBytes);

    warmer = new TipWarmer(fetcher, new Preloader(objects, loader), objects);
  }

  /**
   * Starts a cache that follows two copies of {@code feed}, whether or not they are reachable.
   * Closing it does not close {@code upstream}.
   */
  public static SharedCache openRegion(Repository upstream, FeedSource feed, CacheOptions options) {
    SharedCache cache = create(upstream, options, FeedSource.NONE);
    cache.startThreads(feed, 2, (_, _) -> {});
    return cache;
  }

  /**
   * As {@link #openRegion}, for a cache that relays the feed. It follows one copy, so that a new
   * object leaves the stores once for it.
   */
  public static SharedCache openCentral(
      Repository upstream, FeedSource feed, CacheOptions options) {
    FeedRelay relay = new FeedRelay(options.memoryBytes() / 16);
    SharedCache cache = create(upstream, options, relay);
    cache.startThreads(feed, 1, relay::publishEvent);
    return cache;
  }

  private static SharedCache create(
      Repository upstream, CacheOptions options, FeedSource servedFeed) {
    ObjectCache objects =
        new ObjectCache(
            new TinyLfuMemory(options.memoryBytes()),
            options.diskDirectory(),
            options.diskBytes(),
            CachedObject::verify);
    return new SharedCache(upstream, objects, options, servedFeed);
  }

  private void startThreads(FeedSource feed, int subscriptionCount, FeedApplier.Listener listener) {
    FeedApplier applier = new FeedApplier(upstream, objects, tips, history, warmer, listener);
    for (int index = 0; index < subscriptionCount; index++) {
      startThread("feed-" + index, new FeedSubscription(index, upstream, feed, tips, applier));
    }
    startThread("tip-warmer", warmer);
    Supplier<@Nullable Tip> warmTip =
        () -> warmer.hasWarmedTip() && tips.hasFeed() ? applier.findPosition() : null;
    startThread("blame-warmer", new BlameWarmer(blames, history, this, warmTip, blameBytes));
  }

  /** A platform thread, which a flood of requests on the virtual threads' carriers cannot delay. */
  private void startThread(String name, Runnable task) {
    threads.add(BackgroundThreads.startLoop(name, task));
  }

  /** Asks upstream for the tip alone, since the feed delivers the new objects. */
  @Override
  public TipBundle readMain(MainRequest request) {
    Future<TipBundle> response =
        mainReader.startRead(selectRefRequest(request), request.isGitListing());
    request.reads().stream().filter(read -> read.base() == null).forEach(this::startPrefetch);
    TipBundle main = mainReader.awaitRead(response);
    Tip tip = main.tip();
    List<MainRequest.Read> bundleReads = request.listBundleReads();
    if (!bundleReads.isEmpty()) {
      tips.awaitFeed(tip.sequence());
    }
    return BundleCollector.collectBundle(objects, tip, bundleReads)
        .withRefVersion(request, main.refVersion());
  }

  @Override
  public Tip awaitTip(long afterSequence, Duration timeout) {
    Deadline deadline = Deadline.after(timeout);
    return tips.hasFeed()
        ? tips.awaitTip(afterSequence, deadline)
        : poller.awaitTip(afterSequence, deadline);
  }

  @Override
  public ChangesetId resolveSequence(long sequence) {
    List<HistoryEntry> recent =
        sequence < 1
            ? null
            : history.findHistory(HistoryQuery.ofLastChange(RepositoryPath.ROOT, sequence));
    return recent != null ? recent.getFirst().changeset() : super.resolveSequence(sequence);
  }

  @Override
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    tips.awaitFeed(query.throughSequence());
    List<HistoryEntry> recent = tips.hasFeed() ? history.findHistory(query) : null;
    return recent != null ? recent : super.readHistory(query);
  }

  @Override
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    Changeset header = readChangeset(changeset);
    return !header.isOnMain()
        ? super.readBlame(changeset, path)
        : blames.readBlame(Tip.of(changeset, header), path);
  }

  @Override
  public BlameBatch readBlames(BlameBatch.Request request) {
    Changeset header = readChangeset(request.changeset());
    return !header.isOnMain()
        ? super.readBlames(request)
        : blames.readBlames(Tip.of(request.changeset(), header), request.paths());
  }

  @Override
  public ChangesetId createDraft(Caller caller, Change change) {
    ChangesetId draft = super.createDraft(caller, change);
    if (change.files().size() <= MAX_PREFETCHED_DRAFT_FILE_COUNT) {
      // The feed carries no drafts. A draft's new trees are those along its paths, so one request
      // loads what its author's next command would otherwise miss level by level.
      PathSelection paths = PathSelection.of(change.files().stream().map(FileEdit::path).toList());
      startPrefetchTask(() -> fetcher.prefetch(new Want.Walk(draft, paths, Want.Depth.PATH)));
    }
    return draft;
  }

  /** Returns the last tip that the warmer has loaded, or null. */
  public @Nullable Tip findWarmTip() {
    return warmer.findCompletedTip();
  }

  /** Returns the objects, for scans whose content reaches no client. */
  public ObjectCache getObjects() {
    return objects;
  }

  @Override
  public FeedSource getFeedSource() {
    return servedFeed;
  }

  @Override
  boolean isReady() {
    return warmer.hasWarmedTip()
        || (readyDeadline.isExpired() && !warmer.isFillingColdCache(MAX_WARMING_TIME));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    super.close();
  }
}
