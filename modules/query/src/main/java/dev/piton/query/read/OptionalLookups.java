package dev.piton.query.read;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Asks the stores for one field of results that the caches must also serve without them.
 * Thread-safe.
 */
public final class OptionalLookups {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** While lookups fail, in an outage or a backfill, a result waits for one round trip only. */
  private static final Duration DEGRADED_TIMEOUT = Duration.ofMillis(250);

  private static final Duration DEGRADED_PERIOD = Duration.ofSeconds(10);

  private final String description;
  private volatile Deadline degradedEnd = Deadline.after(Duration.ZERO);

  /** {@code description} names the field, such as "a Git id". */
  public OptionalLookups(String description) {
    this.description = description;
  }

  /**
   * Runs {@code lookup} on another thread. The result waits for it, and is empty if it fails or
   * does not end well before the request's deadline.
   */
  public <T> Supplier<Optional<T>> startLookup(Supplier<T> lookup) {
    RequestContext context = RequestContext.getCurrent();
    Duration timeout = degradedEnd.isExpired() ? TIMEOUT : DEGRADED_TIMEOUT;
    long timeoutNanos = Math.min(timeout.toNanos(), context.getDeadline().getRemainingNanos() / 2);
    CompletableFuture<Optional<T>> future =
        CompletableFuture.supplyAsync(() -> runLookup(lookup), Thread::startVirtualThread)
            .completeOnTimeout(Optional.empty(), timeoutNanos, TimeUnit.NANOSECONDS);
    return () -> {
      Optional<T> result = context.awaitWhileIdle(future, description);
      // A caller's short timeout says nothing about the stores.
      if (result.isEmpty() && timeoutNanos == TIMEOUT.toNanos()) {
        degradedEnd = Deadline.after(DEGRADED_PERIOD);
      }
      return result;
    };
  }

  private <T> Optional<T> runLookup(Supplier<T> lookup) {
    try {
      return Optional.of(lookup.get());
    } catch (PitonException _) {
      degradedEnd = Deadline.after(DEGRADED_PERIOD);
      return Optional.empty();
    }
  }
}
