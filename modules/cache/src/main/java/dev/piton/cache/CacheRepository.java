package dev.piton.cache;

import dev.piton.api.Blame;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.DraftService;
import dev.piton.api.FeedEvent;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.ReadHint;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.GitCommitId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A cache over the tier above it. Reads at known ids go upstream only on a miss, reads of main
 * always do, and writes pass through with their caller's token. Thread-safe.
 */
public final class CacheRepository implements Repository, AutoCloseable {
  /** Below this, a read of main ends before a prefetch could help. */
  private static final long MIN_PREFETCH_LATENCY_NANOS = Duration.ofMillis(10).toNanos();

  private static final int MAX_PREFETCH_COUNT = 32;
  private static final int MAX_PREFETCHED_DRAFT_FILE_COUNT = 256;
  private static final Duration MAX_WARMING_TIME = Duration.ofSeconds(30);
  private static final int SMALL_ANSWER_BYTES = 200;

  private record BlameKey(ChangesetId changeset, RepositoryPath path) {}

  /** What only a tier with a feed has. */
  private record FeedState(
      RecentHistory history, BlameTracker blames, TipWarmer warmer, @Nullable FeedRelay relay) {}

  private final Upstream upstream;
  private final TipTracker tips = new TipTracker();
  private final ObjectCache objects;
  private final ObjectLoader loader;
  private final Fetcher fetcher;
  private final MainReader mainReader;
  private final TipPoller poller;
  private final DraftService drafts;
  private final @Nullable FeedState feed;
  private final AnswerCache<Long, ChangesetId> changesetsBySequence;
  private final AnswerCache<GitCommitId, ChangesetId> changesetsByGitCommit;
  private final AnswerCache<BlobId, BlobRef> blobRefs;
  private final AnswerCache<HistoryQuery, List<HistoryEntry>> histories;
  private final AnswerCache<BlameKey, Blame> blames;
  private final Semaphore prefetchPermits = new Semaphore(MAX_PREFETCH_COUNT);
  private final Deadline readyDeadline = Deadline.after(MAX_WARMING_TIME);
  private final List<Thread> threads = new ArrayList<>();

  private CacheRepository(
      Repository upstreamRepository,
      CacheOptions options,
      Function<StoredObject, CachedObject> verifier) {
    long memoryBytes = options.memoryBytes();
    upstream = new Upstream(upstreamRepository);
    objects = new ObjectCache(options, verifier);
    loader = new ObjectLoader(upstream, objects);
    fetcher = new Fetcher(options, objects, loader, tips);
    mainReader = new MainReader(upstream, tips, objects);
    poller = new TipPoller(upstream, tips);
    drafts = new CacheDrafts(upstream);
    changesetsBySequence = new AnswerCache<>(memoryBytes / 256, (_, _) -> SMALL_ANSWER_BYTES);
    changesetsByGitCommit = new AnswerCache<>(memoryBytes / 1024, (_, _) -> SMALL_ANSWER_BYTES);
    blobRefs = new AnswerCache<>(memoryBytes / 256, (_, _) -> SMALL_ANSWER_BYTES);
    histories =
        new AnswerCache<>(
            memoryBytes / 64,
            (query, entries) -> SMALL_ANSWER_BYTES * (query.paths().size() + entries.size()));
    blames =
        new AnswerCache<>(memoryBytes / 64, (_, blame) -> BlameTracker.estimateHeapBytes(blame));
    RecentHistory history = new RecentHistory(memoryBytes / 16);
    feed =
        options.tier() == Tier.HOST
            ? null
            : new FeedState(
                history,
                new BlameTracker(this, upstream, history, tips, memoryBytes / 8),
                new TipWarmer(fetcher, tips, options),
                options.tier() == Tier.CENTRAL ? new FeedRelay(memoryBytes / 16) : null);
  }

  /**
   * Starts a cache, whether or not {@code upstream} is reachable. Closing it does not close {@code
   * upstream}.
   */
  public static CacheRepository open(Repository upstream, CacheOptions options) {
    return startThreads(new CacheRepository(upstream, options, CachedObject::verify));
  }

  /** Starts one of many caches in this process, which share {@code pool}. */
  public static CacheRepository open(
      Repository upstream, CacheOptions options, SharedObjectPool pool) {
    return startThreads(new CacheRepository(upstream, options, pool::verifyObject));
  }

  private static CacheRepository startThreads(CacheRepository cache) {
    FeedState feed = cache.feed;
    if (feed != null) {
      // Platform threads, so that a flood of requests on the virtual threads' carriers cannot delay
      // the feed.
      FeedApplier applier =
          new FeedApplier(
              cache.upstream,
              cache.objects,
              cache.tips,
              feed.history(),
              feed.warmer(),
              feed.relay());
      // A central cache has one subscription, so that a new object leaves the stores once for it.
      int subscriptionCount = feed.relay() == null ? 2 : 1;
      for (int index = 0; index < subscriptionCount; index++) {
        Runnable subscription = new FeedSubscription(index, cache.upstream, cache.tips, applier);
        cache.threads.add(Thread.ofPlatform().name("feed-" + index).daemon().start(subscription));
      }
      cache.threads.add(Thread.ofPlatform().name("tip-warmer").daemon().start(feed.warmer()));
    }
    return cache;
  }

  @Override
  public Tip readMain() {
    return mainReader.awaitRead(mainReader.startRead(List.of()));
  }

  @Override
  public Tip readMain(ReadHint hint) {
    // The prefetch loads the paths at the known tip, and the bundle what has changed since.
    Future<Tip> read =
        mainReader.startRead(
            feed == null
                    && hint instanceof ReadHint.Files files
                    && files.depth() == Want.Depth.CONTENT
                ? TipBundle.Request.listChangesSince(findKnownTip(), files.paths().toPaths())
                : List.of());
    startPrefetch(hint);
    return mainReader.awaitRead(read);
  }

  /** A host passes the requests upstream. The other tiers get the new objects from the feed. */
  @Override
  public TipBundle readMainBundle(List<TipBundle.Request> requests) {
    Future<Tip> read = mainReader.startRead(feed == null ? requests : List.of());
    for (TipBundle.Request request : requests) {
      if (feed != null && request.base() == null) {
        startPrefetch(new ReadHint.Files(PathSelection.of(request.paths()), Want.Depth.CONTENT));
      }
    }
    Tip tip = mainReader.awaitRead(read);
    tips.awaitFeed(tip.sequence());
    return BundleCollector.collectBundle(objects, tip, requests);
  }

  @Override
  public @Nullable Tip findKnownTip() {
    return tips.findRecentTip();
  }

  private void startPrefetch(ReadHint hint) {
    if (mainReader.getMeanLatencyNanos() >= MIN_PREFETCH_LATENCY_NANOS) {
      startPrefetchTask(() -> prefetch(hint));
    }
  }

  private void startPrefetchTask(Runnable task) {
    if (prefetchPermits.tryAcquire()) {
      Thread.startVirtualThread(() -> {
        try {
          task.run();
        } catch (PitonException _) {
          // If the failure also concerns the read that follows, that read reports it.
        } finally {
          prefetchPermits.release();
        }
      });
    }
  }

  private void prefetch(ReadHint hint) {
    ChangesetId recent = readRecentTip().changeset();
    switch (hint) {
      case ReadHint.Files files ->
          fetcher.prefetch(new Want.Walk(recent, files.paths(), files.depth()));
      case ReadHint.BlameOf blame -> readBlame(recent, blame.path());
    }
  }

  @Override
  public Tip readRecentTip() {
    Tip recent = tips.findRecentTip();
    if (recent != null) {
      return recent;
    }
    tips.observeTip(upstream.beginRequest().readRecentTip());
    return tips.getNewestTip();
  }

  @Override
  public Tip awaitTip(long afterSequence, Duration timeout) {
    return tips.hasFeed()
        ? tips.awaitTip(afterSequence, Deadline.after(timeout))
        : poller.awaitTip(afterSequence, Deadline.after(timeout));
  }

  @Override
  public ChangesetId resolveSequence(long sequence) {
    return changesetsBySequence.getAnswer(
        sequence,
        () -> {
          List<HistoryEntry> recent =
              feed == null || sequence < 1
                  ? null
                  : feed.history()
                      .findHistory(HistoryQuery.ofLastChange(RepositoryPath.ROOT, sequence));
          return recent != null
              ? recent.getFirst().changeset()
              : upstream.beginRequest().resolveSequence(sequence);
        });
  }

  @Override
  public ChangesetId resolveGitCommit(GitCommitId commit) {
    return changesetsByGitCommit.getAnswer(
        commit, () -> upstream.beginRequest().resolveGitCommit(commit));
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    fetcher.fetch(wants, sink);
  }

  @Override
  public StoredObject readObject(ObjectId id) {
    return fetcher.readObject(id).object();
  }

  @Override
  public Tree parseTree(StoredObject object) {
    CachedObject cached = objects.peekObject(object.id());
    return cached == null ? Tree.decode(object) : cached.getTree();
  }

  @Override
  public void decodeContent(StoredObject object, byte[] content) {
    CachedObject cached = objects.peekObject(object.id());
    if (cached != null && cached.object().getSizeBytes() == object.getSizeBytes()) {
      cached.object().decodeVerifiedInto(content);
    } else {
      object.decodeInto(content);
    }
  }

  @Override
  public Tree readTree(TreeId id) {
    return fetcher.readObject(id).getTree();
  }

  @Override
  public BlobRef findBlob(BlobId id) {
    CachedObject cached = objects.findObject(id);
    return cached != null
        ? BlobRef.of(cached.object())
        : blobRefs.getAnswer(id, () -> upstream.beginRequest().findBlob(id));
  }

  @Override
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    tips.awaitFeed(query.throughSequence());
    List<HistoryEntry> recent =
        feed == null || !tips.hasFeed() ? null : feed.history().findHistory(query);
    return recent != null
        ? recent
        : histories.getAnswer(query, () -> List.copyOf(upstream.beginRequest().readHistory(query)));
  }

  @Override
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    Long sequence = feed == null ? null : readChangeset(changeset).sequence();
    if (feed != null && sequence != null) {
      return feed.blames().readBlame(changeset, sequence, path);
    }
    return blames.getAnswer(
        new BlameKey(changeset, path), () -> upstream.beginRequest().readBlame(changeset, path));
  }

  @Override
  public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
    if (feed == null || feed.relay() == null) {
      throw PitonException.invalidRequest("only stores and central caches serve the feed");
    }
    feed.relay().streamFeed(afterSequence, sink);
  }

  @Override
  public BlobRef putBlob(Caller caller, BlobId id, InputStream content) {
    return upstream.beginRequest().putBlob(caller, id, content);
  }

  @Override
  public void putObjects(Caller caller, List<StoredObject> batch) {
    upstream.beginRequest().putObjects(caller, batch);
  }

  @Override
  public ChangesetId createDraft(Caller caller, Change change) {
    ChangesetId draft = upstream.beginRequest().createDraft(caller, change);
    if (feed != null && change.files().size() <= MAX_PREFETCHED_DRAFT_FILE_COUNT) {
      // The feed carries no drafts. A draft's new trees are those along its paths, so one request
      // loads what its author's next command would otherwise miss level by level.
      PathSelection paths = PathSelection.of(change.files().stream().map(FileEdit::path).toList());
      startPrefetchTask(() -> fetcher.prefetch(new Want.Walk(draft, paths, Want.Depth.PATH)));
    }
    return draft;
  }

  @Override
  public DraftService getDrafts() {
    return drafts;
  }

  @Override
  public LandResult land(Caller caller, LandRequest request) {
    LandResult result = upstream.beginRequest().land(caller, request);
    if (result instanceof LandResult.Landed landed) {
      tips.observeLand(landed.sequence());
    }
    return result;
  }

  public CacheStatus getStatus() {
    boolean isReady =
        feed == null || feed.warmer().hasWarmedTip() || readyDeadline.getRemainingNanos() <= 0;
    return new CacheStatus(
        isReady,
        tips.getNewestTip().sequence(),
        upstream.requestCount.sum(),
        upstream.feedRequestCount.sum(),
        upstream.objectCount.sum(),
        upstream.objectBytes.sum(),
        objects.memoryHitCount.sum(),
        objects.diskHitCount.sum(),
        loader.missCount.sum(),
        objects.getMemoryBytes(),
        tips.getFeedLag());
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    objects.close();
  }
}
