package dev.piton.cache;

import dev.piton.api.Blame;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftBundle;
import dev.piton.api.DraftService;
import dev.piton.api.FeedSource;
import dev.piton.api.GitIndex;
import dev.piton.api.GitIndexService;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.MainRequest;
import dev.piton.api.Policy;
import dev.piton.api.Repository;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.cache.blame.BlameTracker;
import dev.piton.cache.fetch.FetchPolicy;
import dev.piton.cache.fetch.Fetcher;
import dev.piton.cache.fetch.ObjectLoader;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.tip.MainReader;
import dev.piton.cache.tip.TipTracker;
import dev.piton.cache.upstream.CacheDrafts;
import dev.piton.cache.upstream.CachedGitIndex;
import dev.piton.cache.upstream.CachedRefs;
import dev.piton.cache.upstream.ResultCache;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What both kinds of cache have in common. Reads at known ids go upstream only on a miss, reads of
 * main always do, and writes pass through with their caller's token. Thread-safe.
 */
public abstract sealed class CacheRepository implements Repository, AutoCloseable
    permits HostCache, SharedCache {
  /** Below this, a read of main ends before a prefetch could help. */
  private static final long MIN_PREFETCH_LATENCY_NANOS = Duration.ofMillis(10).toNanos();

  private static final int MAX_PREFETCH_COUNT = 32;
  private static final int SMALL_RESULT_BYTES = 200;

  private record BlameKey(ChangesetId changeset, RepositoryPath path) {}

  final Upstream upstream;
  final TipTracker tips = new TipTracker();
  final ObjectCache objects;
  final Fetcher fetcher;
  final MainReader mainReader;
  final ObjectLoader loader;
  private final DraftService drafts;
  private final CachedGitIndex gitIndex;
  private final ServiceRegistry services = new ServiceRegistry();
  private final PolicyHolder policies = new PolicyHolder();
  private final ResultCache<Long, ChangesetId> changesetsBySequence;
  private final ResultCache<GitCommitId, ChangesetId> changesetsByGitCommit;
  private final ResultCache<BlobId, BlobRef> blobRefs;
  private final ResultCache<HistoryQuery, List<HistoryEntry>> histories;
  private final ResultCache<BlameKey, Blame> blames;
  private final Semaphore prefetchPermits = new Semaphore(MAX_PREFETCH_COUNT);

  CacheRepository(
      Repository upstreamRepository,
      ObjectCache objects,
      FetchPolicy fetchPolicy,
      long memoryBytes) {
    this.objects = objects;
    upstream = new Upstream(upstreamRepository);
    loader = new ObjectLoader(upstream, objects);
    fetcher = new Fetcher(fetchPolicy, objects, loader, tips);
    mainReader = new MainReader(upstream, tips, objects);
    drafts = new CacheDrafts(upstream);
    gitIndex = new CachedGitIndex(upstream, memoryBytes);
    GitIndexService.addHandlers(services, gitIndex, this);
    new CachedRefs(upstream).addHandlers(services);
    changesetsBySequence = new ResultCache<>(memoryBytes / 256, (_, _) -> SMALL_RESULT_BYTES);
    changesetsByGitCommit = new ResultCache<>(memoryBytes / 1024, (_, _) -> SMALL_RESULT_BYTES);
    blobRefs = new ResultCache<>(memoryBytes / 256, (_, _) -> SMALL_RESULT_BYTES);
    histories =
        new ResultCache<>(
            memoryBytes / 64,
            (query, entries) -> SMALL_RESULT_BYTES * (query.paths().size() + entries.size()));
    blames =
        new ResultCache<>(memoryBytes / 64, (_, blame) -> BlameTracker.estimateHeapBytes(blame));
  }

  /** Returns the feed that this cache serves to the downstream tier. */
  public abstract FeedSource getFeedSource();

  /** Returns false while the cache first warms the tip. */
  abstract boolean isReady();

  @Override
  public @Nullable Tip findKnownTip() {
    return tips.findRecentTip();
  }

  /** A Git listing waits for others only at its first node, since checkouts may then join it. */
  static MainRequest selectRefRequest(MainRequest request) {
    return request.needsRefVersion() ? MainRequest.WITH_REFS : MainRequest.TIP_ONLY;
  }

  /**
   * Runs {@code read} at a recent tip, since most of what it loads also applies to the real one.
   */
  final void startPrefetch(MainRequest.Read read) {
    if (!read.paths().isEmpty() && mainReader.getMeanLatencyNanos() >= MIN_PREFETCH_LATENCY_NANOS) {
      startPrefetchTask(() -> prefetch(read));
    }
  }

  final void startPrefetchTask(Runnable task) {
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

  private void prefetch(MainRequest.Read read) {
    ChangesetId recent = readRecentTip().changeset();
    PathSelection paths = PathSelection.of(read.paths());
    switch (read.kind()) {
      case BUNDLE, CONTENT -> fetcher.prefetch(new Want.Walk(recent, paths, Want.Depth.CONTENT));
      case ENTRIES -> fetcher.prefetch(new Want.Walk(recent, paths, Want.Depth.PATH));
      case BLAME -> read.paths().forEach(path -> readBlame(recent, path));
      case REFS, GIT_LISTING -> {}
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
  public ChangesetId resolveSequence(long sequence) {
    return changesetsBySequence.getResult(
        sequence, () -> upstream.runLookup(source -> source.resolveSequence(sequence)));
  }

  @Override
  public ChangesetId resolveGitCommit(GitCommitId commit) {
    return changesetsByGitCommit.getResult(
        commit, () -> upstream.runLookup(source -> source.resolveGitCommit(commit)));
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    fetcher.fetch(wants, policies.guardSink(sink));
  }

  @Override
  public void resumeFetch(List<Want> wants, long skipCount, Consumer<StoredObject> sink) {
    fetcher.resumeFetch(wants, skipCount, policies.guardSink(sink));
  }

  @Override
  public StoredObject readObject(ObjectId id) {
    getPolicy().redactions().checkObject(id);
    StoredObject object = fetcher.readObject(id).object();
    // A miss can wait longer than a redaction takes to arrive.
    getPolicy().redactions().checkObject(id);
    return object;
  }

  @Override
  public Tree parseTree(StoredObject object) {
    CachedObject cached = objects.peekObject(object.id());
    return cached == null ? Tree.decode(object) : cached.getTree();
  }

  @Override
  public byte[] decodeContent(StoredObject object) {
    try {
      return objects.decodeContent(object);
    } catch (CorruptDataException e) {
      objects.discardObject(object.id(), e);
      return readObject(object.id()).decode();
    }
  }

  @Override
  public void decodeContent(StoredObject object, byte[] output, int offset) {
    try {
      objects.decodeContent(object, output, offset);
    } catch (CorruptDataException e) {
      objects.discardObject(object.id(), e);
      ObjectCache.copyContent(object, readObject(object.id()).decode(), output, offset);
    }
  }

  @Override
  public Tree readTree(TreeId id) {
    return fetcher.readObject(id).getTree();
  }

  @Override
  public BlobRef findBlob(BlobId id) {
    BlobRef cached = objects.findBlob(id);
    return cached != null
        ? cached
        : blobRefs.getResult(id, () -> upstream.runLookup(source -> source.findBlob(id)));
  }

  @Override
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    return histories.getResult(
        query, () -> List.copyOf(upstream.runLookup(source -> source.readHistory(query))));
  }

  @Override
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    return blames.getResult(
        new BlameKey(changeset, path), () -> upstream.readBlame(changeset, path));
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
    DraftBundle bundle = upstream.beginRequest().createDraftBundle(caller, change);
    upstream.admitBundle(bundle.objects(), objects);
    return bundle.draft();
  }

  @Override
  public GitIndex getGitIndex() {
    return gitIndex;
  }

  @Override
  public DraftService getDrafts() {
    return drafts;
  }

  @Override
  public Policy getPolicy() {
    return policies.getPolicy();
  }

  @Override
  public Optional<String> findRefusal() {
    return policies.findRefusal();
  }

  /** The owner of this cache keeps the result current. */
  public PolicyHolder getPolicies() {
    return policies;
  }

  /** Returns the methods that this cache handles itself. It forwards all others. */
  public ServiceRegistry getServices() {
    return services;
  }

  @Override
  public byte[] callService(Caller caller, ServiceCall call) {
    return services.hasHandler(call)
        ? services.handleCall(caller, call)
        : forwardCall(caller, call);
  }

  private byte[] forwardCall(Caller caller, ServiceCall call) {
    return call.kind() == ServiceCall.Kind.LOOKUP
        ? upstream.runLookup(repository -> repository.callService(caller, call))
        : upstream.beginRequest().callService(caller, call);
  }

  @Override
  public LandResult land(Caller caller, LandRequest request) {
    LandResult result = upstream.beginRequest().land(caller, request);
    if (result instanceof LandResult.Landed landed) {
      tips.observeLand(landed.sequence());
    }
    return result;
  }

  /** Drops every object from memory. */
  public void evictMemory() {
    objects.evictMemory();
    gitIndex.evictMemory();
  }

  public CacheStatus getStatus() {

    return new CacheStatus(
        isReady(),
        tips.getNewestTip().sequence(),
        upstream.requestCount.sum(),
        upstream.feedRequestCount.sum(),
        upstream.blameCount.sum(),
        upstream.blameBatchCount.sum(),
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

    objects.close();
  }
}
