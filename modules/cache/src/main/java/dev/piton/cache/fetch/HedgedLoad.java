package dev.piton.cache.fetch;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request's own load of the misses for which it has joined other requests' batches. It starts
 * after half of the request's remaining time, and the request takes whichever delivers first: a
 * batch may be stalled by an unservable miss, or only slow, and nothing tells the two apart. Used
 * by the request's thread only.
 */
final class HedgedLoad implements AutoCloseable {
  private final Semaphore permits;
  private final Supplier<FetchBuffer> load;
  private final CompletableFuture<FetchBuffer> result = new CompletableFuture<>();
  private @Nullable CompletableFuture<Boolean> timer;
  private volatile @Nullable Thread thread;
  private volatile boolean isRunning;

  /** The hedge is skipped if it cannot take one of {@code permits}. */
  HedgedLoad(Semaphore permits, Supplier<FetchBuffer> load) {
    this.permits = permits;
    this.load = load;
  }

  /** Completes with the first copy of {@code id}, or with null once {@code joined} has none. */
  Future<@Nullable CachedObject> raceLoad(
      ObjectId id, CompletableFuture<@Nullable CachedObject> joined) {
    CompletableFuture<@Nullable CachedObject> winner = new CompletableFuture<>();
    var _ = joined.whenComplete((cached, _) -> winner.complete(cached));
    if (!winner.isDone()) {
      scheduleLoad();
      var _ =
          result.thenAccept(fetchBuffer -> {
            CachedObject cached = fetchBuffer.findObject(id);
            if (cached != null) {
              winner.complete(cached);
            }
          });
    }
    return winner;
  }

  boolean isRunning() {
    return isRunning;
  }

  private void scheduleLoad() {
    if (timer == null) {
      Deadline deadline = RequestContext.getCurrent().getDeadline();
      timer =
          SharedLoads.startTimer(
              Duration.ofNanos(deadline.getRemainingNanos() / 2), () -> startLoad(deadline));
    }
  }

  private void startLoad(Deadline deadline) {
    if (permits.tryAcquire()) {
      isRunning = true;
      thread =
          Thread.startVirtualThread(() -> {
            try {
              ScopedValue.where(RequestContext.CURRENT, () -> deadline)
                  .run(() -> result.complete(load.get()));
            } catch (PitonException _) {
              // The joined batches may still deliver.
            } finally {
              isRunning = false;
              permits.release();
            }
          });
    }
  }

  /** A hedge that starts during this call runs until the request's deadline at most. */
  @Override
  public void close() {
    if (timer != null) {
      timer.complete(false);
    }
    Thread running = thread;
    if (running != null) {
      running.interrupt();
    }
  }
}
