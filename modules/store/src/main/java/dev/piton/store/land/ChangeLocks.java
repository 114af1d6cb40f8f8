package dev.piton.store.land;

import dev.piton.api.Deadline;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an update of a change out of the log between a request's check of it and that request's
 * entry. Thread-safe.
 */
public final class ChangeLocks {
  private record Lock(
      Set<ChangesetId> checked, Set<ChangesetId> updated, CompletableFuture<Boolean> release) {}

  private final List<Lock> locks = new ArrayList<>();

  /** Returns the action that releases the lock. Throws UNAVAILABLE at {@code deadline}. */
  Runnable acquireLock(Set<ChangesetId> checked, Set<ChangesetId> updated, Deadline deadline) {
    Lock lock = new Lock(checked, updated, new CompletableFuture<>());
    for (Lock other = addOrFindConflict(lock); other != null; other = addOrFindConflict(lock)) {
      if (!deadline.awaitCompletion(other.release())) {
        throw PitonException.unavailable("an earlier update of the change is not confirmed");
      }
    }
    return () -> lock.release().complete(true);
  }

  private synchronized @Nullable Lock addOrFindConflict(Lock lock) {
    locks.removeIf(other -> other.release().isDone());
    for (Lock other : locks) {
      if (!Collections.disjoint(other.updated(), lock.checked())
          || !Collections.disjoint(lock.updated(), other.checked())) {
        return other;
      }
    }
    locks.add(lock);
    return null;
  }
}
