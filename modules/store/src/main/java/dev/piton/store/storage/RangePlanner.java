package dev.piton.store.storage;

import dev.piton.model.Changeset;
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

  private final Storage storage;
  private final long maxWeight;

  /** The last range at the previous call, and the changesets that were weighed since. */
  private SealedRange.@Nullable Bounds last;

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
    SealedRange.Bounds current = ranges.isEmpty() ? null : ranges.getLast().bounds();
    if (!Objects.equals(current, last)) {
      last = current;
      scanned = getStart();
    }
  }

  private SealedRange.Bounds getStart() {
    if (last != null && last.weight() < maxWeight) {
      return last;
    }
    long sequence = last == null ? 0 : last.throughSequence();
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
  private static SealedRange.Bounds addChangeset(SealedRange.Bounds bounds, Changeset changeset) {
    return new SealedRange.Bounds(
        bounds.afterSequence(),
        bounds.throughSequence() + 1,
        bounds.weight() + 8 + 2 * changeset.files().getFileCount());
  }
}
