package dev.piton.query.text;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The linear-space search of Myers, "An O(ND) Difference Algorithm and Its Variations". Past a
 * fixed edit distance it splits at the furthest point reached, so time is linear in the input
 * whatever the content. Not thread-safe.
 */
final class MyersSearch {
  private static final int MAX_DISTANCE = 256;
  private static final int MIN_DISTANCE = 16;

  /** Bounds the product of the line count and the distance limit. */
  private static final int WORK_BUDGET = 1 << 28;

  private record Point(int x, int y) {}

  private final int[] oldIds;
  private final int[] newIds;
  private final BitSet deleted = new BitSet();
  private final BitSet inserted = new BitSet();
  private final int distanceLimit;
  private final Frontier forward;
  private final Frontier backward;

  /** Compares the first {@code oldCount} old ids with the first {@code newCount} new ids. */
  MyersSearch(int[] oldIds, int oldCount, int[] newIds, int newCount) {
    this.oldIds = oldIds;
    this.newIds = newIds;
    distanceLimit = Math.clamp(WORK_BUDGET / (oldCount + newCount + 1), MIN_DISTANCE, MAX_DISTANCE);
    forward = new Frontier(distanceLimit, -1);
    backward = new Frontier(distanceLimit, Integer.MAX_VALUE);
    Deque<Edit> regions = new ArrayDeque<>(List.of(new Edit(0, oldCount, 0, newCount)));
    while (!regions.isEmpty()) {
      Edit region = trimRegion(oldIds, newIds, regions.pop());
      if (region.oldStart() == region.oldEnd() || region.newStart() == region.newEnd()) {
        deleted.set(region.oldStart(), region.oldEnd());
        inserted.set(region.newStart(), region.newEnd());
      } else {
        Point split = findSplit(region);
        regions.push(new Edit(split.x, region.oldEnd(), split.y, region.newEnd()));
        regions.push(new Edit(region.oldStart(), split.x, region.newStart(), split.y));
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

  private Point findSplit(Edit region) {
    forward.startAt(region.oldStart(), region.newStart());
    backward.startAt(region.oldEnd(), region.newEnd());
    for (int distance = 1; distance <= distanceLimit; distance++) {
      Point overlap = advanceForward(region);
      if (overlap == null) {
        overlap = advanceBackward(region);
      }
      if (overlap != null) {
        return overlap;
      }
    }
    return findFurthestPoint(region);
  }

  private @Nullable Point advanceForward(Edit region) {
    forward.widenRange(region);
    for (int diagonal = forward.high; diagonal >= forward.low; diagonal -= 2) {
      int x = Math.max(forward.getX(diagonal - 1) + 1, forward.getX(diagonal + 1));
      while (x < region.oldEnd()
          && x - diagonal < region.newEnd()
          && oldIds[x] == newIds[x - diagonal]) {
        x++;
      }
      forward.setX(diagonal, x);
      if (backward.hasDiagonal(diagonal) && backward.getX(diagonal) <= x) {
        return new Point(x, x - diagonal);
      }
    }
    return null;
  }

  private @Nullable Point advanceBackward(Edit region) {
    backward.widenRange(region);
    for (int diagonal = backward.high; diagonal >= backward.low; diagonal -= 2) {
      int x = Math.min(backward.getX(diagonal - 1), backward.getX(diagonal + 1) - 1);
      while (x > region.oldStart()
          && x - diagonal > region.newStart()
          && oldIds[x - 1] == newIds[x - diagonal - 1]) {
        x--;
      }
      backward.setX(diagonal, x);
      if (forward.hasDiagonal(diagonal) && x <= forward.getX(diagonal)) {
        return new Point(x, x - diagonal);
      }
    }
    return null;
  }

  private Point findFurthestPoint(Edit region) {
    Point best = new Point(region.oldStart(), region.newStart());
    int bestProgress = 0;
    for (int diagonal = backward.high; diagonal >= backward.low; diagonal -= 2) {
      int x =
          Math.max(
              backward.getX(diagonal), Math.max(region.oldStart(), region.newStart() + diagonal));
      int progress = region.oldEnd() + region.newEnd() - (2 * x - diagonal);
      if (progress > bestProgress) {
        bestProgress = progress;
        best = new Point(x, x - diagonal);
      }
    }
    for (int diagonal = forward.high; diagonal >= forward.low; diagonal -= 2) {
      int x =
          Math.min(forward.getX(diagonal), Math.min(region.oldEnd(), region.newEnd() + diagonal));
      int progress = 2 * x - diagonal - region.oldStart() - region.newStart();
      if (progress > bestProgress) {
        bestProgress = progress;
        best = new Point(x, x - diagonal);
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
