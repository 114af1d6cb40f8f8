package dev.piton.store;

import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.PitonException;
import dev.piton.store.archive.FileConfirmation;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.RangePlanner;
import dev.piton.store.storage.RangeSealer;
import dev.piton.store.storage.SealedRange;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals old history into packs, evicts it if the store may, and returns its space, on one thread:
 * routinely, and for each request to compact. No write and no read waits for it. Thread-safe.
 */
final class Sealer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sealer.class);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);
  private static final Duration LOW_SPACE_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(5);

  /** Jobs and drafts still read the roots of the last hour. */
  private static final Duration MIN_AGE = Duration.ofHours(1);

  /** An imported changeset can have any time. */
  private static final long MAX_RECENT_CHANGESET_COUNT = 100_000;

  /** Above the recent changesets and the longest range, which are unsealed without a backlog. */
  private static final long MAX_PACED_BACKLOG_COUNT = 300_000;

  /** Sealing is paced for this long after it has seen a land. */
  private static final Duration LAND_YIELD_DURATION = Duration.ofSeconds(10);

  private static final double ROUTINE_GARBAGE_RATIO = 0.25;
  private static final double COMPACTION_GARBAGE_RATIO = 0.02;

  /** A compaction stops waiting for a derivation or a snapshot that makes no progress. */
  private static final Duration DERIVATION_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(10);

  /** A snapshot drops the log before the previous one, which followers and the bucket may lack. */
  private static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(3);

  /** On a low disk, sealing stops waiting for a derivation that has not advanced in this time. */
  private static final Duration LOW_SPACE_DERIVATION_TIMEOUT = Duration.ofSeconds(5);

  private static final int STEPS_PER_SPACE_CHECK = 16;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private record Request(long sequence, Runnable commitEntry, CompletableFuture<Void> result) {}

  private final Storage storage;
  private final StoreOptions options;
  private final ReplicatedLog log;
  private final LogClient logClient;
  private final LongSupplier derivedSequence;
  private final LongSupplier archivedIndex;
  private final Runnable commitEntry;
  private final SealingSpace space;
  private final RangePlanner planner;
  private final Eviction eviction;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final Thread thread = BackgroundThreads.createLoop("piton-sealer", this::runLoop);
  private volatile boolean isClosed;

  /** The last routine pass has done all that was due through this sequence. */
  private volatile long settledSequence;

  /** Whether it has work that will free space. */
  private volatile boolean isFreeingSpace;

  private final SealingStep sealingStep =
      new SealingStep("sealing", RETRY_INTERVAL, this::checkNotClosed);
  private final SealingStep evictionStep =
      new SealingStep("eviction", RETRY_INTERVAL, this::checkNotClosed);
  private final SealingStep reclamationStep =
      new SealingStep("the return of space", RETRY_INTERVAL, this::checkNotClosed);
  private final SealingStep copyStep =
      new SealingStep("the copy of evicted content", POLL_INTERVAL, this::checkNotClosed);
  private final SealingStep entryStep =
      new SealingStep("a snapshot", POLL_INTERVAL, this::checkNotClosed);
  private long lastDerivedSequence = -1;
  private Deadline derivationDeadline = Deadline.after(Duration.ZERO);

  private final SealingPacer pacer = new SealingPacer(this::shouldPace);
  private long stepCount;
  private long observedSequence;
  private Deadline landYieldEnd = Deadline.after(Duration.ZERO);

  /** Whether loose copies may have been deleted since the last compaction of their keys. */
  private boolean hasGarbage = true;

  /** A snapshot through this log index links files that the database has dropped; or -1. */
  private long staleSnapshotIndex = -1;

  /** A rewrite that lacked space may succeed later. */
  private Deadline nextGarbageCheck = Deadline.after(Duration.ZERO);

  private Deadline nextSnapshotRequest = Deadline.after(Duration.ZERO);

  /**
   * @param confirmation null unless the store may evict
   * @param commitEntry commits an empty entry, on the leader
   * @param derivedSequence the sequence through which every derivation has read the objects
   * @param archivedIndex the last log entry that the bucket does not need
   */
  Sealer(
      Storage storage,
      StoreOptions options,
      SealingSpace space,
      ReplicatedLog log,
      LogClient logClient,
      @Nullable FileConfirmation confirmation,
      LongSupplier derivedSequence,
      LongSupplier archivedIndex,
      Runnable commitEntry) {
    this.commitEntry = commitEntry;
    this.storage = storage;
    this.options = options;
    this.log = log;
    this.logClient = logClient;
    this.derivedSequence = derivedSequence;
    this.archivedIndex = archivedIndex;
    this.space = space;
    this.planner =
        new RangePlanner(storage, RangePlanner.DEFAULT_MAX_WEIGHT, space.getMaxRangeBytes());
    this.eviction = new Eviction(storage, space, confirmation, this::checkNotClosed);
    thread.start();
  }

  /**
   * Seals everything through {@code sequence}, which is applied, and frees the space.
   *
   * @param commitEntry commits any log entry, since a snapshot needs a new index
   */
  CompletableFuture<Void> requestCompaction(long sequence, Runnable commitEntry) {
    Request request = new Request(sequence, commitEntry, new CompletableFuture<>());
    requests.add(request);
    if (isClosed) {
      request.result().completeExceptionally(createStopError());
    }
    return request.result();
  }

  private void runLoop() {
    Deadline nextPass = Deadline.after(POLL_INTERVAL);
    Deadline nextLowSpacePass = Deadline.after(Duration.ZERO);
    while (!isClosed) {
      Request request = null;
      try {
        request = requests.poll(LOW_SPACE_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        if (request != null) {
          compactHistory(request);
          request.result().complete(null);
        } else if (logClient.getClusterVersion() >= ClusterVersion.V7
            && (nextPass.isExpired() || (nextLowSpacePass.isExpired() && space.isLow()))) {
          sealDueRanges(); // A store of 0.6.0 could not load a snapshot with packs.
          nextPass = Deadline.after(POLL_INTERVAL);
        }
      } catch (InterruptedException | IOException | RuntimeException e) {
        if (request != null) {
          request.result().completeExceptionally(isClosed ? createStopError() : e);
        } else if (!isClosed) {
          LOGGER.warn("sealing is postponed: {}", e.toString());
          nextPass = Deadline.after(RETRY_INTERVAL);
          nextLowSpacePass = Deadline.after(POLL_INTERVAL);
        }
      }
    }
    requests.forEach(request -> request.result().completeExceptionally(createStopError()));
  }

  /** Returns the last sequence after which this store has space for an import's next batch. */
  long readImportLimit() {
    return logClient.getClusterVersion() >= ClusterVersion.V7 && space.isLow()
        ? settledSequence
        : Long.MAX_VALUE;
  }

  /**
   * Returns the bytes per second that writes may add to this store. One that is full, or cannot
   * free anything, sets no limit: a follower must not slow main for as long as that lasts.
   */
  long readMaxWriteRate() {
    return isFreeingSpace && !space.isBelowReserve() ? space.computeMaxWriteRate() : Long.MAX_VALUE;
  }

  private void sealDueRanges() {
    boolean isSpaceLow = space.isLow();
    copyStep.tryAction(isSpaceLow, eviction::keepTipsLocal);
    if (logClient.isLeader()
        && !isSnapshotFresh()
        && log.getStatus().appliedIndex() <= staleSnapshotIndex) {
      // A snapshot needs a new index, also on an idle cluster or a full disk.
      entryStep.tryAction(isSpaceLow, commitEntry::run);
    }
    if (isSpaceLow) { // Sealing needs space.
      if (space.isCritical()) {
        hasGarbage |= nextGarbageCheck.isExpired();
        copyStep.tryAction(true, () -> hasGarbage |= eviction.deleteOptionalCopies());
      }
      freeSpace();
    }
    long recentSequence = logClient.getTip().sequence() - MAX_RECENT_CHANGESET_COUNT;
    OffsetDateTime recentTime = logClient.readTime().minus(MIN_AGE);
    long maxSequence = chooseMaxSequence(isSpaceLow);
    Supplier<Optional<SealedRange.Bounds>> plan =
        () ->
            requests.isEmpty()
                ? isSpaceLow
                    ? planner.findFullRange(maxSequence)
                    : planner.findDueRange(
                        maxSequence,
                        changeset ->
                            changeset.getLandedSequence() <= recentSequence
                                || changeset.description().time().isBefore(recentTime))
                : Optional.empty();
    boolean isSealed =
        sealingStep.tryAction(
            isSpaceLow, () -> sealRanges(Math.clamp(CORE_COUNT / 8, 1, 4), -1, plan));
    freeSpace();
    boolean isSettled = isSealed && !hasGarbage && isSnapshotFresh() && !eviction.isUploading();
    isFreeingSpace =
        eviction.isUploading()
            || (log.getStatus().snapshotError() == null
                && (!isSnapshotFresh() || (hasGarbage && !reclamationStep.hasFailed())));
    if (isSettled || (isSealed && !isSpaceLow)) {
      settledSequence = maxSequence;
    }
  }

  /** A derivation is slow in packs, so sealing waits for it unless the disk would fill. */
  private long chooseMaxSequence(boolean isSpaceLow) {
    long tipSequence = logClient.getTip().sequence();
    long sequence = Math.min(derivedSequence.getAsLong(), tipSequence);
    if (sequence != lastDerivedSequence || sequence == tipSequence) {
      lastDerivedSequence = sequence;
      derivationDeadline = Deadline.after(LOW_SPACE_DERIVATION_TIMEOUT);
    }
    return isSpaceLow && (derivationDeadline.isExpired() || space.isCritical())
        ? tipSequence
        : sequence;
  }

  /** Eviction comes first, since a rewrite of RocksDB's files needs space. */
  private void freeSpace() {
    boolean isSpaceLow = space.isLow();
    evictionStep.tryAction(isSpaceLow, this::evictDueRanges);
    // On a low disk, the files that the last rewrite replaced must be gone first.
    if (hasGarbage && (isSnapshotFresh() || !isSpaceLow)) {
      reclamationStep.tryAction(
          isSpaceLow,
          () -> {
            if (storage.getSealed().getCatalog().getSealedSequence() == 0) {
              hasGarbage = false;
            } else {
              reclaimSpace(space.isCritical() ? COMPACTION_GARBAGE_RATIO : ROUTINE_GARBAGE_RATIO);
            }
          });
    }
    requestFreshSnapshot();
  }

  private void evictDueRanges() throws IOException {
    Eviction.Result result =
        eviction.evictDueRanges(
            logClient.readTime(),
            space.isLow() && isSnapshotFresh() ? space.getMaxRangeBytes() : 0);
    if (result != Eviction.Result.NOTHING) {
      staleSnapshotIndex = log.getStatus().appliedIndex();
      hasGarbage |= result == Eviction.Result.PACKS_AND_COPIES;
    }
  }

  private boolean isSnapshotFresh() {
    return log.getStatus().snapshotIndex() > staleSnapshotIndex;
  }

  private void compactHistory(Request request) throws IOException {
    observedSequence = request.sequence(); // Only later lands slow a compaction.
    landYieldEnd = Deadline.after(Duration.ZERO);
    awaitDerivations(request.sequence());
    if (planner.isGrowthNegligible(request.sequence())) {
      sealRanges(1, -1, Optional::empty); // Finishes an interrupted range.
    } else {
      sealRanges(
          Math.clamp(CORE_COUNT / 4, 1, 8),
          request.sequence(),
          () -> planner.findRangeThrough(request.sequence()));
    }
    try {
      eviction.evictRanges(request.sequence());
      eviction.keepTipsLocal();
    } finally { // The space of the loose copies returns without the bucket.
      checkNotClosed();
      reclaimAllSpace(request);
    }
  }

  private void reclaimAllSpace(Request request) {
    storage.getGit().reclaimSpace(space.measureSpareBytes());
    boolean hasShrunk;
    do { // With little free space, one pass rewrites only the oldest files.
      hasShrunk = reclaimSpace(COMPACTION_GARBAGE_RATIO);
      staleSnapshotIndex = log.getStatus().appliedIndex();
      request.commitEntry().run();
      Deadline deadline = Deadline.after(SNAPSHOT_TIMEOUT);
      while (!requestFreshSnapshot()) {
        if (deadline.isExpired() || log.getStatus().snapshotError() != null) {
          throw PitonException.unavailable(
              "the history is sealed, but the store cannot save the snapshot that frees its space");
        }
        Deadline.after(LogClient.RETRY_INTERVAL).sleepUntilExpired();
      }
    } while (hasShrunk);
  }

  /** A derivation reads history in the order of main, which is slow in packs. */
  private void awaitDerivations(long sequence) {
    long lastSequence = -1;
    Deadline deadline = Deadline.after(DERIVATION_TIMEOUT);
    while (lastSequence < sequence && !deadline.isExpired()) {
      Deadline.after(LogClient.RETRY_INTERVAL).sleepUntilExpired();
      long currentSequence = derivedSequence.getAsLong();
      if (currentSequence > lastSequence) {
        deadline = Deadline.after(DERIVATION_TIMEOUT);
      }
      lastSequence = currentSequence;
    }
  }

  /** {@code compactedSequence} is that of a request to compact, or -1. */
  private void sealRanges(
      int threadCount, long compactedSequence, Supplier<Optional<SealedRange.Bounds>> plan)
      throws IOException {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name("piton-packer-", 0).daemon().factory())) {
      RangeSealer sealer = new RangeSealer(storage, pacer.wrapExecutor(executor), this::checkStep);
      sealer.finishRanges();
      for (Optional<SealedRange.Bounds> next = plan.get(); next.isPresent(); next = plan.get()) {
        hasGarbage = true;
        if (!sealingStep.hasFailed()) {
          isFreeingSpace = true;
        }
        sealer.sealRange(next.get(), next.get().throughSequence() == compactedSequence);
        LOGGER.info("sealed the history through sequence={}", next.get().throughSequence());
        if (next.get().throughSequence()
            != compactedSequence) { // A backlog must not keep all its ranges twice.
          freeSpace();
        }
      }
      if (compactedSequence >= 0) {
        sealer.sealRemainingDrafts();
      }
    }
  }

  /** Returns whether the database has shrunk. */
  private boolean reclaimSpace(double maxGarbageRatio) {
    hasGarbage = storage.reclaimSpace(maxGarbageRatio, space.measureWorkingBytes());
    nextGarbageCheck = Deadline.after(POLL_INTERVAL);
    if (hasGarbage) {
      staleSnapshotIndex = log.getStatus().appliedIndex();
    }
    return hasGarbage;
  }

  /** Returns whether the snapshot is already fresh. */
  private boolean requestFreshSnapshot() {
    LogStatus status = log.getStatus();
    if (status.snapshotIndex() <= staleSnapshotIndex
        && status.appliedIndex() > staleSnapshotIndex
        && nextSnapshotRequest.isExpired()) {
      // A full disk would stop lands, which is worse than a gap in the bucket.
      log.retainEntriesAfter(space.isCritical() ? Long.MAX_VALUE : archivedIndex.getAsLong());
      log.requestSnapshot();
      nextSnapshotRequest = Deadline.after(SNAPSHOT_INTERVAL);
    }
    return status.snapshotIndex() > staleSnapshotIndex;
  }

  private void checkNotClosed() {
    if (isClosed) {
      throw createStopError();
    }
  }

  /** Sealing runs at full speed on a low disk, with a backlog, or while nothing lands. */
  private boolean shouldPace() {
    long sequence = logClient.getTip().sequence();
    if (sequence > observedSequence) {
      observedSequence = sequence;
      landYieldEnd = Deadline.after(LAND_YIELD_DURATION);
    }
    return !landYieldEnd.isExpired()
        && sequence - storage.getSealed().getCatalog().getSealedSequence()
            <= MAX_PACED_BACKLOG_COUNT
        && !space.isLow();
  }

  private void checkStep() {
    pacer.pauseIfDue();
    checkNotClosed();
    if (stepCount++ % STEPS_PER_SPACE_CHECK == 0 && space.measureWorkingBytes() < 0) {
      throw PitonException.overloaded(
          "sealing needs free space beyond half of disk_reserve_bytes="
              + options.diskReserveBytes());
    }
  }

  private static PitonException createStopError() {
    return PitonException.unavailable("the store is stopping");
  }

  /** Makes the thread end soon. A compaction of RocksDB ends only when the storage is closed. */
  void stop() {
    isClosed = true;
    thread.interrupt();
  }

  /** Waits for the thread, since a store that restarts uses the same work directory. */
  @Override
  public void close() {
    stop();
    try {
      thread.join(POLL_INTERVAL);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
