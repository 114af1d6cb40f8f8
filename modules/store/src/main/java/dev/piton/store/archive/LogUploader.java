package dev.piton.store.archive;

import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.HistoryId;
import dev.piton.api.Policy;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends committed entries to the bucket during one leadership. It writes a segment only after the
 * one before it, so the entries of a <em>run</em> have no gap. If the log has dropped entries that
 * the bucket lacks, a new run begins, which a restore can use only from a later checkpoint.
 *
 * <p>One thread uploads; the other methods are thread-safe.
 */
final class LogUploader {
  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  /** Checkpoints therefore take no more space than the log, and a replay is about as large. */
  private static final long MIN_BYTES_PER_CHECKPOINT = 256L << 20;

  /** Bounds the requests of a restore. */
  private static final long MAX_SEGMENTS_PER_CHECKPOINT = 250_000;

  /** While entries keep arriving. Otherwise the head follows the last segment at once. */
  private static final Duration HEAD_INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(LogUploader.class);

  private final ArchivedHistory history;
  private final ReplicatedLog log;
  private final Storage storage;
  private final ArchivedHistory.@Nullable ForkPoint newForkPoint;
  private volatile boolean hasBegun;
  private boolean needsNewRun;
  private long policyVersion;

  /**
   * The entries after it have no gap, and those through the second index were seen in a listing.
   */
  private long runStartIndex;

  private long checkedIndex;
  private ArchivedHistory.Head head = ArchivedHistory.Head.NONE;
  private Deadline nextHeadWrite = Deadline.after(Duration.ZERO);
  private volatile long runIndex;
  private volatile long lastIndex;
  private volatile boolean isDamaged;
  private volatile ArchivedHistory.Checkpoint checkpoint;

  /** Since {@link #checkpoint}. */
  private final AtomicLong segmentCount = new AtomicLong();

  private final AtomicLong segmentBytes = new AtomicLong();

  /**
   * Continues where the last fork of {@code original} ends, or in a new fork if that has entries
   * which the stores have lost. It writes nothing, so a full bucket can still be pruned.
   */
  LogUploader(ArchivedHistory original, ReplicatedLog log, Storage storage, Runnable awaitReadIndex)
      throws IOException {
    this.log = log;
    this.storage = storage;
    ArchivedHistory fork = original.findLastFork();
    ArchivedHistory.ForkPoint forkPoint = null;
    ArchiveComparison comparison = new ArchiveComparison(fork, log, storage, awaitReadIndex);
    while (comparison.getVerdict() == ArchiveComparison.Verdict.DIVERGED) {
      if (storage.getMain().readClusterVersion() < ClusterVersion.V8) {
        // A leader of 0.7.0 would not follow, and a restore would take the stale fork.
        throw new IOException(
            "history=%s of the bucket has entries that the stores have lost; the backup continues once every store is upgraded"
                .formatted(fork.name()));
      }
      LOGGER.warn(
          "history={} of the bucket has entries that the stores have lost, so the backup continues in another",
          fork.name());
      forkPoint = comparison.readForkPoint();
      fork = fork.withForkNumber(fork.getForkNumber() + 1);
      comparison = new ArchiveComparison(fork, log, storage, awaitReadIndex);
    }
    history = fork;
    newForkPoint = forkPoint;
    checkpoint = comparison.getCheckpoint();
    Optional<ArchivedHistory.Segment> last = comparison.findLastSegment();
    if (last.isPresent()) {
      runIndex = last.get().runIndex();
      lastIndex = last.get().lastIndex();
      needsNewRun = !history.hasName(); // The name precedes every segment, so objects are lost.
    } else {
      runIndex = Math.max(checkpoint.index(), storage.getMain().findRestoredIndex().orElse(0));
      lastIndex = runIndex;
    }
    runStartIndex = runIndex;
    checkedIndex = lastIndex; // The first pass of the scrub checks the earlier entries.
    if (comparison.getVerdict() == ArchiveComparison.Verdict.UNPROVEN) {
      isDamaged = true;
      runIndex = storage.getMain().readAppliedIndex();
    }
  }

  private void writeFirstObjects() throws IOException {
    if (newForkPoint != null) {
      history.writeForkPoint(newForkPoint);
    }
    Optional<HistoryId> source = storage.getMain().findRestoredHistoryId();
    if (source.isPresent()) {
      history.writeSource(source.get());
    }
    if (needsNewRun) {
      beginRun(lastIndex);
    }
    history.writeName();
    hasBegun = true;
  }

  /**
   * Returns false if another leader has begun a later fork, or if the bucket has lost what this one
   * wrote, as after a failover to a replica. It uploads lost entries again if the log has them.
   */
  boolean isCurrent() throws IOException {
    if (!hasBegun) {
      return true;
    }
    ArchivedHistory.Checkpoint last = checkpoint;
    if (!history.hasName()
        || !history.findLastFork().name().equals(history.name())
        || (!last.files().isEmpty() && !history.hasCheckpoint(last))
        || (policyVersion > 0 && history.findListedPolicyVersion() < policyVersion)) {
      return false;
    }
    // The listing includes the last segment of the previous check, which a rollback would remove.
    long afterIndex = Math.max(checkedIndex - 1, Math.max(runStartIndex, last.index()));
    if (afterIndex < lastIndex && history.listChain(afterIndex).lastIndex() < lastIndex) {
      long presentIndex = history.listChain(Math.max(runStartIndex, last.index())).lastIndex();
      if (!repairEntries(presentIndex, lastIndex)) {
        recordDamage();
      }
    }
    checkedIndex = lastIndex;
    return true;
  }

  /** The empty segment tells a restore that the entries before it are missing. */
  private void beginRun(long index) throws IOException {
    history.writeSegment(new ArchivedHistory.Segment(index, index, index), List.of());
    runIndex = Math.max(runIndex, index);
    runStartIndex = index;
    lastIndex = index;
  }

  ArchivedHistory getHistory() {
    return history;
  }

  ArchivedHistory.Checkpoint getCheckpoint() {
    return checkpoint;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Counts the segments of earlier leaders too, since each may lead only briefly. */
  void recordSegmentCount(long count) {
    segmentCount.accumulateAndGet(count, Math::max);
  }

  /** Returns whether it has written the name, which precedes every other object. */
  boolean hasBegun() {
    return hasBegun;
  }

  boolean isDamaged() {
    return isDamaged;
  }

  /** No restore is assumed to succeed until the next checkpoint. */
  void recordDamage() {
    isDamaged = true;
    runIndex = Math.max(runIndex, lastIndex); // The next segment's key tells a later leader.
  }

  /** Writes {@code segment} again, and returns false if the log no longer has its entries. */
  boolean repairSegment(ArchivedHistory.Segment segment) throws IOException {
    Optional<List<CommittedEntry>> entries =
        segment.afterIndex() == segment.lastIndex()
            ? Optional.of(List.of())
            : log.readAppliedEntries(segment.afterIndex(), segment.lastIndex(), MAX_SEGMENT_BYTES)
                .filter(own -> !own.isEmpty() && own.getLast().index() == segment.lastIndex());
    if (entries.isPresent()) {
      history.writeSegment(segment, entries.get());
      LOGGER.warn("replaced the damaged key={} of the bucket", history.formatKey(segment));
    }
    return entries.isPresent();
  }

  /** Uploads missing entries again, and returns false if the log no longer has them. */
  boolean repairEntries(long afterIndex, long throughIndex) throws IOException {
    for (long index = afterIndex; index < throughIndex; ) {
      List<CommittedEntry> entries =
          log.readAppliedEntries(index, throughIndex, MAX_SEGMENT_BYTES).orElse(List.of());
      if (entries.isEmpty()) {
        return false;
      }
      var segment = new ArchivedHistory.Segment(runIndex, index, entries.getLast().index());
      history.writeSegment(segment, entries);
      LOGGER.warn("replaced lost log entries of the bucket by key={}", history.formatKey(segment));
      index = segment.lastIndex();
    }
    return true;
  }

  /** Returns whether the bucket then has every entry through {@code appliedIndex}. */
  boolean uploadEntries(long appliedIndex) throws IOException {
    if (!hasBegun) {
      writeFirstObjects();
    }
    Policy policy = storage.getPolicies().readPolicy();
    if (policy.version() > policyVersion) {
      history.writePolicy(policy);
      policyVersion = policy.version();
    }
    while (lastIndex < appliedIndex) {
      Optional<List<CommittedEntry>> entries =
          log.readAppliedEntries(lastIndex, appliedIndex, MAX_SEGMENT_BYTES);
      if (entries.isEmpty()) {
        beginRun(appliedIndex);
      } else if (entries.get().isEmpty()) {
        return false;
      } else {
        long index = entries.get().getLast().index();
        history.writeSegment(
            new ArchivedHistory.Segment(runIndex, lastIndex, index), entries.get());
        lastIndex = index;
        segmentCount.incrementAndGet();
        segmentBytes.addAndGet(
            entries.get().stream().mapToLong(entry -> entry.data().length).sum());
      }
    }
    return true;
  }

  /** Records how far the bucket reaches, if that has changed and {@code isIdle} or it is due. */
  void updateHead(boolean isIdle) throws IOException {
    var current = new ArchivedHistory.Head(lastIndex, policyVersion);
    if (!current.equals(head)
        && (isIdle || policyVersion != head.policyVersion() || nextHeadWrite.isExpired())) {
      history.writeHead(current);
      head = current;
      nextHeadWrite = Deadline.after(HEAD_INTERVAL);
    }
  }

  /** Returns whether a restore reaches the last uploaded entry. */
  boolean isRestorable() {
    return !isDamaged && checkpoint.index() >= runIndex;
  }

  boolean isCheckpointDue() {
    long unsealedBytes =
        checkpoint.files().stream()
            .filter(item -> !item.isPack())
            .mapToLong(item -> item.file().sizeBytes())
            .sum();
    return !isRestorable()
        || segmentCount.get() >= MAX_SEGMENTS_PER_CHECKPOINT
        || segmentBytes.get() >= Math.max(MIN_BYTES_PER_CHECKPOINT, unsealedBytes);
  }

  void recordCheckpoint(ArchivedHistory.Checkpoint uploaded) {
    checkpoint = uploaded;
    isDamaged = false;
    segmentCount.set(0);
    segmentBytes.set(0);
  }
}
