package dev.piton.store;

import dev.piton.api.Deadline;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.PitonException;
import dev.piton.query.blame.BlameService;
import dev.piton.store.replication.AppliedTips;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives blame for each landed changeset on one thread, so that it takes one core at most. A query
 * derives whatever is missing, so lag never changes a result. Past a bounded backlog it skips the
 * oldest changesets, whose files are then derived by their next change or their first query. A
 * second thread completes the derivations that outlast their query.
 */
final class BlameFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlameFollower.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Takes about two minutes to derive. */
  private static final long MAX_BACKLOG_CHANGESET_COUNT = 100_000;

  /** More than the thread can derive. At this rate it would only take a core from the lands. */
  private static final long PAUSE_LANDS_PER_SECOND = 4000;

  private final Storage storage;
  private final AppliedTips tips;
  private final BlameService service;
  private final long maxBacklogCount;
  private final Thread thread = BackgroundThreads.createLoop("piton-blame", this::runLoop);
  private final Thread resumeThread =
      BackgroundThreads.createLoop("piton-blame-resume", this::resumeDerivations);
  private volatile long derivedSequence;
  private Deadline nextRateCheck = Deadline.after(Duration.ofSeconds(1));
  private long rateCheckSequence;

  BlameFollower(Storage storage, AppliedTips tips, BlameService service) {
    this(storage, tips, service, MAX_BACKLOG_CHANGESET_COUNT);
  }

  BlameFollower(Storage storage, AppliedTips tips, BlameService service, long maxBacklogCount) {
    this.maxBacklogCount = maxBacklogCount;
    this.storage = storage;
    this.tips = tips;
    this.service = service;
    this.rateCheckSequence = tips.getTip().sequence();
    thread.start();
    resumeThread.start();
  }

  /** Returns 0 until the thread has read the cursor. It never blocks. */
  long getDerivedSequence() {
    return derivedSequence;
  }

  private void runLoop() {
    while (!thread.isInterrupted()) {
      try {
        if (isLandRateExcessive()) {
          nextRateCheck.sleepUntilExpired();
        } else {
          deriveNextChangeset();
        }
      } catch (PitonException e) {
        LOGGER.debug("blame paused after sequence={}", derivedSequence, e);
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Measures the rate once a second, and returns false in between. */
  private boolean isLandRateExcessive() {
    if (!nextRateCheck.isExpired()) {
      return false;
    }
    long sequence = tips.getTip().sequence();
    double seconds = 1 - nextRateCheck.getRemainingNanos() / 1e9;
    boolean isExcessive = sequence - rateCheckSequence > PAUSE_LANDS_PER_SECOND * seconds;
    rateCheckSequence = sequence;
    nextRateCheck = Deadline.after(Duration.ofSeconds(1));
    return isExcessive;
  }

  private void resumeDerivations() {
    while (!resumeThread.isInterrupted()) {
      boolean hasProgress = false;
      try {
        hasProgress = service.resumeDerivations();
      } catch (RuntimeException e) {
        // The next query for that file gets the same error.
        LOGGER.debug("a resumed blame derivation failed", e);
      }
      if (!hasProgress) {
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  private void deriveNextChangeset() {
    // A snapshot brings its own records and cursor, so the cursor is read each time.
    long cursor = storage.getBlames().readCursor();
    derivedSequence = cursor;
    long tipSequence = tips.awaitTip(cursor, Deadline.after(RETRY_INTERVAL)).sequence();
    if (tipSequence <= cursor) {
      return;
    }
    cursor = Math.max(cursor, tipSequence - maxBacklogCount);
    try {
      service.deriveChangeset(storage.getMain().readChangesetId(cursor + 1));
    } catch (RuntimeException e) {
      if (e instanceof PitonException failure && failure.getCode().isTransient()) {
        throw e;
      }
      LOGGER.warn("skipping blame of sequence={}", cursor + 1, e);
    }
    storage.getBlames().writeCursor(cursor + 1);
  }

  @Override
  public void close() {
    thread.interrupt();
    resumeThread.interrupt();
    try {
      thread.join(RETRY_INTERVAL);
      resumeThread.join(RETRY_INTERVAL);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
