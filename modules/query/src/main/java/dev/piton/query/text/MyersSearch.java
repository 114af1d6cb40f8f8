package dev.piton.query.text;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The linear-space search of Myers, "An O(ND) Difference Algorithm and Its Variations". It cuts an
 * expensive search short where Git does, so that both give the same edits. Past a budget of work it
 * cuts sooner, so time is linear in the input whatever the content. Not thread-safe.
 */
final class MyersSearch {
  /** Up to this distance from each end, a search within the budget is exact. */
  private static final int EXACT_DISTANCE = 256;

  private static final int MIN_DISTANCE = 16;

  /** Past {@link #EXACT_DISTANCE}, a run of this many equal lines can end a search. */
  private static final int RUN_LINE_COUNT = 20;

  private static final int MIN_PROGRESS_PER_EDIT = 4;

  /** In compared lines. It applies once to Git's distance limit, and once to the reduced one. */
  private static final int WORK_BUDGET = 1 << 28;

  /** A point on the path. A part that a search has crossed is cheap enough for an exact search. */
  private record Split(int x, int y, boolean isStartCrossed, boolean isEndCrossed) {}

  private record Task(Edit region, boolean isExact) {}

  private final int[] oldIds;
  private final int[] newIds;
  private final BitSet deleted = new BitSet();
  private final BitSet inserted = new BitSet();
  private final int distanceLimit;
  private final int reducedDistanceLimit;
  private final Frontier forward;
  private final Frontier backward;
  private long work;
  private boolean hasLongRun;

  /** Compares the first {@code oldCount} old ids with the first {@code newCount} new ids. */
  MyersSearch(int[] oldIds, int oldCount, int[] newIds, int newCount) {
    this.oldIds = oldIds;
    this.newIds = newIds;
    distanceLimit =
        Math.max(EXACT_DISTANCE, LineFilter.estimateSquareRoot(oldCount + newCount + 3));
    reducedDistanceLimit =
        Math.clamp(WORK_BUDGET / (oldCount + newCount + 1), MIN_DISTANCE, EXACT_DISTANCE);
    forward = new Frontier(distanceLimit, -1);
    backward = new Frontier(distanceLimit, Integer.MAX_VALUE);
    Deque<Task> tasks =
        new ArrayDeque<>(List.of(new Task(new Edit(0, oldCount, 0, newCount), false)));
    while (!tasks.isEmpty()) {
      Task task = tasks.pop();
      Edit region = trimRegion(oldIds, newIds, task.region);
      if (region.oldStart() == region.oldEnd() || region.newStart() == region.newEnd()) {
        deleted.set(region.oldStart(), region.oldEnd());
        inserted.set(region.newStart(), region.newEnd());
      } else {
        Split split = findSplit(region, task.isExact);
        tasks.push(
            new Task(
                new Edit(split.x, region.oldEnd(), split.y, region.newEnd()), split.isEndCrossed));
        tasks.push(
            new Task(
                new Edit(region.oldStart(), split.x, region.newStart(), split.y),
                split.isStartCrossed));
      }
    }
  }

  BitSet getDeleted() {
    return deleted;
  }

  BitSet getInserted() {
    return inserted;
  }

  /** Returns {@code region} without its common prefix and suffix. */
  static Edit trimRegion(int[] oldIds, int[] newIds, Edit region) {
    int prefixCount = 0;
    int suffixCount = 0;
    int maxCount =
        Math.min(region.oldEnd() - region.oldStart(), region.newEnd() - region.newStart());
    while (prefixCount < maxCount
        && oldIds[region.oldStart() + prefixCount] == newIds[region.newStart() + prefixCount]) {
      prefixCount++;
    }
    while (prefixCount + suffixCount < maxCount
        && oldIds[region.oldEnd() - 1 - suffixCount] == newIds[region.newEnd() - 1 - suffixCount]) {
      suffixCount++;
    }
    return new Edit(
        region.oldStart() + prefixCount, region.oldEnd() - suffixCount,
        region.newStart() + prefixCount, region.newEnd() - suffixCount);
  }

  private Split findSplit(Edit region, boolean isExact) {
    forward.startAt(region.oldStart(), region.newStart());
    backward.startAt(region.oldEnd(), region.newEnd());
    for (int distance = 1;
        distance <= (work < WORK_BUDGET ? distanceLimit : reducedDistanceLimit);
        distance++) {
      hasLongRun = false;
      Split split = advanceForward(region);
      if (split == null) {
        split = advanceBackward(region);
      }
      if (split == null && hasLongRun && !isExact && distance > EXACT_DISTANCE) {
        split = findRun(region, distance, true);
        split = split != null ? split : findRun(region, distance, false);
      }
      if (split != null) {
        return split;
      }
    }
    return findFurthestPoint(region);
  }

  /** Returns the point of one search that has come furthest and ends a run of equal lines. */
  private @Nullable Split findRun(Edit region, int distance, boolean isForward) {
    Frontier frontier = isForward ? forward : backward;
    Split best = null;
    int bestProgress = MIN_PROGRESS_PER_EDIT * distance;
    for (int diagonal = frontier.high; diagonal >= frontier.low; diagonal -= 2) {
      int x = frontier.getX(diagonal);
      int y = x - diagonal;
      int oldCount = isForward ? x - region.oldStart() : region.oldEnd() - x;
      int newCount = isForward ? y - region.newStart() : region.newEnd() - y;
      int progress = 2 * Math.min(oldCount, newCount);
      int runX = isForward ? x - RUN_LINE_COUNT : x;
      int runY = runX - diagonal;
      if (progress > bestProgress
          && oldCount < region.oldEnd() - region.oldStart()
          && newCount < region.newEnd() - region.newStart()
          && Arrays.equals(
              oldIds, runX, runX + RUN_LINE_COUNT, newIds, runY, runY + RUN_LINE_COUNT)) {
        bestProgress = progress;
        best = new Split(x, y, isForward, !isForward);
      }
    }
    return best;
  }

  private void recordRun(int lineCount) {
    work += lineCount + 1;
    hasLongRun |= lineCount > RUN_LINE_COUNT;
  }

  private @Nullable Split advanceForward(Edit region) {
    forward.widenRange(region);
    for (int diagonal = forward.high; diagonal >= forward.low; diagonal -= 2) {
      int startX = Math.max(forward.getX(diagonal - 1) + 1, forward.getX(diagonal + 1));
      int x = startX;
      while (x < region.oldEnd()
          && x - diagonal < region.newEnd()
          && oldIds[x] == newIds[x - diagonal]) {
        x++;
      }
      recordRun(x - startX);
      forward.setX(diagonal, x);
      if (backward.hasDiagonal(diagonal) && backward.getX(diagonal) <= x) {
        return new Split(x, x - diagonal, true, true);
      }
    }
    return null;
  }

  private @Nullable Split advanceBackward(Edit region) {
    backward.widenRange(region);
    for (int diagonal = backward.high; diagonal >= backward.low; diagonal -= 2) {
      int startX = Math.min(backward.getX(diagonal - 1), backward.getX(diagonal + 1) - 1);
      int x = startX;
      while (x > region.oldStart()
          && x - diagonal > region.newStart()
          && oldIds[x - 1] == newIds[x - diagonal - 1]) {
        x--;
      }
      recordRun(startX - x);
      backward.setX(diagonal, x);
      if (forward.hasDiagonal(diagonal) && x <= forward.getX(diagonal)) {
        return new Split(x, x - diagonal, true, true);
      }
    }
    return null;
  }

  private Split findFurthestPoint(Edit region) {
    Split best = new Split(region.oldStart(), region.newStart(), true, false);
    int bestProgress = 0;
    for (int diagonal = backward.high; diagonal >= backward.low; diagonal -= 2) {
      int x =
          Math.max(
              backward.getX(diagonal), Math.max(region.oldStart(), region.newStart() + diagonal));
      int progress = region.oldEnd() + region.newEnd() - (2 * x - diagonal);
      if (progress > bestProgress) {
        bestProgress = progress;
        best = new Split(x, x - diagonal, false, true);
      }
    }
    for (int diagonal = forward.high; diagonal >= forward.low; diagonal -= 2) {
      int x =
          Math.min(forward.getX(diagonal), Math.min(region.oldEnd(), region.newEnd() + diagonal));
      int progress = 2 * x - diagonal - region.oldStart() - region.newStart();
      if (progress > bestProgress) {
        bestProgress = progress;
        best = new Split(x, x - diagonal, true, false);
      }
    }
    return best;
  }

  /** The furthest x reached on every second diagonal x - y from {@code low} to {@code high}. */
  private static final class Frontier {
    private final int[] positions;
    private final int unreachedX;
    private int baseDiagonal;
    private int low;
    private int high;

    Frontier(int distanceLimit, int unreachedX) {
      positions = new int[2 * distanceLimit + 3];
      this.unreachedX = unreachedX;
    }

    void startAt(int x, int y) {
      low = x - y;
      high = low;
      baseDiagonal = low - positions.length / 2;
      setX(low, x);
    }

    /** Switches to the diagonals of the next distance, staying inside {@code region}. */
    void widenRange(Edit region) {
      if (low > region.oldStart() - region.newEnd()) {
        low--;
        setX(low - 1, unreachedX);
      } else {
        low++;
      }
      if (high < region.oldEnd() - region.newStart()) {
        high++;
        setX(high + 1, unreachedX);
      } else {
        high--;
      }
    }

    boolean hasDiagonal(int diagonal) {
      return diagonal >= low && diagonal <= high && ((diagonal - low) & 1) == 0;
    }

    int getX(int diagonal) {
      return positions[diagonal - baseDiagonal];
    }

    void setX(int diagonal, int x) {
      positions[diagonal - baseDiagonal] = x;
    }
  }
}
