package dev.piton.query;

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

/** Adds a Git id to a result that the caches must also serve without the stores. */
final class GitIds {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private GitIds() {}

  /** Returns null for genesis, and if no store provides the id well before the deadline. */
  static @Nullable String findGitId(Repository repository, ChangesetId changeset) {
    if (changeset.equals(Changeset.GENESIS_ID)) {
      return null;
    }
    RequestContext context = RequestContext.getCurrent();
    long timeoutNanos = Math.min(TIMEOUT.toNanos(), context.getDeadline().getRemainingNanos() / 2);
    CompletableFuture<Optional<String>> lookup =
        CompletableFuture.supplyAsync(
                () -> readGitId(repository, changeset), Thread::startVirtualThread)
            .completeOnTimeout(Optional.empty(), timeoutNanos, TimeUnit.NANOSECONDS);
    return context.awaitWhileIdle(lookup, "a Git id").orElse(null);
  }

  private static Optional<String> readGitId(Repository repository, ChangesetId changeset) {
    try {
      return Optional.of(repository.getGitIndex().readCommit(changeset).id().toString());
    } catch (PitonException _) {
      return Optional.empty();
    }
  }
}
