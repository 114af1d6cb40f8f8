package dev.piton.query;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Adds a Git id to a result that the caches must also serve without the stores. Thread-safe. */
final class GitIds {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** While lookups fail, in an outage or a backfill, a result waits for one round trip only. */
  private static final Duration DEGRADED_TIMEOUT = Duration.ofMillis(250);

  private static final Duration DEGRADED_PERIOD = Duration.ofSeconds(10);

  private final Repository repository;
  private volatile Deadline degradedEnd = Deadline.after(Duration.ZERO);

  GitIds(Repository repository) {
    this.repository = repository;
  }

  /** Returns null for genesis, and if no store provides the id well before the deadline. */
  @Nullable String findGitId(ChangesetId changeset) {
    if (changeset.equals(Changeset.GENESIS_ID)) {
      return null;
    }
    RequestContext context = RequestContext.getCurrent();
    Duration timeout = degradedEnd.isExpired() ? TIMEOUT : DEGRADED_TIMEOUT;
    long timeoutNanos = Math.min(timeout.toNanos(), context.getDeadline().getRemainingNanos() / 2);
    CompletableFuture<Optional<String>> lookup =
        CompletableFuture.supplyAsync(() -> readGitId(changeset), Thread::startVirtualThread)
            .completeOnTimeout(Optional.empty(), timeoutNanos, TimeUnit.NANOSECONDS);
    Optional<String> id = context.awaitWhileIdle(lookup, "a Git id");
    // A caller's short timeout says nothing about the stores.
    if (id.isEmpty() && timeoutNanos == TIMEOUT.toNanos()) {
      degradedEnd = Deadline.after(DEGRADED_PERIOD);
    }
    return id.orElse(null);
  }

  private Optional<String> readGitId(ChangesetId changeset) {
    try {
      return Optional.of(repository.getGitIndex().readCommit(changeset).id().toString());
    } catch (PitonException _) {
      degradedEnd = Deadline.after(DEGRADED_PERIOD);
      return Optional.empty();
    }
  }
}
