package dev.piton.cache.fetch;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.WalkRecorder;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.model.BlobId;
import dev.piton.model.Decoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Receives one upstream response of any size in constant memory. Each window of it is admitted to
 * the cache, shared with the requests that follow the batch, and delivered, while the transport
 * receives the next. A slow client thus slows the upstream's stream. Not thread-safe.
 */
final class WindowedResponse implements AutoCloseable {
  /**
   * Ends a response that is too far ahead of its delivery, or must wait. The next pass resumes it.
   */
  static final class ReadAheadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ReadAheadException() {
      super(null, null, false, false);
    }
  }

  /** Carries a failure of the caller's own output past the handling of upstream failures. */
  static final class OutputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final RuntimeException failure;

    OutputException(RuntimeException failure) {
      super(null, null, false, false);
      this.failure = failure;
    }
  }

  /** A response sends no bytes while it reads ahead. This takes under a second between regions. */
  private static final long MAX_READ_AHEAD_BYTES = 32 << 20;

  /** If a window takes longer, each object is passed on, since only output extends a deadline. */
  private static final Duration SLOW_WINDOW_TIME = Duration.ofSeconds(1);

  /** How long the output of a batch's owner may delay those who joined it. */
  private static final Duration MAX_OUTPUT_TIME = Duration.ofSeconds(1);

  private final ObjectCache objects;
  private final Batch batch;
  private final FetchBuffer fetchBuffer;
  private final Delivery delivery;
  private final Semaphore streamPermits;
  private final WalkRecorder recorder;
  private final RequestContext context = RequestContext.getCurrent();
  private Deadline slowTime = Deadline.after(SLOW_WINDOW_TIME);
  private boolean isEmpty = true;
  private boolean hasPermit;
  private boolean isBulk;
  private long windowBytes;
  private long undeliveredBytes;

  /**
   * @param streamPermits bound the responses that may wait for a client, since the unread data of
   *     many would stop the upstream connection for all. The others only read ahead
   */
  WindowedResponse(
      ObjectCache objects,
      List<Want> wants,
      Batch batch,
      FetchBuffer fetchBuffer,
      Delivery delivery,
      Semaphore streamPermits) {
    this.objects = objects;
    this.batch = batch;
    this.fetchBuffer = fetchBuffer;
    this.delivery = delivery;
    this.streamPermits = streamPermits;
    recorder = new WalkRecorder(wants);
  }

  /** Returns how much a fetch may load into the cache before it delivers that. */
  static long getReadAheadBytes(ObjectCache objects) {
    return Math.clamp(
        objects.getCapacityBytes() / 4, FetchBuffer.WINDOW_BYTES, MAX_READ_AHEAD_BYTES);
  }

  boolean isEmpty() {
    return isEmpty;
  }

  void addObject(CachedObject cached) {
    isEmpty = false;
    recorder.addObject(cached);
    fetchBuffer.addIfPresent(cached);
    batch.recordObject();
    // Those who wait for a tree wake with its window, so that they do not request the rest again.
    if (cached.object().id() instanceof BlobId) {
      batch.shareObject(cached);
    }
    windowBytes += FetchBuffer.measureObject(cached);
    undeliveredBytes += cached.estimateHeapBytes();
    if (!isBulk) {
      context.expectResponseBytes(windowBytes);
    }
    boolean isFull = windowBytes >= FetchBuffer.WINDOW_BYTES * (recorder.isInsideExtent() ? 2 : 1);
    boolean isSlow = slowTime.isExpired();
    if (isFull || isSlow) {
      passWindow(isFull, isSlow);
    }
    delivery.expectObject(cached.object());
    if (delivery.isWaitDue() && recorder.getNextStep() != null) {
      throw new ReadAheadException();
    }
  }

  private void passWindow(boolean isFull, boolean isSlow) {
    fetchBuffer.markStreamed();
    batch.claimFrontier(recorder.iteratePendingSteps());
    objects.admitWalk(recorder, isBulk);
    batch.releaseClaims(fetchBuffer, false);
    hasPermit = hasPermit || (delivery.mayBlock() && streamPermits.tryAcquire());
    if ((hasPermit || isSlow || !delivery.mayBlock()) && deliverObjects()) {
      undeliveredBytes = 0;
    }
    if (isFull) {
      if (undeliveredBytes >= getReadAheadBytes(objects) && recorder.getNextStep() != null) {
        throw new ReadAheadException();
      }
      // The last window stays, for a cache that is too small to keep it.
      if (recorder.getNextStep() != null) {
        fetchBuffer.dropWindow();
      }
      isBulk = true;
      windowBytes = 0;
      slowTime = Deadline.after(SLOW_WINDOW_TIME);
    }
  }

  private boolean deliverObjects() {
    CompletableFuture<Boolean> timer = SharedLoads.startTimer(MAX_OUTPUT_TIME, batch::cancelClaims);
    try {
      boolean hasAdvanced = delivery.deliverObjects();
      // Gives a query's next wait its own timeout.
      context.beginUpstreamWork();
      return hasAdvanced;
    } catch (RuntimeException e) {
      throw new OutputException(e);
    } finally {
      timer.complete(false);
    }
  }

  void checkComplete() {
    Decoder.check(recorder.getNextStep() == null, "an upstream response ended early");
  }

  /** Admits the last window, also after a failure. */
  @Override
  public void close() {
    if (hasPermit) {
      streamPermits.release();
    }
    objects.admitWalk(recorder, isBulk);
  }
}
