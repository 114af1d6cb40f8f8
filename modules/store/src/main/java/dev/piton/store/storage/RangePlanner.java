package dev.piton.store.storage;

import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.TreeValue;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the bounds of ranges. A range ends at the first changeset at which its weight reaches the
 * maximum, so all stores choose the same. The last range may be lighter, and is then written again
 * whenever its weight has doubled: packs compress well only if they have many versions of a path.
 *
 * <p>Not thread-safe.
 */
public final class RangePlanner {
  /** About a day of 40,000 changesets of 9 files. */
  public static final long DEFAULT_MAX_WEIGHT = 1 << 20;

  private static final int MIN_WEIGHT_DIVISOR = 16;

  /** A range then has at most about 16 GiB of content. */
  private static final int BYTES_PER_WEIGHT = 16 << 10;

  private final Storage storage;
  private final long maxWeight;

  /** The last range at the previous call, and the changesets that were weighed since. */
  private @Nullable SealedRange last;

  private SealedRange.Bounds scanned = new SealedRange.Bounds(0, 0, 0);

  public RangePlanner(Storage storage, long maxWeight) {
    this.storage = storage;
    this.maxWeight = maxWeight;
  }

  /** Returns the next range that is due among the changesets that pass {@code isSealable}. */
  public Optional<SealedRange.Bounds> findDueRange(
      long maxSequence, Predicate<Changeset> isSealable) {
    resetIfChanged();
    SealedRange.Bounds due = null;
    while (scanned.weight() < maxWeight && scanned.throughSequence() < maxSequence) {
      Changeset next = readNext(scanned);
      if (!isSealable.test(next)) {
        break;
      }
      long previousWeight = scanned.weight();
      scanned = addChangeset(scanned, next);
      if (scanned.weight() >= maxWeight
          || (scanned.weight() >= maxWeight / MIN_WEIGHT_DIVISOR
              && Long.highestOneBit(scanned.weight()) > Long.highestOneBit(previousWeight))) {
        due = scanned;
      }
    }
    if (due != null) {
      scanned = getStart(); // If sealing fails, the next call finds it again.
    }
    return Optional.ofNullable(due);
  }

  /** Returns the next range, until everything through {@code sequence} is sealed. */
  public Optional<SealedRange.Bounds> findRangeThrough(long sequence) {
    resetIfChanged();
    SealedRange.Bounds bounds = getStart();
    if (bounds.throughSequence() >= sequence) {
      return Optional.empty();
    }
    while (bounds.weight() < maxWeight && bounds.throughSequence() < sequence) {
      bounds = addChangeset(bounds, readNext(bounds));
    }
    return Optional.of(bounds);
  }

  private void resetIfChanged() {
    List<SealedRange> ranges = storage.getSealed().getCatalog().getRanges();
    SealedRange current = ranges.isEmpty() ? null : ranges.getLast();
    if (!Objects.equals(current, last)) {
      last = current;
      scanned = getStart();
    }
  }

  private SealedRange.Bounds getStart() {
    if (last != null
        && last.bounds().weight() < maxWeight
        && last.state() != SealedRange.State.EVICTED) {
      return last.bounds();
    }
    long sequence = last == null ? 0 : last.bounds().throughSequence();
    return new SealedRange.Bounds(sequence, sequence, 0);
  }

  private Changeset readNext(SealedRange.Bounds bounds) {
    return storage
        .getObjects()
        .readChangeset(storage.getMain().readChangesetId(bounds.throughSequence() + 1));
  }

  /**
   * A changeset replaces the trees above its files, and a blob and about one more tree for each.
   */
  private SealedRange.Bounds addChangeset(SealedRange.Bounds bounds, Changeset changeset) {
    long weight = 8;
    for (Iterator<FileChange> files =
            changeset.files().iterateFiles(storage.getObjects()::readObject);
        files.hasNext(); ) {
      weight +=
          2
              + (files.next().value() instanceof TreeValue.File file
                  ? file.blob().sizeBytes() / BYTES_PER_WEIGHT
                  : 0);
    }
    return new SealedRange.Bounds(
        bounds.afterSequence(), bounds.throughSequence() + 1, bounds.weight() + weight);
  }
}
