package dev.piton.cache;

import dev.piton.api.Deadline;
import dev.piton.api.FeedSource;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.cache.fetch.BundleCollector;
import dev.piton.cache.fetch.ColdPathPredictor;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ClockMemory;
import dev.piton.cache.objects.DecodedBlobs;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.SharedObjectPool;
import dev.piton.cache.tip.SchedulePoller;
import dev.piton.cache.tip.TipPoller;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * The cache of one machine. It holds only what its jobs have read, and has no feed, so its reads of
 * main ask the region for the objects that its jobs need next. Thread-safe.
 */
public final class HostCache extends CacheRepository {
  private final DecodedBlobs decodedBlobs;
  private final TipPoller poller;
  private final Thread pollThread;

  /** The highest sequence that was resolved here. It may be inside a stack, and so is no tip. */
  private final AtomicLong resolvedSequence = new AtomicLong();

  private HostCache(
      Repository upstreamRepository,
      ObjectCache objects,
      DecodedBlobs decodedBlobs,
      CacheOptions options) {
    super(
        upstreamRepository,
        objects,
        new ColdPathPredictor(objects),
        options.memoryBytes(),
        options.region());
    this.decodedBlobs = decodedBlobs;
    poller = new TipPoller(upstream, tips);
    pollThread =
        Thread.ofVirtual().name("schedule-poller").start(SchedulePoller.ofHost(follower, tips));
  }

  /** Makes no request. Closing the cache does not close {@code upstream}. */
  public static HostCache open(Repository upstream, CacheOptions options) {
    DecodedBlobs decodedBlobs = new DecodedBlobs();
    return create(upstream, options, decodedBlobs, decodedBlobs::verifyObject);
  }

  /** Opens one of many caches in this process, which share {@code pool}. */
  public static HostCache open(Repository upstream, CacheOptions options, SharedObjectPool pool) {
    return create(upstream, options, new DecodedBlobs(), pool::verifyObject);
  }

  private static HostCache create(
      Repository upstream,
      CacheOptions options,
      DecodedBlobs decodedBlobs,
      Function<StoredObject, CachedObject> verifier) {
    ObjectCache objects =
        new ObjectCache(
            new ClockMemory(options.memoryBytes()),
            options.diskDirectory(),
            options.diskBytes(),
            verifier);
    return new HostCache(upstream, objects, decodedBlobs, options);
  }

  @Override
  public TipBundle readMain(MainRequest request) {
    long minSequence = resolvedSequence.get();
    Future<TipBundle> response = mainReader.startRead(toUpstreamRequest(request));
    for (MainRequest.Read read : request.reads()) {
      if (read.kind() != MainRequest.Kind.BUNDLE) {
        startPrefetch(read);
      }
    }
    Tip tip = mainReader.awaitRead(response).tip();
    return BundleCollector.collectBundle(
        objects,
        tip.sequence() < minSequence ? awaitSequence(minSequence) : tip,
        request.listBundleReads());
  }

  /**
   * If the declared round trip is false, a region cache resolves a sequence before the leader
   * returns it. Waiting for it keeps this host's responses from going back.
   */
  private Tip awaitSequence(long sequence) {
    Tip tip = poller.awaitTip(sequence - 1, RequestContext.getCurrent().getDeadline());
    if (tip.sequence() < sequence) {
      throw PitonException.unavailable(
          "timeout while waiting for main to reach sequence=" + sequence);
    }
    return tip;
  }

  @Override
  public ChangesetId resolveSequence(long sequence) {
    ChangesetId changeset = super.resolveSequence(sequence);
    resolvedSequence.accumulateAndGet(sequence, Math::max);
    return changeset;
  }

  /** The prefetch loads content at the known tip, and the bundle adds what has changed since. */
  private MainRequest toUpstreamRequest(MainRequest request) {
    Tip known = findKnownTip();
    List<MainRequest.Read> reads = new ArrayList<>();
    for (MainRequest.Read read : request.reads()) {
      if (read.kind() == MainRequest.Kind.BUNDLE) {
        reads.add(read);
      } else if (read.kind() == MainRequest.Kind.CONTENT && known != null) {
        reads.add(new MainRequest.Read(MainRequest.Kind.BUNDLE, read.paths(), known.changeset()));
      }
    }
    return new MainRequest(reads);
  }

  @Override
  public byte[] decodeContent(StoredObject object) {
    byte[] content = decodedBlobs.takeContent(object.id());
    return content != null ? content : super.decodeContent(object);
  }

  @Override
  public Tip awaitTip(long afterSequence, Duration timeout) {
    return poller.awaitTip(afterSequence, Deadline.after(timeout));
  }

  @Override
  public FeedSource getFeedSource() {
    return FeedSource.NONE;
  }

  @Override
  boolean isReady() {
    return true;
  }

  @Override
  public void close() {
    pollThread.interrupt();
    super.close();
  }
}
