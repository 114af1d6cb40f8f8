package dev.piton.store.land;

import dev.piton.api.Deadline;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an update of a change out of the log between a request's check of it and that request's
 * entry. Thread-safe.
 */
public final class ChangeLocks {
  /**
   * @param landed for a land, what it lands of each change. Two lands of a change overlap only if
   *     these are equal
   */
  private record Lock(
      Set<ChangesetId> checked,
      Set<ChangesetId> updated,
      Map<ChangesetId, ?> landed,
      CompletableFuture<Boolean> release) {
    boolean excludes(Lock other) {
      return !Collections.disjoint(other.updated, checked)
          || !Collections.disjoint(updated, other.checked)
          || landed.entrySet().stream()
              .anyMatch(each ->
                  other.landed.containsKey(each.getKey())
                      && !each.getValue().equals(other.landed.get(each.getKey())));
    }
  }

  private final List<Lock> locks = new ArrayList<>();

  /** Returns the action that releases the lock. Throws UNAVAILABLE at {@code deadline}. */
  Runnable acquireLock(Set<ChangesetId> checked, Set<ChangesetId> updated, Deadline deadline) {
    return acquireLock(new Lock(checked, updated, Map.of(), new CompletableFuture<>()), deadline);
  }

  /**
   * As {@link #acquireLock}, for a land of {@code drafts}, which are by change. The conflict rule
   * orders two lands of one draft. It misses other drafts of the change, and what a squash omits.
   */
  Runnable acquireLandLock(
      Set<ChangesetId> checked,
      Map<ChangesetId, ChangesetId> drafts,
      boolean isSquash,
      Deadline deadline) {
    Map<ChangesetId, Object> landed = new HashMap<>(drafts);
    if (isSquash) {
      landed.replaceAll((_, _) -> new Object());
    }
    return acquireLock(
        new Lock(checked, drafts.keySet(), landed, new CompletableFuture<>()), deadline);
  }

  private Runnable acquireLock(Lock lock, Deadline deadline) {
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
      if (lock.excludes(other)) {
        return other;
      }
    }
    locks.add(lock);
    return null;
  }
}
