package dev.piton.cache.tip;

import dev.piton.api.Deadline;
import dev.piton.api.Tip;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Advances a host's tip while anyone waits for it, with one upstream long poll however many wait.
 * Thread-safe.
 */
public final class TipPoller {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(4);

  private final Upstream upstream;
  private final TipTracker tips;
  private final AtomicReference<@Nullable CompletableFuture<Tip>> poll = new AtomicReference<>();

  public TipPoller(Upstream upstream, TipTracker tips) {
    this.upstream = upstream;
    this.tips = tips;
  }

  public Tip awaitTip(long afterSequence, Deadline deadline) {
    while (tips.getNewestTip().sequence() <= afterSequence && deadline.getRemainingNanos() > 0) {
      CompletableFuture<Tip> running = joinPoll();
      try {
        deadline.awaitResult(running, "main to advance");
      } catch (PitonException e) {
        if (deadline.getRemainingNanos() > 0) {
          throw e;
        }
      }
    }
    return tips.getNewestTip();
  }

  private CompletableFuture<Tip> joinPoll() {
    CompletableFuture<Tip> next = new CompletableFuture<>();
    CompletableFuture<Tip> running = poll.compareAndExchange(null, next);
    if (running != null) {
      return running;
    }
    Thread.startVirtualThread(() -> {
      try {
        tips.observeTip(
            upstream.beginRequest().awaitTip(tips.getNewestTip().sequence(), POLL_TIMEOUT));
        poll.set(null);
        next.complete(tips.getNewestTip());
      } catch (RuntimeException e) {
        poll.set(null);
        next.completeExceptionally(e);
      }
    });
    return next;
  }
}
