package dev.piton.history.watch;

import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.Queries;
import dev.piton.api.query.WatchListener;
import dev.piton.history.read.Interruptions;
import dev.piton.history.read.LogEntries;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.List;

/**
 * Serves watches. A watcher reads the path history index until it has caught up, and from then on
 * shares one reader of main with all others. Thread-safe.
 */
public final class WatchService {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);
  private static final int CATCH_UP_BATCH_COUNT = 256;

  private final Repository repository;
  private final Dispatcher dispatcher;

  public WatchService(Repository repository) {
    this.repository = repository;
    dispatcher = new Dispatcher(repository);
  }

  /** Implements {@link Queries#watchChangesets}. NOT_FOUND if main is before the sequence. */
  public void watchChangesets(
      long afterSequence, List<RepositoryPath> paths, WatchListener listener) {
    if (afterSequence < 0) {
      throw PitonException.invalidRequest("after=" + afterSequence + " is negative");
    }
    long knownSequence = repository.readRecentTip().sequence();
    if (knownSequence < afterSequence) {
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
      List<HistoryEntry> history =
          repository.readHistory(
              new HistoryQuery(
                  subscription.getPaths(),
                  sequence,
                  subscription.getStartSequence(),
                  false,
                  CATCH_UP_BATCH_COUNT));
      List<LogEntry> entries =
          LogEntries.readEntries(repository, LogEntries.readHeaders(repository, history));
      entries.forEach(listener::acceptChangeset);
      boolean isComplete =
          entries.size() == history.size() && history.size() < CATCH_UP_BATCH_COUNT;
      sequence =
          isComplete ? subscription.getStartSequence() : history.get(entries.size() - 1).sequence();
    }
    return sequence;
  }

  /**
   * Delivers events until the subscription overflows, and returns the sequence that was reached.
   */
  private long followSubscription(
      Subscription subscription, long afterSequence, WatchListener listener) {
    long sequence = afterSequence;
    Duration timeout = HEARTBEAT_INTERVAL;
    while (true) {
      // Read before the queue, so that an empty queue proves that nothing up to here is pending.
      long dispatchedSequence = dispatcher.getDispatchedSequence();
      List<LogEntry> entries = subscription.takeEntries(timeout);
      if (entries == null) {
        return sequence;
      }
      for (LogEntry entry : entries) {
        if (requireNonNull(entry.sequence()) > sequence) {
          listener.acceptChangeset(entry);
          sequence = entry.sequence();
        }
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
