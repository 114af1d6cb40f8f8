package dev.piton.store.archive;

import dev.piton.bucket.Bucket;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses among the histories of a bucket, to which each restored cluster adds one. */
final class HistoryChoice {
  private record Extent(ArchivedHistory history, long restoredIndex, long lastIndex) {
    boolean isContinuedBy(Extent other) {
      return other.history.getId().replacesHistory(history.getId())
          && other.restoredIndex == lastIndex;
    }

    String describe() {
      long timeMillis = history.getId().restoreTimeMillis();
      return "%s (%s, through log index %d)"
          .formatted(
              history.name(),
              timeMillis == 0 ? "an original" : "restored at " + Instant.ofEpochMilli(timeMillis),
              lastIndex);
    }
  }

  private HistoryChoice() {}

  /** Returns the histories that no restore has continued from their end. */
  static List<ArchivedHistory> listCurrentHistories(Bucket bucket) throws IOException {
    return selectCurrent(readExtents(bucket));
  }

  private static List<ArchivedHistory> selectCurrent(List<Extent> extents) {
    return extents.stream()
        .filter(extent -> extents.stream().noneMatch(extent::isContinuedBy))
        .map(Extent::history)
        .toList();
  }

  private static List<Extent> readExtents(Bucket bucket) throws IOException {
    List<Extent> extents = new ArrayList<>();
    for (ArchivedHistory history : ArchivedHistory.listHistories(bucket)) {
      ArchivedHistory.Checkpoint checkpoint = history.readLastCheckpoint();
      long segmentIndex =
          history.findLastSegment().map(ArchivedHistory.Segment::lastIndex).orElse(0L);
      extents.add(
          new Extent(
              history, checkpoint.restoredIndex(), Math.max(checkpoint.index(), segmentIndex)));
    }
    return extents;
  }

  /**
   * Without a {@code name}, it takes the one history that no restore has continued from its end.
   */
  static ArchivedHistory chooseHistory(Bucket bucket, @Nullable String name) throws IOException {
    for (ArchivedHistory history : ArchivedHistory.listHistories(bucket)) {
      if (history.name().equals(name)) {
        return history;
      }
    }
    List<Extent> extents = readExtents(bucket);
    List<ArchivedHistory> candidates = selectCurrent(extents);
    if (name == null && candidates.size() == 1) {
      return candidates.getFirst();
    }
    throw new IOException(
        extents.isEmpty()
            ? bucket + " holds no history"
            : "give --history with one of the bucket's: "
                + extents.stream().map(Extent::describe).collect(Collectors.joining("; ")));
  }
}
