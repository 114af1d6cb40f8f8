package dev.piton.cache.tip;

import dev.piton.api.MainRequest;
import dev.piton.api.MainUnavailableException;
import dev.piton.api.RequestContext;
import dev.piton.api.RequestWaits;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads of main with bounded upstream load. A reader is served only by an upstream
 * request that started after it arrived: joining one in flight could return a tip from before an
 * acknowledged land. Readers that arrive together share the next request, and many requests may be
 * in flight, so a reader pays one round trip. Thread-safe.
 */
public final class MainReader {
  /** While a request is in flight, the next starts no sooner than this after the previous one. */
  private static final long PACING_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * Once the upstream is slow, more requests would only add to its backlog, so the interval grows
   * with the delay.
   */
  private static final long OVERDUE_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MAX_PACING_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Git's processes take far longer to start than checkouts, so a stampede of them arrives over a
   * longer time, and shares as few requests only at this interval. See journal/git-fetch.md.
   */
  private static final long DEFERRED_PACING_NANOS = Duration.ofMillis(20).toNanos();

  private static final int MAX_IN_FLIGHT_COUNT = 256;

  private record Batch(CompletableFuture<TipBundle> result, long startNanos) {}

  private final Upstream upstream;
  private final TipTracker tips;
  private final ObjectCache objects;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition delayChanged = lock.newCondition();

  /** The pending batches whose requests have started, by number. */
  private final NavigableMap<Long, Batch> started = new TreeMap<>();

  private @Nullable CompletableFuture<TipBundle> waiting;
  private boolean isWaitingDeferrable;
  private long batchCount;
  private int inFlightCount;
  private long lastStartNanos = System.nanoTime() - MAX_PACING_NANOS;
  private final AtomicLong meanLatencyNanos = new AtomicLong();
  private volatile @Nullable ChangesetId upstreamLastKnown;

  /** The reads of the waiting batch. */
  private final Set<MainRequest.Read> waitingReads = new LinkedHashSet<>();

  public MainReader(Upstream upstream, TipTracker tips, ObjectCache objects) {
    this.objects = objects;

    this.upstream = upstream;
    this.tips = tips;
  }

  /**
   * Joins the batch whose request has not started yet. The objects of {@code request} that the
   * response brings are cached before the read completes.
   *
   * @param isDeferrable whether the reader accepts {@link #DEFERRED_PACING_NANOS}
   */
  public CompletableFuture<TipBundle> startRead(MainRequest request, boolean isDeferrable) {
    lock.lock();
    try {
      for (MainRequest.Read read : request.reads()) {
        if (waitingReads.size() < MainRequest.MAX_READ_COUNT) {
          waitingReads.add(read);
        }
      }
      if (waiting == null) {
        isWaitingDeferrable = isDeferrable;
        CompletableFuture<TipBundle> batch = new CompletableFuture<>();
        waiting = batch;
        long number = batchCount++;
        Thread.startVirtualThread(() -> runBatch(number, batch));
      } else if (isWaitingDeferrable && !isDeferrable) {
        isWaitingDeferrable = false;
        delayChanged.signal();
      }
      return waiting;
    } finally {
      lock.unlock();
    }
  }

  public <T> T awaitRead(Future<T> read) {
    try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.MAIN)) {
      return RequestContext.getCurrent().awaitWhileIdle(read, "a read of main");
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      Tip known = tips.getNewestTip();
      ChangesetId lastKnown = known.sequence() == 0 ? upstreamLastKnown : known.changeset();
      throw new MainUnavailableException(String.valueOf(e.getMessage()), lastKnown, e);
    }
  }

  public long getMeanLatencyNanos() {
    return meanLatencyNanos.get();
  }

  private void runBatch(long number, CompletableFuture<TipBundle> batch) {
    TipBundle response = null;
    try {
      MainRequest request = closeBatch(number, batch);
      long startNanos = System.nanoTime();
      response = readBundle(request);
      long latencyNanos = System.nanoTime() - startNanos;
      meanLatencyNanos.updateAndGet(mean -> mean + (latencyNanos - mean) / 8);

      tips.observeTip(response.tip());
    } catch (RuntimeException e) {

      if (e instanceof MainUnavailableException above && above.getLastKnown() != null) {
        upstreamLastKnown = above.getLastKnown();
      }
      batch.completeExceptionally(e);
    } finally {
      endBatch(number, response);
    }
  }

  private TipBundle readBundle(MainRequest request) {
    TipBundle bundle = upstream.beginRequest().readMain(request);
    upstream.admitBundle(bundle.objects(), objects);
    return new TipBundle(bundle.tip(), List.of(), bundle.refVersion());
  }

  /** Waits until the batch may start, and returns its request. */
  private MainRequest closeBatch(long number, CompletableFuture<TipBundle> batch) {
    MainRequest request;
    lock.lock();
    try {
      for (long nanos = computeDelayNanos(); nanos > 0; nanos = computeDelayNanos()) {
        delayChanged.awaitNanos(nanos);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      waiting = null;
      request = new MainRequest(List.copyOf(waitingReads));
      waitingReads.clear();
      lastStartNanos = System.nanoTime();
      started.put(number, new Batch(batch, lastStartNanos));
      inFlightCount++;
      lock.unlock();
    }
    return request;
  }

  /** Returns the time until the next request may start, unless one ends sooner. */
  private long computeDelayNanos() {
    if (inFlightCount >= MAX_IN_FLIGHT_COUNT) {
      return Long.MAX_VALUE;
    }
    long intervalNanos = isWaitingDeferrable ? DEFERRED_PACING_NANOS : 0;
    if (!started.isEmpty()) {
      long overdueNanos =
          lastStartNanos - started.firstEntry().getValue().startNanos() - OVERDUE_NANOS;
      intervalNanos =
          Math.clamp(overdueNanos / 4, Math.max(intervalNanos, PACING_NANOS), MAX_PACING_NANOS);
    }
    return lastStartNanos + intervalNanos - System.nanoTime();
  }

  /**
   * A response also serves every earlier batch, so one slow request delays nobody past the next.
   */
  private void endBatch(long number, @Nullable TipBundle response) {
    List<Batch> completed = new ArrayList<>();
    lock.lock();
    try {
      inFlightCount--;
      delayChanged.signal();
      if (response == null) {
        started.remove(number);
      }
      Map<Long, Batch> served = started.headMap(response == null ? 0 : number + 1);
      completed.addAll(served.values());
      served.clear();
    } finally {
      lock.unlock();
    }
    completed.forEach(earlier -> earlier.result().complete(response));
  }
}
