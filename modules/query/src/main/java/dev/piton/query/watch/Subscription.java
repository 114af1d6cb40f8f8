package dev.piton.query.watch;

import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.Interruptions;
import dev.piton.query.watch.RecentEntries.Reference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The events that wait for one watcher. A watcher that falls behind is closed. Thread-safe. */
final class Subscription {
  private static final int MAX_QUEUED_COUNT = 1024;

  private final List<RepositoryPath> paths;
  private final long startSequence;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Deque<Reference> entries = new ArrayDeque<>();
  private boolean hasOverflowed;
  private @Nullable RuntimeException failure;

  Subscription(List<RepositoryPath> paths, long startSequence) {
    this.paths = paths;
    this.startSequence = startSequence;
  }

  List<RepositoryPath> getPaths() {
    return paths;
  }

  /** Returns the sequence after which every matching changeset is queued, until an overflow. */
  long getStartSequence() {
    return startSequence;
  }

  void offerEntry(Reference entry) {
    lock.lock();
    try {
      hasOverflowed |= entries.size() == MAX_QUEUED_COUNT;
      if (hasOverflowed) {
        entries.clear();
      } else {
        entries.add(entry);
      }
      changed.signal();
    } finally {
      lock.unlock();
    }
  }

  void failSubscription(RuntimeException cause) {
    lock.lock();
    try {
      failure = cause;
      changed.signal();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the queued entries, none after {@code timeout}, or null after an overflow. */
  @Nullable List<Reference> takeEntries(Duration timeout) {
    lock.lock();
    try {
      long remainingNanos = timeout.toNanos();
      while (entries.isEmpty() && !hasOverflowed && failure == null && remainingNanos > 0) {
        remainingNanos = changed.awaitNanos(remainingNanos);
      }
      if (failure != null) {
        throw PitonException.unavailable(
            "the watch cannot follow main: " + failure.getMessage(), failure);
      }
      List<Reference> taken = List.copyOf(entries);
      entries.clear();
      return hasOverflowed ? null : taken;
    } catch (InterruptedException e) {
      throw Interruptions.createError("the watch", e);
    } finally {
      lock.unlock();
    }
  }
}
