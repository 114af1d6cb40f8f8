package dev.piton.query.text;

import java.util.BitSet;

/**
 * Chooses among the equivalent positions of each run of changed lines in one file. A run can slide
 * by one line where its first line equals the line after it. Runs that meet are joined; then a run
 * is aligned with a change in the other file, or else placed by {@link IndentScore} or as low as
 * possible. Not thread-safe.
 */
final class HunkSlider {
  private static final int MAX_SCORED_POSITION_COUNT = 100;

  private final Lines lines;
  private final BitSet changed;
  private final BitSet otherChanged;
  private final boolean usesIndentation;

  // Invariant: the current run and the other file's run, which may be empty, follow the same
  // number of unchanged lines.
  private int start;
  private int end;
  private int otherStart;
  private int otherEnd;

  HunkSlider(Lines lines, BitSet changed, BitSet otherChanged, boolean usesIndentation) {
    this.lines = lines;
    this.changed = changed;
    this.otherChanged = otherChanged;
    this.usesIndentation = usesIndentation;
  }

  void slideHunks() {
    otherEnd = otherChanged.nextClearBit(0);
    for (start = changed.nextSetBit(0); start >= 0; start = changed.nextSetBit(end)) {
      for (int index = end; index < start; index++) {
        advanceOtherRun();
      }
      end = changed.nextClearBit(start);
      alignRun();
    }
  }

  private void alignRun() {
    int lineCount;
    int highestEnd;
    int alignedEnd;
    do {
      lineCount = end - start;
      slideUpTo(0);
      highestEnd = end;
      alignedEnd = otherEnd > otherStart ? end : -1;
      while (end < lines.getCount() && lines.isLineEqual(start, lines, end)) {
        changed.set(end);
        changed.clear(start++);
        end = changed.nextClearBit(end);
        advanceOtherRun();
        alignedEnd = otherEnd > otherStart ? end : alignedEnd;
      }
    } while (lineCount != end - start);
    if (alignedEnd >= 0) {
      slideUpTo(alignedEnd);
    } else if (usesIndentation && highestEnd < end) {
      slideUpTo(
          findBestEnd(
              Math.max(highestEnd, end - Math.min(lineCount + 1, MAX_SCORED_POSITION_COUNT))));
    }
  }

  private int findBestEnd(int highestEnd) {
    int bestEnd = highestEnd;
    IndentScore bestScore = null;
    for (int candidate = highestEnd; candidate <= end; candidate++) {
      IndentScore score = IndentScore.scoreHunk(lines, candidate - (end - start), candidate);
      if (bestScore == null || !score.isWorseThan(bestScore)) {
        bestScore = score;
        bestEnd = candidate;
      }
    }
    return bestEnd;
  }

  private void slideUpTo(int targetEnd) {
    while (end > targetEnd && start > 0 && lines.isLineEqual(start - 1, lines, end - 1)) {
      changed.set(start - 1);
      changed.clear(--end);
      start = changed.previousClearBit(start - 1) + 1;
      otherEnd = otherStart - 1;
      otherStart = otherChanged.previousClearBit(otherEnd - 1) + 1;
    }
  }

  private void advanceOtherRun() {
    otherStart = otherEnd + 1;
    otherEnd = otherChanged.nextClearBit(otherStart);
  }
}
