package dev.piton.store.archive;

import dev.piton.api.Policy;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.model.CorruptDataException;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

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

  private final ArchivedHistory history;
  private final ReplicatedLog log;
  private final Storage storage;
  private long policyVersion;
  private volatile long runIndex;
  private volatile long lastIndex;
  private volatile boolean isDamaged;
  private volatile ArchivedHistory.Checkpoint checkpoint;

  /** Since {@link #checkpoint}. */
  private final AtomicLong segmentCount = new AtomicLong();

  private final AtomicLong segmentBytes = new AtomicLong();

  /** Continues where the bucket ends. */
  LogUploader(ArchivedHistory history, ReplicatedLog log, Storage storage) throws IOException {
    this.history = history;
    this.log = log;
    this.storage = storage;
    checkpoint = history.readLastCheckpoint();
    Optional<ArchivedHistory.Segment> last = history.findLastSegment();
    if (last.isPresent()) {
      runIndex = last.get().runIndex();
      lastIndex = last.get().lastIndex();
      checkContinuation(last.get());
      if (!history.hasName()) {
        beginRun(lastIndex); // The name precedes every segment, so the bucket has lost objects.
      }
    } else {
      runIndex = Math.max(checkpoint.index(), storage.getMain().findRestoredIndex().orElse(0));
      lastIndex = runIndex;
    }
    history.writeName();
  }

  /** An only store with an old disk reuses indexes. Its entries must not extend the lost ones. */
  private void checkContinuation(ArchivedHistory.Segment last) throws IOException {
    long appliedIndex = storage.getMain().readAppliedIndex();
    if (lastIndex > appliedIndex) {
      throw new IOException(
          "the bucket has entries through index=%d, and this leader only through %d"
              .formatted(lastIndex, appliedIndex));
    }
    if (last.afterIndex() == lastIndex) {
      return;
    }
    Optional<List<CommittedEntry>> own = log.readAppliedEntries(lastIndex - 1, lastIndex, 1);
    if (own.isPresent()
        && own.get().isEmpty()
        && log.readAppliedEntries(appliedIndex - 1, appliedIndex, 1).equals(own)) {
      throw new IOException("the leader's disk does not have its last entries yet");
    }
    boolean isContinued;
    try {
      byte[] archived = history.readSegment(last).getLast().data();
      isContinued =
          own.orElse(List.of()).stream().anyMatch(entry -> Arrays.equals(entry.data(), archived));
    } catch (CorruptDataException _) {
      isContinued = false;
    }
    if (!isContinued) {
      beginRun(appliedIndex);
    }
  }

  /** The empty segment tells a restore that the entries before it are missing. */
  private void beginRun(long index) throws IOException {
    history.writeSegment(new ArchivedHistory.Segment(index, index, index), List.of());
    runIndex = index;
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

  /** No restore is assumed to succeed until the next checkpoint. */
  void recordDamage() {
    isDamaged = true;
  }

  /** Returns whether the bucket then has every entry through {@code appliedIndex}. */
  boolean uploadEntries(long appliedIndex) throws IOException {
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
