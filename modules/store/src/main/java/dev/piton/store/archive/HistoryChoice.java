package dev.piton.store.archive;

import dev.piton.api.HistoryId;
import dev.piton.bucket.Bucket;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses among the histories of a bucket, to which each restored cluster adds one. */
final class HistoryChoice {
  /**
   * @param source the history from which it was restored, if that was recorded
   */
  private record Extent(
      ArchivedHistory history, Optional<HistoryId> source, long restoredIndex, long lastIndex) {
    boolean isContinuedBy(Extent other) {
      return other.history.isLaterForkOf(history)
          || (other.history.getId().replacesHistory(history.getId())
              && other.restoredIndex == lastIndex
              && other.source.map(history.getId()::equals).orElse(true));
    }

    String describe() {
      long timeMillis = history.getId().restoreTimeMillis();
      return "%s (%s, through log index %d)"
          .formatted(
              history.name(),
              history.getForkNumber() > 0
                  ? "resumed after a loss of entries"
                  : timeMillis == 0
                      ? "an original"
                      : "restored at " + Instant.ofEpochMilli(timeMillis),
              lastIndex);
    }
  }

  private HistoryChoice() {}

  /** Returns the histories that nothing has continued from their end, except for {@code own}. */
  static List<ArchivedHistory> listOtherHistories(ArchivedHistory own) throws IOException {
    List<ArchivedHistory> histories = ArchivedHistory.listHistories(own.bucket());
    Predicate<ArchivedHistory> isOther =
        history -> !history.name().equals(own.name()) && !own.isLaterForkOf(history);
    return histories.stream().noneMatch(isOther)
        ? List.of()
        : selectCurrent(readExtents(histories)).stream().filter(isOther).toList();
  }

  private static List<ArchivedHistory> selectCurrent(List<Extent> extents) {
    return extents.stream()
        .filter(extent -> extents.stream().noneMatch(extent::isContinuedBy))
        .map(Extent::history)
        .toList();
  }

  /** It leaves out a history whose directory was deleted. */
  private static List<Extent> readExtents(List<ArchivedHistory> histories) throws IOException {
    List<Extent> extents = new ArrayList<>();
    for (ArchivedHistory history : histories) {
      if (history.hasObjects()) {
        extents.add(
            new Extent(
                history,
                history.getId().restoreTimeMillis() == 0 ? Optional.empty() : history.findSource(),
                history.readLastCheckpoint().restoredIndex(),
                history.readLastIndex()));
      }
    }
    return extents;
  }

  /**
   * Without a {@code name}, it takes the one history that no restore has continued from its end.
   */
  static ArchivedHistory chooseHistory(Bucket bucket, @Nullable String name) throws IOException {
    List<ArchivedHistory> histories = ArchivedHistory.listHistories(bucket);
    for (ArchivedHistory history : histories) {
      if (history.name().equals(name) && history.hasObjects()) {
        return history;
      }
    }
    List<Extent> extents = readExtents(histories);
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
