package dev.piton.query.text;

/**
 * How unnatural the boundaries of a hunk look, judged by blank lines and indentation. The features
 * and weights are those of Git's indent heuristic, so that both tools attribute a repeated line
 * alike.
 */
record IndentScore(int indent, int penalty) {
  private static final int NO_INDENT = -1;
  private static final int MAX_INDENT = 200;
  private static final int MAX_BLANK_COUNT = 20;
  private static final int TAB_WIDTH = 8;
  private static final int INDENT_WEIGHT = 60;
  private static final int START_OF_FILE_PENALTY = 1;
  private static final int END_OF_FILE_PENALTY = 21;
  private static final int BLANK_ABOVE_PENALTY = -30;
  private static final int BLANK_BELOW_PENALTY = -24;
  private static final int DEEPER_PENALTY = -4;
  private static final int DEEPER_WITH_BLANK_PENALTY = 10;
  private static final int SHALLOWER_WITH_BLANK_PENALTY = 17;
  private static final int BLOCK_START_PENALTY = 24;
  private static final int BLOCK_END_PENALTY = 23;

  /** A run of blank lines and the indent of the line that ends it. */
  private record Gap(int blankCount, int indent) {}

  static IndentScore scoreHunk(Lines lines, int start, int end) {
    IndentScore top = scoreBoundary(lines, start);
    IndentScore bottom = scoreBoundary(lines, end);
    return new IndentScore(top.indent + bottom.indent, top.penalty + bottom.penalty);
  }

  boolean isWorseThan(IndentScore other) {
    return INDENT_WEIGHT * Integer.signum(indent - other.indent) + penalty > other.penalty;
  }

  /** Scores the boundary above line {@code index}. */
  private static IndentScore scoreBoundary(Lines lines, int index) {
    boolean isAtEnd = index == lines.getCount();
    int ownIndent = isAtEnd ? NO_INDENT : measureIndent(lines, index);
    Gap above = measureGap(lines, index, -1);
    Gap below = measureGap(lines, index, 1);
    int blankCountBelow = ownIndent == NO_INDENT ? 1 + below.blankCount : 0;
    int indent = ownIndent == NO_INDENT ? below.indent : ownIndent;
    int penalty =
        (index == 0 ? START_OF_FILE_PENALTY : 0)
            + (isAtEnd ? END_OF_FILE_PENALTY : 0)
            + BLANK_ABOVE_PENALTY * above.blankCount
            + BLANK_BELOW_PENALTY * blankCountBelow;
    if (indent != NO_INDENT && above.indent != NO_INDENT && indent != above.indent) {
      if (above.blankCount + blankCountBelow > 0) {
        penalty += indent > above.indent ? DEEPER_WITH_BLANK_PENALTY : SHALLOWER_WITH_BLANK_PENALTY;
      } else if (indent > above.indent) {
        penalty += DEEPER_PENALTY;
      } else {
        penalty += below.indent > indent ? BLOCK_START_PENALTY : BLOCK_END_PENALTY;
      }
    }
    return new IndentScore(indent, penalty);
  }

  private static Gap measureGap(Lines lines, int origin, int step) {
    for (int blankCount = 0; blankCount < MAX_BLANK_COUNT; blankCount++) {
      int index = origin + step * (blankCount + 1);
      if (index < 0 || index >= lines.getCount()) {
        return new Gap(blankCount, NO_INDENT);
      }
      int indent = measureIndent(lines, index);
      if (indent != NO_INDENT) {
        return new Gap(blankCount, indent);
      }
    }
    return new Gap(MAX_BLANK_COUNT, 0);
  }

  private static int measureIndent(Lines lines, int index) {
    int column = 0;
    int startOffset = lines.getOffset(index);
    for (int offset = startOffset; offset < lines.getOffset(index + 1); offset++) {
      switch (lines.getContent()[offset]) {
        case ' ' -> column++;
        case '\t' -> column += TAB_WIDTH - column % TAB_WIDTH;
        case '\r', '\n' -> {}
        default -> {
          return column;
        }
      }
      if (Math.max(column, offset - startOffset) >= MAX_INDENT) {
        return MAX_INDENT;
      }
    }
    return NO_INDENT;
  }
}
