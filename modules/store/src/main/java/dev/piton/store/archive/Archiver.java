package dev.piton.store.archive;

import dev.piton.api.Deadline;
import dev.piton.api.HistoryId;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.io.BackgroundThreads;
import dev.piton.io.FileOperations;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the bucket current while this store leads: one thread uploads the log, and another
 * maintains the checkpoints. No write waits for either. Every store also checks its access to the
 * bucket. Thread-safe.
 */
public final class Archiver implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);

  /** With the time of two requests, it bounds what a disaster loses. */
  private static final Duration UPLOAD_INTERVAL = Duration.ofMillis(400);

  /** Bounds the time for which an emptied bucket counts as a current backup. */
  private static final Duration NAME_CHECK_INTERVAL = Duration.ofSeconds(5);

  private static final Duration HEAD_READ_INTERVAL = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofMinutes(5);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

  private record CatchUp(OptionalLong term, long nanos) {}

  private final BucketOptions options;
  private final String nodeId;
  private final Storage storage;
  private final StoreStateMachine machine;
  private final ReplicatedLog log;
  private final LogClient logClient;
  private final Path workDirectory;
  private final List<Thread> threads;
  private final AtomicBoolean isScrubRequested = new AtomicBoolean();

  /** Present while this store leads. */
  private volatile @Nullable LogUploader uploader;

  /** When a restore last reached all that was applied; null if unknown in this leadership. */
  private volatile @Nullable CatchUp catchUp;

  private volatile long progressNanos = System.nanoTime();
  private volatile long archivedIndex;
  private volatile long restorableIndex;
  private volatile boolean isReachable = true;
  private volatile boolean isClosed;
  private Deadline nextProbe = Deadline.after(Duration.ZERO);
  private Deadline nextHeadRead = Deadline.after(Duration.ZERO);
  private Deadline nextNameCheck = Deadline.after(Duration.ZERO);
  private volatile @Nullable ArchiveMaintenance maintenance;
  private OptionalLong term = OptionalLong.empty();

  /** {@code workDirectory} is on the database's file system. */
  public Archiver(
      BucketOptions options,
      String nodeId,
      Storage storage,
      StoreStateMachine machine,
      ReplicatedLog log,
      LogClient logClient,
      Path workDirectory) {
    this.options = options;
    this.nodeId = nodeId;
    this.storage = storage;
    this.machine = machine;
    this.log = log;
    this.logClient = logClient;
    this.workDirectory = workDirectory;
    threads =
        List.of(
            createLoop("piton-archiver", UPLOAD_INTERVAL, this::uploadEntries),
            createLoop("piton-checkpointer", RETRY_INTERVAL, this::maintainBucket));
    threads.forEach(Thread::start);
  }

  /**
   * Returns an upper bound of the time whose writes a restore would lack. It is zero on a follower,
   * and infinite until a leader has caught up, since its predecessor may have been behind.
   */
  public double getLagSeconds() {
    if (!logClient.isLeader() || machine.getHistoryId().isNone()) {
      return 0;
    }
    CatchUp last = catchUp;
    LogUploader current = uploader;
    return last == null
            || !last.term().equals(logClient.getLeaderTerm())
            || current == null
            || current.isDamaged()
        ? Double.POSITIVE_INFINITY
        : (System.nanoTime() - last.nanos()) / 1e9;
  }

  /** Returns the time since this leader last caught up, or else since its leadership began. */
  public double getStalledSeconds() {
    return getLagSeconds() == 0 ? 0 : (System.nanoTime() - progressNanos) / 1e9;
  }

  /** Returns an index through which the bucket has the log, or 0. It may be seconds behind. */
  public long getArchivedIndex() {
    return archivedIndex;
  }

  /** Returns the damaged and missing parts of the older log that this leader's scrub has found. */
  public int getDamagedSegmentCount() {
    ArchiveMaintenance current = maintenance;
    return current == null ? 0 : current.getDamagedSegmentCount();
  }

  /** Returns the last log index that this store, as a leader, knew a restore to reach. */
  public long getRestorableIndex() {
    return restorableIndex;
  }

  /** Returns false if the last check of the access failed. */
  public boolean isReachable() {
    return isReachable;
  }

  @FunctionalInterface
  private interface Step {
    void runStep() throws IOException;
  }

  private Thread createLoop(String name, Duration retryInterval, Step step) {
    return BackgroundThreads.createLoop(name, () -> runLoop(retryInterval, step));
  }

  private void runLoop(Duration retryInterval, Step step) {
    Deadline nextWarning = Deadline.after(Duration.ZERO);
    while (!isClosed) {
      Deadline next = Deadline.after(UPLOAD_INTERVAL);
      try {
        step.runStep();
      } catch (IOException | RuntimeException e) {
        next = Deadline.after(retryInterval);
        if (!isClosed && nextWarning.isExpired()) {
          LOGGER.error(
              "the backup to the bucket fails: {}",
              e instanceof IOException ? e.getMessage() : e.toString());
          nextWarning = Deadline.after(WARNING_INTERVAL);
        }
      }
      LockSupport.parkNanos(next.getRemainingNanos());
    }
  }

  private void uploadEntries() throws IOException {
    long startNanos = System.nanoTime();
    OptionalLong currentTerm = logClient.getLeaderTerm();
    if (!currentTerm.equals(term)) {
      uploader = null;
      term = currentTerm;
    }
    if (currentTerm.isEmpty() || machine.getHistoryId().isNone()) {
      progressNanos = startNanos;
      return;
    }
    LogUploader current = uploader;
    if (current != null && nextNameCheck.isExpired()) {
      if (!current.isCurrent()) {
        LOGGER.error("the bucket has lost objects, so the backup begins again");
        catchUp = null;
        uploader = null;
        current = null;
      }
      nextNameCheck = Deadline.after(NAME_CHECK_INTERVAL);
    }
    if (current == null) {
      current =
          new LogUploader(
              ArchivedHistory.of(
                  options.openForBackground(),
                  options.epoch(),
                  storage.getMain().readOriginalHistoryId()),
              log,
              storage,
              logClient::awaitReadIndex);
      uploader = current;
    }
    long appliedIndex = machine.getAppliedIndex();
    boolean isIdle = current.getLastIndex() == appliedIndex;
    if (current.uploadEntries(appliedIndex) && current.isRestorable()) {
      restorableIndex = appliedIndex;
      catchUp = new CatchUp(currentTerm, startNanos);
      progressNanos = startNanos;
    }
    archivedIndex = current.getLastIndex();
    current.updateHead(isIdle);
  }

  private void maintainBucket() throws IOException {
    try {
      if (nextProbe.isExpired()) {
        probeBucket();
      }
    } finally { // A full bucket fails the probe, and needs its pruning.
      runMaintenance();
    }
  }

  private void probeBucket() throws IOException {
    try {
      options.opener().openBucket().checkAccess(options.epoch() + "-" + nodeId);
    } catch (IOException e) {
      isReachable = false;
      throw e;
    }
    isReachable = true;
    nextProbe = Deadline.after(PROBE_INTERVAL);
    FileOperations.deleteRecursively(workDirectory); // Left by a crash.
  }

  @SuppressWarnings("ReferenceEquality")
  private void runMaintenance() throws IOException {
    LogUploader current = uploader;
    if (current == null) {
      maintenance = null;
      followArchivedIndex();
      return;
    }
    ArchiveMaintenance work = maintenance;
    if (work == null || work.getUploader() != current) {
      work =
          new ArchiveMaintenance(
              current, storage, machine, logClient, workDirectory, options.retention());
      maintenance = work;
    }
    work.runDueWork(isScrubRequested.getAndSet(false));
  }

  /** A follower keeps the entries that the bucket lacks too, since it may become the leader. */
  private void followArchivedIndex() throws IOException {
    if (isReachable
        && nextHeadRead.isExpired()
        && !machine.getHistoryId().isNone()
        && archivedIndex < machine.getAppliedIndex()) {
      nextHeadRead = Deadline.after(HEAD_READ_INTERVAL);
      HistoryId id = storage.getMain().readOriginalHistoryId();
      archivedIndex =
          ArchivedHistory.of(options.openForBackground(), options.epoch(), id)
              .findLastFork()
              .readHead()
              .lastIndex();
    }
  }

  private boolean hasCaughtUpSince(long nanos) {
    CatchUp last = catchUp;
    return last != null && last.nanos() - nanos >= 0;
  }

  /** Scrubs and prunes the bucket soon, if this store leads. */
  public void requestScrub() {
    isScrubRequested.set(true);
  }

  /**
   * Gives the log's last entries a moment to reach the bucket, and does not wait for a checkpoint.
   */
  @Override
  public void close() {
    long closeNanos = System.nanoTime();
    Deadline deadline = Deadline.after(UPLOAD_INTERVAL.multipliedBy(3));
    while (uploader != null && !hasCaughtUpSince(closeNanos) && !deadline.isExpired()) {
      LockSupport.unpark(threads.getFirst());
      LockSupport.parkNanos(LogClient.RETRY_INTERVAL.toNanos());
    }
    isClosed = true;
    threads.forEach(Thread::interrupt);
  }
}
