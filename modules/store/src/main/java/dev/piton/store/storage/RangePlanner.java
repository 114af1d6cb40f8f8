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

  public static final long DEFAULT_MAX_BYTES = 16L << 30;

  /** What a changed file adds to the trees, before they are sealed. */
  private static final int TREE_BYTES_PER_FILE = 2 << 10;

  /** A compaction writes the last range again only if that grows it by this part of its weight. */
  private static final int MIN_GROWTH_DIVISOR = 64;

  private final Storage storage;
  private final long maxWeight;
  private final long bytesPerWeight;

  /** The last range at the previous call, and the changesets that were weighed since. */
  private @Nullable SealedRange last;

  private SealedRange.Bounds scanned = new SealedRange.Bounds(0, 0, 0);

  public RangePlanner(Storage storage, long maxWeight) {
    this(storage, maxWeight, DEFAULT_MAX_BYTES);
  }

  /** A range of {@link #DEFAULT_MAX_WEIGHT} has at most about {@code maxBytes} of content. */
  public RangePlanner(Storage storage, long maxWeight, long maxBytes) {
    this.bytesPerWeight = maxBytes / DEFAULT_MAX_WEIGHT;
    this.storage = storage;
    this.maxWeight = maxWeight;
  }

  /** As {@link #findDueRange}, but never a range that would be written again. */
  public Optional<SealedRange.Bounds> findFullRange(long maxSequence) {
    return findDueRange(maxSequence, _ -> true, maxWeight);
  }

  /** Returns the next range that is due among the changesets that pass {@code isSealable}. */
  public Optional<SealedRange.Bounds> findDueRange(
      long maxSequence, Predicate<Changeset> isSealable) {
    return findDueRange(maxSequence, isSealable, maxWeight / MIN_WEIGHT_DIVISOR);
  }

  private Optional<SealedRange.Bounds> findDueRange(
      long maxSequence, Predicate<Changeset> isSealable, long minWeight) {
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
          || (scanned.weight() >= minWeight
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

  /**
   * Returns whether sealing through {@code sequence} would only write a heavy range again, for few
   * new changesets on main or off it.
   */
  public boolean isGrowthNegligible(long sequence) {
    resetIfChanged();
    SealedRange.Bounds start = getStart();
    if (last == null || start.weight() < maxWeight / MIN_WEIGHT_DIVISOR) {
      return false;
    }
    long maxAddedWeight = start.weight() / MIN_GROWTH_DIVISOR;
    SealedRange.Bounds bounds = new SealedRange.Bounds(0, start.throughSequence(), 0);
    while (bounds.weight() < maxAddedWeight && bounds.throughSequence() < sequence) {
      bounds = addChangeset(bounds, readNext(bounds));
    }
    long addedWeight = bounds.weight();
    Iterator<RootWalk.OffMainChangeset> offMain =
        RootWalk.streamOffMain(
                storage.getDatabase(),
                storage.getObjects(),
                new SealedRange.Entries(
                    last.entries().throughIndex(), storage.getMain().readAppliedIndex()))
            .iterator();
    while (addedWeight < maxAddedWeight && offMain.hasNext()) {
      addedWeight += computeWeight(offMain.next().changeset());
    }
    return addedWeight < maxAddedWeight;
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

  private SealedRange.Bounds addChangeset(SealedRange.Bounds bounds, Changeset changeset) {
    return new SealedRange.Bounds(
        bounds.afterSequence(),
        bounds.throughSequence() + 1,
        bounds.weight() + computeWeight(changeset));
  }

  /**
   * A changeset replaces the trees above its files, and a blob and about one more tree for each.
   */
  private long computeWeight(Changeset changeset) {
    long weight = 8;
    for (Iterator<FileChange> files =
            changeset.files().iterateFiles(storage.getObjects()::readObject);
        files.hasNext(); ) {
      weight +=
          2
              + (files.next().value() instanceof TreeValue.File file
                  ? (TREE_BYTES_PER_FILE + file.blob().sizeBytes()) / bytesPerWeight
                  : 0);
    }
    return weight;
  }
}
