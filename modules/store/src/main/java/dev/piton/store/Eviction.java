package dev.piton.store;

import static java.util.Objects.requireNonNull;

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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which ranges leave this store's disk. Only the thread that seals uses it. */
final class Eviction {
  private static final Logger LOGGER = LoggerFactory.getLogger(Eviction.class);

  private static final Duration MIN_AGE = Duration.ofDays(7);

  private final Storage storage;
  private final @Nullable FileConfirmation confirmation;
  private final Runnable stepListener;
  private final RangeEvictor evictor;

  /**
   * @param confirmation null unless the configuration allows eviction
   */
  Eviction(Storage storage, @Nullable FileConfirmation confirmation, Runnable stepListener) {
    this.storage = storage;
    this.confirmation = confirmation;
    this.stepListener = stepListener;
    this.evictor = new RangeEvictor(storage, stepListener);
  }

  /**
   * Evicts the old ranges that will not be written again, and returns whether there were any.
   *
   * @param minBytes it also evicts younger ranges, oldest first, until their files have this size
   */
  boolean evictDueRanges(OffsetDateTime now, long minBytes) throws IOException {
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
    return evictRanges(throughSequence);
  }

  private OffsetDateTime readTime(long sequence) {
    return storage
        .getObjects()
        .readChangeset(storage.getMain().readChangesetId(sequence))
        .description()
        .time();
  }

  /** Evicts the ranges that have any sequence through {@code sequence}. */
  boolean evictRanges(long sequence) throws IOException {
    PackCatalog catalog = storage.getSealed().getCatalog();
    List<SealedRange> ranges =
        confirmation == null
            ? List.of()
            : RangeEvictor.listEvictableRanges(catalog).stream()
                .filter(range -> range.bounds().afterSequence() < sequence)
                .toList();
    if (ranges.isEmpty()) {
      return false;
    }
    // With the trees and the indexes, which stay, an operator can replace any file of a range.
    requireNonNull(confirmation)
        .confirmFiles(
            ranges.stream().flatMap(SealedRange::streamFiles).toList(),
            storage.getSealed().getDirectory(),
            stepListener);
    evictor.evictRanges(catalog, ranges);
    LOGGER.info(
        "evicted the history through sequence={}", ranges.getLast().bounds().throughSequence());
    return true;
  }

  /** Follows new branches, and lands that overlapped an eviction. */
  void keepTipsLocal() {
    if (storage.getSealed().getCatalog().hasEvictedSets()) {
      evictor.keepTipsLoose();
    }
  }
}
