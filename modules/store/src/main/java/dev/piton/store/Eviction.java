package dev.piton.store;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.io.BlockingCalls;
import dev.piton.store.archive.FileConfirmation;
import dev.piton.store.storage.PackCatalog;
import dev.piton.store.storage.RangeEvictor;
import dev.piton.store.storage.RangePlanner;
import dev.piton.store.storage.SealedFile;
import dev.piton.store.storage.SealedRange;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which ranges leave this store's disk. Their upload runs on another thread, so sealing
 * never waits for the bucket. Only the thread that seals uses it.
 */
final class Eviction {
  private static final Logger LOGGER = LoggerFactory.getLogger(Eviction.class);

  private static final Duration MIN_AGE = Duration.ofDays(7);

  private static final Duration COPY_RETRY_INTERVAL = Duration.ofSeconds(10);

  /** The confirmation of the files of {@code ranges}, which is overdue at {@code deadline}. */
  private record Upload(
      List<SealedRange> ranges,
      CompletableFuture<List<SealedFile>> result,
      AtomicReference<Deadline> deadline) {
    boolean isOverdue() {
      return requireNonNull(deadline.get()).isExpired();
    }
  }

  /** What a call has freed. The last snapshot still links it. */
  enum Result {
    NOTHING,
    PACKS,
    PACKS_AND_COPIES
  }

  private final Storage storage;
  private final @Nullable FileConfirmation confirmation;
  private final Runnable stepListener;
  private final RangeEvictor evictor;
  private @Nullable Upload upload;
  private Deadline nextCopy = Deadline.after(Duration.ZERO);
  private Deadline nextCopyDeletion = Deadline.after(Duration.ZERO);

  /**
   * @param confirmation null unless the configuration allows eviction
   * @param stepListener runs on any thread
   */
  Eviction(
      Storage storage,
      SealingSpace space,
      @Nullable FileConfirmation confirmation,
      Runnable stepListener) {
    this.storage = storage;
    this.confirmation = confirmation;
    this.stepListener = stepListener;
    this.evictor = new RangeEvictor(storage, stepListener, space::computeCopyBudget);
  }

  /** Returns whether an upload that will free space makes progress. */
  boolean isUploading() {
    return upload != null && !upload.isOverdue();
  }

  /**
   * Evicts the ranges whose upload has ended. Without one, it starts the upload of the old ranges
   * that will not be written again.
   *
   * @param minBytes it also takes younger ranges, oldest first, until their files have this size
   */
  Result evictDueRanges(OffsetDateTime now, long minBytes) throws IOException {
    if (upload != null) {
      return upload.result().isDone() || upload.isOverdue() ? finishUpload() : Result.NOTHING;
    }
    PackCatalog catalog = storage.getSealed().getCatalog();
    long throughSequence = 0;
    long sizeBytes = 0;
    for (SealedRange range :
        confirmation == null ? List.<SealedRange>of() : RangeEvictor.listEvictableRanges(catalog)) {
      SealedRange.Bounds bounds = range.bounds();
      boolean isFinal =
          bounds.weight() >= RangePlanner.DEFAULT_MAX_WEIGHT
              || !range.equals(catalog.getRanges().getLast());
      if (!isFinal
          || (sizeBytes >= minBytes
              && !readTime(bounds.throughSequence()).isBefore(now.minus(MIN_AGE)))) {
        break;
      }
      throughSequence = bounds.throughSequence();
      sizeBytes += range.streamFiles().mapToLong(SealedFile::sizeBytes).sum();
    }
    startUpload(throughSequence);
    return Result.NOTHING;
  }

  private OffsetDateTime readTime(long sequence) {
    return storage
        .getObjects()
        .readChangeset(storage.getMain().readChangesetId(sequence))
        .description()
        .time();
  }

  /**
   * Evicts the ranges that have any sequence through {@code sequence}, and waits for the bucket.
   */
  void evictRanges(long sequence) throws IOException {
    if (upload != null) {
      try {
        finishUpload();
      } catch (IOException e) {
        if (upload != null) { // Otherwise the bucket may have returned since that upload failed.
          throw e;
        }
      }
    }
    startUpload(sequence);
    if (upload != null) {
      finishUpload();
    }
  }

  private void startUpload(long sequence) {
    PackCatalog catalog = storage.getSealed().getCatalog();
    List<SealedRange> ranges =
        confirmation == null
            ? List.of()
            : RangeEvictor.listEvictableRanges(catalog).stream()
                .filter(range -> range.bounds().afterSequence() < sequence)
                .toList();
    if (ranges.isEmpty()) {
      return;
    }
    // With the trees and the indexes, which stay, an operator can replace any file of a range.
    List<SealedFile> files = ranges.stream().flatMap(SealedRange::streamFiles).toList();
    // A file may be read back, uploaded and read back again.
    Duration timeout =
        FileConfirmation.computeTransferTimeout(
                files.stream().mapToLong(SealedFile::sizeBytes).max().orElseThrow())
            .multipliedBy(3);
    var deadline = new AtomicReference<>(Deadline.after(timeout));
    CompletableFuture<List<SealedFile>> result =
        BlockingCalls.startCall(() -> {
          requireNonNull(confirmation)
              .confirmFiles(
                  files,
                  storage.getSealed().getDirectory(),
                  () -> {
                    stepListener.run();
                    deadline.set(Deadline.after(timeout));
                  });
          return files;
        });
    upload = new Upload(ranges, result, deadline);
  }

  /** An overdue upload stays, so a hung bucket takes the threads of only one. */
  private Result finishUpload() throws IOException {
    Upload current = requireNonNull(upload);
    while (!requireNonNull(current.deadline().get()).awaitCompletion(current.result())) {
      if (current.isOverdue()) {
        throw new IOException("nothing is evicted, because a request to the bucket hangs");
      }
    }
    upload = null;
    BlockingCalls.<List<SealedFile>, IOException>awaitResult(current.result());
    PackCatalog catalog = storage.getSealed().getCatalog();
    List<SealedRange> ranges =
        current.ranges().stream().filter(catalog.getRanges()::contains).toList();
    if (ranges.isEmpty()) { // A snapshot has replaced them.
      return Result.NOTHING;
    }
    boolean hasDeletedCopies = evictor.evictRanges(catalog, ranges);
    LOGGER.info(
        "evicted the history through sequence={}", ranges.getLast().bounds().throughSequence());
    return hasDeletedCopies ? Result.PACKS_AND_COPIES : Result.PACKS;
  }

  /** Follows new branches, and lands that overlapped an eviction. */
  void keepTipsLocal() {
    if (storage.getSealed().getCatalog().hasEvictedSets()
        && nextCopy.isExpired()
        && !evictor.keepTipsLoose()) {
      nextCopy = Deadline.after(COPY_RETRY_INTERVAL);
    }
  }

  /** Returns whether it has deleted any copy that only a branch or a draft needs. */
  boolean deleteOptionalCopies() {
    if (!storage.getSealed().getCatalog().hasEvictedSets() || !nextCopyDeletion.isExpired()) {
      return false;
    }
    long startNanos = System.nanoTime();
    try {
      return evictor.deleteOptionalCopies();
    } finally { // It may walk all of main in vain, while the bucket is down.
      nextCopyDeletion =
          Deadline.after(COPY_RETRY_INTERVAL.plusNanos(9 * (System.nanoTime() - startNanos)));
    }
  }
}
