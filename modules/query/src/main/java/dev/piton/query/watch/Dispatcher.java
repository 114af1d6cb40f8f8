package dev.piton.query.watch;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.api.query.LogEntry;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.LogEntries;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.query.read.Proposers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Follows main on one thread while there are subscriptions. It reads each changeset once, and wakes
 * only the watchers of the paths that it touched. Thread-safe.
 */
final class Dispatcher {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int BATCH_COUNT = 256;

  /** Up to this gap, parents are followed: caches hold recent headers, but may lack the index. */
  private static final int MAX_PARENT_WALK_COUNT = 32;

  private final Repository repository;
  private final Proposers proposers;
  private final Duration stallTimeout;

  // Guarded by this.
  private final Map<RepositoryPath, Set<Subscription>> subscriptions = new HashMap<>();
  private boolean isRunning;

  /** The last changeset whose dispatch has begun; later subscriptions read it from the index. */
  private long claimedSequence;

  private volatile long dispatchedSequence;

  /** Until then, the last contact with main counts as recent. */
  private volatile Deadline contactExpiry = Deadline.after(Duration.ZERO);

  /** Subscriptions fail once main has neither advanced nor been read for {@code stallTimeout}. */
  Dispatcher(Repository repository, Proposers proposers, Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    this.repository = repository;
    this.proposers = proposers;
  }

  /** {@code knownSequence} is a recent sequence of main, where an idle dispatcher starts. */
  synchronized Subscription addSubscription(List<RepositoryPath> paths, long knownSequence) {
    if (!isRunning) {
      isRunning = true;
      claimedSequence = Math.max(claimedSequence, knownSequence);
      dispatchedSequence = claimedSequence;
      Thread.ofVirtual().name("watch-dispatcher").start(this::followMain);
    }
    Subscription subscription = new Subscription(paths, claimedSequence);
    paths.forEach(
        path -> subscriptions.computeIfAbsent(path, _ -> new HashSet<>()).add(subscription));
    return subscription;
  }

  synchronized void removeSubscription(Subscription subscription) {
    for (RepositoryPath path : subscription.getPaths()) {
      Set<Subscription> watchers = subscriptions.get(path);
      if (watchers != null && watchers.remove(subscription) && watchers.isEmpty()) {
        subscriptions.remove(path);
      }
    }
  }

  /** Returns the sequence through which every subscription has been offered its entries. */
  long getDispatchedSequence() {
    return dispatchedSequence;
  }

  /** Returns whether main has recently advanced or been read. */
  boolean isFollowingMain() {
    return !contactExpiry.isExpired();
  }

  private void followMain() {
    RecentEntries recentEntries = new RecentEntries();
    long lastSuccessNanos = System.nanoTime();
    while (!stopIfIdle()) {
      try {
        long previousSequence = dispatchedSequence;
        dispatchBatch(recentEntries);
        if (dispatchedSequence == previousSequence) {
          if (System.nanoTime() - lastSuccessNanos < stallTimeout.toNanos() / 3) {
            continue;
          }
          // Only a read of main distinguishes a partition from an idle main.
          var _ = repository.readMain();
        }
        lastSuccessNanos = System.nanoTime();
        contactExpiry = Deadline.after(stallTimeout.dividedBy(2));
      } catch (RuntimeException e) {
        boolean isTransient = e instanceof PitonException error && error.getCode().isTransient();
        if (isTransient && System.nanoTime() - lastSuccessNanos < stallTimeout.toNanos()) {
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
        } else {
          failSubscriptions(e);
        }
      }
    }
  }

  private synchronized boolean stopIfIdle() {
    isRunning = !subscriptions.isEmpty();
    return !isRunning;
  }

  private synchronized void failSubscriptions(RuntimeException cause) {
    contactExpiry = Deadline.after(Duration.ZERO);
    subscriptions
        .values()
        .forEach(watchers -> watchers.forEach(watcher -> watcher.failSubscription(cause)));
    subscriptions.clear();
  }

  private void dispatchBatch(RecentEntries recentEntries) {
    List<Header> headers =
        readHeaders(dispatchedSequence, repository.awaitTip(dispatchedSequence, POLL_TIMEOUT));
    List<LogEntry> entries = LogEntries.readEntries(repository, headers, proposers::readProposers);
    for (int index = 0; index < entries.size(); index++) {
      Changeset changeset = headers.get(index).changeset();
      Set<Subscription> matches = findSubscriptions(changeset);
      if (!matches.isEmpty()) {
        RecentEntries.Reference entry = recentEntries.addEntry(entries.get(index));
        matches.forEach(subscription -> subscription.offerEntry(entry));
      }
      dispatchedSequence = changeset.getLandedSequence();
    }
  }

  private List<Header> readHeaders(long afterSequence, Tip tip) {
    if (tip.sequence() - afterSequence > MAX_PARENT_WALK_COUNT) {
      return LogEntries.readHeaders(
          repository,
          repository.readHistory(
              new HistoryQuery(
                  List.of(RepositoryPath.ROOT),
                  afterSequence,
                  tip.sequence(),
                  false,
                  BATCH_COUNT)));
    }
    List<Header> headers = new ArrayList<>();
    ChangesetId id = tip.changeset();
    for (long sequence = tip.sequence(); sequence > afterSequence; sequence--) {
      headers.addFirst(new Header(id, repository.readChangeset(id)));
      id = requireNonNull(headers.getFirst().changeset().parent());
    }
    return headers;
  }

  private Set<Subscription> findSubscriptions(Changeset changeset) {
    Set<Subscription> matches = new HashSet<>();
    synchronized (this) {
      claimedSequence = changeset.getLandedSequence();
      matches.addAll(subscriptions.getOrDefault(RepositoryPath.ROOT, Set.of()));
    }
    RepositoryPath previous = RepositoryPath.ROOT;
    for (Iterator<FileChange> files = changeset.files().iterateFiles(repository::readObject);
        files.hasNext(); ) {
      RepositoryPath file = files.next().path();
      synchronized (this) {
        // The files are sorted, so the previous file's ancestors are already matched.
        for (RepositoryPath path = file; !previous.isWithin(path); path = path.getParent()) {
          matches.addAll(subscriptions.getOrDefault(path, Set.of()));
        }
      }
      previous = file;
    }
    return matches;
  }
}
