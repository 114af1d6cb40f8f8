package dev.piton.cache;

import dev.piton.api.Deadline;
import dev.piton.api.FeedSource;
import dev.piton.api.JobScheduler;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.cache.fetch.BundleCollector;
import dev.piton.cache.fetch.ColdPathPredictor;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ClockMemory;
import dev.piton.cache.objects.DecodedBlobs;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.SharedObjectPool;
import dev.piton.cache.tip.TipPoller;
import dev.piton.model.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * The cache of one machine. It holds only what its jobs have read, and has no feed, so its reads of
 * main ask the region for the objects that its jobs need next. Thread-safe.
 */
public final class HostCache extends CacheRepository {
  /** The content of about six small checkouts. */
  private static final int MAX_DECODED_BYTES = 16 << 20;

  private final DecodedBlobs decodedBlobs;
  private final TipPoller poller;

  private HostCache(
      Repository upstreamRepository,
      ObjectCache objects,
      DecodedBlobs decodedBlobs,
      CacheOptions options) {
    super(upstreamRepository, objects, new ColdPathPredictor(objects), options.memoryBytes());
    this.decodedBlobs = decodedBlobs;
    poller = new TipPoller(upstream, tips);
  }

  /** Makes no request. Closing the cache does not close {@code upstream}. */
  public static HostCache open(Repository upstream, CacheOptions options) {
    DecodedBlobs decodedBlobs =
        new DecodedBlobs((int) Math.min(MAX_DECODED_BYTES, options.memoryBytes() / 2));
    return create(upstream, options, decodedBlobs, decodedBlobs::verifyObject);
  }

  /** Opens one of many caches in this process, which share {@code pool}. */
  public static HostCache open(Repository upstream, CacheOptions options, SharedObjectPool pool) {
    return create(upstream, options, new DecodedBlobs(0), pool::verifyObject);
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
    Future<TipBundle> response =
        mainReader.startRead(toUpstreamRequest(request), request.isGitListing());
    for (MainRequest.Read read : request.reads()) {
      if (read.kind() != MainRequest.Kind.BUNDLE) {
        startPrefetch(read);
      }
    }
    TipBundle main = mainReader.awaitRead(response);
    return BundleCollector.collectBundle(objects, main.tip(), request.listBundleReads())
        .withRefVersion(request, main.refVersion());
  }

  /** The prefetch loads content at the known tip, and the bundle adds what has changed since. */
  private MainRequest toUpstreamRequest(MainRequest request) {
    Tip known = findKnownTip();
    List<MainRequest.Read> reads = new ArrayList<>(selectRefRequest(request).reads());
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
    byte[] content = new byte[object.getSizeBytes()];
    decodeContent(object, content, 0);
    return content;
  }

  @Override
  public void decodeContent(StoredObject object, byte[] output, int offset) {
    if (!decodedBlobs.tryCopyContent(object, output, offset)) {
      super.decodeContent(object, output, offset);
      JobScheduler.Job job = JobScheduler.findCurrentJob();
      // A large job would only evict the others' content.
      if (job != null && job.isSmall()) {
        decodedBlobs.addContent(object, output, offset);
      }
    }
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
}
