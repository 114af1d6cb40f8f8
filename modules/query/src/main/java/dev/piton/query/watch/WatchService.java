package dev.piton.query.watch;

import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.Queries;
import dev.piton.api.query.WatchListener;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.Interruptions;
import dev.piton.query.read.LogEntries;
import dev.piton.query.read.Proposers;
import dev.piton.query.watch.RecentEntries.Reference;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Serves watches. A watcher reads the path history index until it has caught up, and from then on
 * shares one reader of main with all others. Thread-safe.
 */
public final class WatchService {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);
  private static final int CATCH_UP_BATCH_COUNT = 256;

  private record Batch(List<LogEntry> entries, long throughSequence) {}

  private final Repository repository;

  /** An event is delivered once, so it waits for its proposer. */
  private final Proposers proposers;

  private final Dispatcher dispatcher;

  public WatchService(Repository repository) {
    this(repository, STALL_TIMEOUT);
  }

  WatchService(Repository repository, Duration stallTimeout) {
    this.repository = repository;
    proposers = new Proposers(repository);
    dispatcher = new Dispatcher(repository, proposers, stallTimeout);
  }

  /** Throws NOT_FOUND for a changeset that is not on main. */
  public long resolveSequence(Revision after) {
    return switch (after) {
      case Revision.Main _ -> repository.readMain().sequence();
      case Revision.Sequence(long sequence) -> sequence;
      default -> {
        ChangesetId id = after.resolveId(repository);
        Long sequence = repository.readChangeset(id).sequence();
        if (sequence == null || !repository.resolveSequence(sequence).equals(id)) {
          throw PitonException.notFound("after=" + id + " is not on main");
        }
        yield sequence;
      }
    };
  }

  /** Implements {@link Queries#watchChangesets}. NOT_FOUND if main is before the sequence. */
  public void watchChangesets(
      long afterSequence, List<RepositoryPath> paths, WatchListener listener) {
    if (afterSequence < 0) {
      throw PitonException.invalidRequest("after=" + afterSequence + " is negative");
    }
    long knownSequence = repository.readRecentTip().sequence();
    // An aborted watch cannot carry an error, so its client gets one when it resumes.
    if (knownSequence < afterSequence || !dispatcher.isFollowingMain()) {
      knownSequence = repository.readMain().sequence();
    }
    if (knownSequence < afterSequence) {
      throw PitonException.notFound(
          "after=" + afterSequence + " is past main's sequence " + knownSequence);
    }
    listener.acceptHeartbeat(afterSequence);
    long sequence = afterSequence;
    while (true) {
      Subscription subscription = dispatcher.addSubscription(paths, knownSequence);
      try {
        sequence =
            followSubscription(subscription, catchUp(subscription, sequence, listener), listener);
      } finally {
        dispatcher.removeSubscription(subscription);
      }
    }
  }

  /** Delivers what precedes the subscription, and returns the sequence that was reached. */
  private long catchUp(Subscription subscription, long afterSequence, WatchListener listener) {
    long sequence = afterSequence;
    while (sequence < subscription.getStartSequence()) {
      Interruptions.yieldOrCancel("the watch");
      sequence = deliverBatch(subscription, sequence, listener);
      RequestContext.getCurrent().releaseMemory();
    }
    return sequence;
  }

  /** Returns the sequence that was reached. */
  private long deliverBatch(Subscription subscription, long afterSequence, WatchListener listener) {
    Batch batch =
        RequestContext.getCurrent().computeWithMemory(() -> readBatch(subscription, afterSequence));
    batch.entries().forEach(listener::acceptChangeset);
    return batch.throughSequence();
  }

  private Batch readBatch(Subscription subscription, long afterSequence) {
    long endSequence = subscription.getStartSequence();
    List<HistoryEntry> history =
        repository.readHistory(
            new HistoryQuery(
                subscription.getPaths(), afterSequence, endSequence, false, CATCH_UP_BATCH_COUNT));
    List<LogEntry> entries =
        LogEntries.readEntries(
            repository, LogEntries.readHeaders(repository, history), proposers::readProposers);
    boolean isComplete = entries.size() == history.size() && history.size() < CATCH_UP_BATCH_COUNT;
    return new Batch(
        entries, isComplete ? endSequence : history.get(entries.size() - 1).sequence());
  }

  /**
   * Delivers the entry if it follows {@code afterSequence}. Returns the sequence that was reached,
   * or nothing if the entry has been evicted.
   */
  private static OptionalLong deliverEntry(
      Reference reference, long afterSequence, WatchListener listener) {
    RequestContext context = RequestContext.getCurrent();
    try {
      Optional<LogEntry> entry =
          context.computeWithMemory(() -> {
            context.holdMemory(reference.getSizeBytes());
            return Optional.ofNullable(reference.findEntry());
          });
      if (entry.isEmpty()) {
        return OptionalLong.empty();
      }
      long sequence = requireNonNull(entry.get().sequence());
      if (sequence > afterSequence) {
        listener.acceptChangeset(entry.get());
      }
      return OptionalLong.of(Math.max(sequence, afterSequence));
    } finally {
      context.releaseMemory();
    }
  }

  /** Delivers events until the watcher falls behind, and returns the sequence that was reached. */
  private long followSubscription(
      Subscription subscription, long afterSequence, WatchListener listener) {
    long sequence = afterSequence;
    Duration timeout = HEARTBEAT_INTERVAL;
    while (true) {
      // Read before the queue, so that an empty queue proves that nothing up to here is pending.
      long dispatchedSequence = dispatcher.getDispatchedSequence();
      List<Reference> entries = subscription.takeEntries(timeout);
      if (entries == null) {
        return sequence;
      }
      for (Reference entry : entries) {
        OptionalLong reached = deliverEntry(entry, sequence, listener);
        if (reached.isEmpty()) {
          return sequence;
        }
        sequence = reached.getAsLong();
      }
      sequence = Math.max(sequence, dispatchedSequence);
      if (entries.isEmpty() && timeout.isZero()) {
        listener.acceptHeartbeat(sequence);
      }
      // After a timeout, one more pass without waiting gives the heartbeat a current sequence.
      timeout = entries.isEmpty() && !timeout.isZero() ? Duration.ZERO : HEARTBEAT_INTERVAL;
    }
  }
}
