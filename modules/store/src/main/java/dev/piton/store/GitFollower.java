package dev.piton.store;

import static java.util.Objects.requireNonNull;

import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.git.CommitDerivation;
import dev.piton.api.git.GitRecords;
import dev.piton.api.git.GitTreeEditor;
import dev.piton.api.git.MainDerivation;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.PitonException;
import dev.piton.store.replication.AppliedTips;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.GitTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the Git ids of every applied changeset and draft, each kind in order. No write waits for
 * it. It skips nothing, since each id depends on its parent's. Thread-safe.
 */
final class GitFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GitFollower.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** No draft wakes a thread. A request for a draft derives that itself. */
  private static final Duration DRAFT_POLL_INTERVAL = Duration.ofMillis(100);

  /** How long a backlog of main runs before its trees get their turn. */
  private static final Duration MAIN_TURN = Duration.ofMillis(500);

  /** The same for the trees that a backlog of main has left unrecorded. */
  private static final Duration SHORT_TURN = Duration.ofMillis(5);

  /** How long those trees yield to lands after such a backlog, unless a request needs them. */
  private static final Duration TREE_PAUSE = Duration.ofSeconds(1);

  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(5);

  private static final int BATCH_DRAFT_COUNT = 256;

  private final GitTable table;
  private final AppliedTips tips;
  private final LogClient logClient;
  private final Repository repository;
  private final Thread thread = BackgroundThreads.createLoop("piton-git", this::runLoop);
  private final Thread draftThread =
      BackgroundThreads.createLoop("piton-git-drafts", this::runDraftLoop);
  private final ExecutorService hashThreads =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8),
          Thread.ofPlatform().name("piton-git-hash-", 0).daemon().factory());

  private final AtomicReference<CompletableFuture<Void>> nextProgress =
      new AtomicReference<>(new CompletableFuture<>());
  private volatile long derivedSequence;
  private volatile boolean isInconsistent;
  private final AtomicInteger treeWaiterCount = new AtomicInteger();
  private final GitTreeEditor editor = new GitTreeEditor(Runtime.getRuntime().maxMemory() / 32);
  private Deadline treeResumeTime = Deadline.after(Duration.ZERO);

  GitFollower(GitTable table, AppliedTips tips, LogClient logClient, Repository repository) {
    this.table = table;
    this.tips = tips;
    this.logClient = logClient;
    this.repository = repository;
    thread.start();
    draftThread.start();
  }

  /** Returns the watermark of main as the thread last saw it. It never blocks. */
  long getDerivedSequence() {
    return derivedSequence;
  }

  /** Returns whether {@code isDerived} became true in time. */
  boolean awaitProgress(BooleanSupplier isDerived, Deadline deadline) {
    while (true) {
      CompletableFuture<Void> progress = requireNonNull(nextProgress.get());
      if (isDerived.getAsBoolean()) {
        return true;
      }
      if (!deadline.awaitCompletion(progress)) {
        return false;
      }
    }
  }

  /** Returns whether the drafts were derived through the log entry {@code index} in time. */
  boolean awaitDrafts(long index, Deadline deadline) {
    return awaitProgress(
        () -> {
          LockSupport.unpark(draftThread);
          return table.listDraftsAfter(table.openRecords().readDraftWatermark(), 1).stream()
              .allMatch(next -> next.index() > index);
        },
        deadline);
  }

  /** Returns whether the trees of main were recorded through {@code sequence} in time. */
  boolean awaitTrees(long sequence, Deadline deadline) {
    treeWaiterCount.incrementAndGet();
    try {
      return awaitProgress(() -> table.openRecords().readTreeWatermark() >= sequence, deadline);
    } finally {
      treeWaiterCount.decrementAndGet();
    }
  }

  /** Returns whether the two derivations of a root have given different ids. */
  boolean isInconsistent() {
    return isInconsistent;
  }

  private void runLoop() {
    while (!thread.isInterrupted()) {
      try {
        if (logClient.getClusterVersion() < ClusterVersion.V7) {
          LockSupport.parkNanos(DRAFT_POLL_INTERVAL.toNanos());
          continue;
        }
        deriveMain();
        if (!indexTrees()) {
          tips.awaitTip(derivedSequence, Deadline.after(DRAFT_POLL_INTERVAL));
        }
      } catch (RuntimeException e) {
        logFailure("main after sequence=" + derivedSequence, e);
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** A snapshot or an anchor changes the watermark, so each turn reads it again. */
  private void deriveMain() {
    GitRecords records = table.openRecords();
    MainDerivation derivation = new MainDerivation(repository, records, editor, hashThreads);
    if (tips.getTip().sequence() - records.readMainWatermark() > MainDerivation.MAX_SHORT_BACKLOG) {
      treeResumeTime = Deadline.after(TREE_PAUSE);
    }
    Deadline turnEnd = Deadline.after(MAIN_TURN);
    Deadline flushTime = Deadline.after(FLUSH_INTERVAL);
    while (records.readMainWatermark() < tips.getTip().sequence() && !turnEnd.isExpired()) {
      derivation.deriveNextCommits(tips.getTip().sequence());
      if (flushTime.isExpired()) {
        publishProgress(records);
        flushTime = Deadline.after(FLUSH_INTERVAL);
      }
    }
    publishProgress(records);
  }

  /** Returns whether it should be called again at once. */
  private boolean indexTrees() {
    if (!treeResumeTime.isExpired() && treeWaiterCount.get() == 0) {
      return false;
    }
    GitRecords records = table.openRecords();
    MainDerivation derivation = new MainDerivation(repository, records, editor, hashThreads);
    long lastSequence = records.readMainWatermark();
    Deadline turnEnd = Deadline.after(SHORT_TURN);
    boolean isConsistent = true;
    while (isConsistent && records.readTreeWatermark() < lastSequence) {
      isConsistent = derivation.indexNextTrees();
      if (turnEnd.isExpired()) {
        break;
      }
    }
    if (!isConsistent && !isInconsistent) {
      LOGGER.error(
          "two derivations of the Git tree of sequence={} differ", records.readTreeWatermark() + 1);
    }
    isInconsistent = !isConsistent;
    publishProgress(records);
    return isConsistent && records.readTreeWatermark() < lastSequence;
  }

  private void runDraftLoop() {
    while (!draftThread.isInterrupted()) {
      try {
        if (logClient.getClusterVersion() < ClusterVersion.V7 || !deriveDrafts()) {
          LockSupport.parkNanos(DRAFT_POLL_INTERVAL.toNanos());
        }
      } catch (RuntimeException e) {
        logFailure("the drafts", e);
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Returns whether it has derived any. */
  private boolean deriveDrafts() {
    GitRecords records = table.openRecords();
    List<GitTable.StoredDraft> drafts =
        table.listDraftsAfter(records.readDraftWatermark(), BATCH_DRAFT_COUNT);
    int derivedCount =
        new CommitDerivation(repository, records)
            .deriveDrafts(drafts.stream().map(GitTable.StoredDraft::id).toList(), hashThreads);
    if (derivedCount > 0) {
      records.setDraftWatermark(drafts.get(derivedCount - 1).index());
      records.flush();
      wakeWaiters();
    }
    return derivedCount > 0;
  }

  private void publishProgress(GitRecords records) {
    records.flush();
    derivedSequence = records.readMainWatermark();
    wakeWaiters();
  }

  private void wakeWaiters() {
    requireNonNull(nextProgress.getAndSet(new CompletableFuture<>())).complete(null);
  }

  private void logFailure(String subject, RuntimeException failure) {
    if (Thread.currentThread().isInterrupted()
        || (failure instanceof PitonException error && error.getCode().isTransient())) {
      LOGGER.debug("the Git ids of {} are postponed", subject, failure);
    } else {
      LOGGER.error("cannot derive the Git ids of {}", subject, failure);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    draftThread.interrupt();
    hashThreads.shutdown();
    try {
      thread.join(RETRY_INTERVAL);
      draftThread.join(RETRY_INTERVAL);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
