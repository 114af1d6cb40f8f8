package dev.piton.query.grep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.function.IntUnaryOperator;

/** Decides whether any line of one text may match, without locating it. Not thread-safe. */
final class LineScreen {
  private static final int LANE_COUNT = 4;
  private static final int STEP_BYTES = 1024;
  private static final int MAX_TRANSITION_COUNT = 2048;

  /** A run is too common once its lines exceed this many bytes and a quarter of the text so far. */
  private static final int MIN_COMMON_RUN_BYTES = 256;

  private final LineMatcher matcher;
  private final Prefilter prefilter;
  private final byte[] content;

  /** {@code content}, one byte per char. */
  private final String text;

  private final long transitionLimit;

  LineScreen(LineMatcher matcher, Prefilter prefilter, byte[] content) {
    this.matcher = matcher;
    this.prefilter = prefilter;
    this.content = content;
    text = new String(content, ISO_8859_1);
    transitionLimit = matcher.getComputedTransitionCount() + MAX_TRANSITION_COUNT;
  }

  boolean mayMatch() {
    // The mark is no part of a file's first line, but it is of any other.
    if (text.startsWith(GrepScan.BYTE_ORDER_MARK)
        && mayMatchLine(GrepScan.BYTE_ORDER_MARK.length(), findLineEnd(0))) {
      return true;
    }
    RequiredRun run = prefilter.findRequiredRun();
    return run == null ? mayMatchWithoutRun() : mayMatchLinesWithRun(run);
  }

  private boolean mayMatchWithoutRun() {
    return (prefilter.hasLiterals() || text.indexOf('\r') >= 0)
        ? mayMatchCandidateLines()
        : mayMatchLanes();
  }

  private boolean mayMatchLinesWithRun(RequiredRun run) {
    int lineBytes = 0;
    for (int offset = run.findOffset(content, 0); offset < content.length; ) {
      int start = findLineStart(offset);
      int end = findLineEnd(offset);
      lineBytes += end - start;
      if (lineBytes > MIN_COMMON_RUN_BYTES + end / 4) {
        return mayMatchWithoutRun();
      } else if (mayMatchLine(start, end)) {
        return true;
      }
      offset = run.findOffset(content, end + 1);
    }
    return false;
  }

  private boolean mayMatchCandidateLines() {
    IntUnaryOperator candidates = prefilter.createCandidateFinder(text);
    for (int offset = candidates.applyAsInt(0); offset < content.length; ) {
      int end = findLineEnd(offset);
      if (mayMatchLine(findLineStart(offset), end)) {
        return true;
      }
      offset = end == content.length ? end : candidates.applyAsInt(end + 1);
    }
    return false;
  }

  private boolean mayMatchLanes() {
    int[] starts = new int[LANE_COUNT + 1];
    starts[LANE_COUNT] = content.length;
    int count = content.length;
    for (int lane = LANE_COUNT - 1; lane >= 0; lane--) {
      starts[lane] = findLineStart(content.length / LANE_COUNT * lane);
      count = Math.min(count, starts[lane + 1] - starts[lane]);
    }
    int skippedCount = matcher.skipInterleaved(content, starts, count);
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      int start = findLineStart(starts[lane] + skippedCount);
      int end = starts[lane + 1];
      if (start < end && mayMatchText(start, content[end - 1] == '\n' ? end - 1 : end)) {
        return true;
      }
    }
    return false;
  }

  private int findLineStart(int offset) {
    return text.lastIndexOf('\n', offset - 1) + 1;
  }

  private int findLineEnd(int offset) {
    int end = text.indexOf('\n', offset);
    return end < 0 ? content.length : end;
  }

  private boolean mayMatchLine(int start, int end) {
    return mayMatchText(start, end > start && content[end - 1] == '\r' ? end - 1 : end);
  }

  /** The range holds whole lines, without the terminator of the last. */
  private boolean mayMatchText(int start, int end) {
    matcher.startLine();
    for (int offset = start; offset < end; ) {
      int stepEnd =
          end - offset <= STEP_BYTES ? end : GrepScan.findStepEnd(content, offset + STEP_BYTES);
      matcher.consumeText(content, offset, stepEnd);
      if (matcher.hasMatched() || matcher.getComputedTransitionCount() > transitionLimit) {
        return true;
      }
      offset = stepEnd;
    }
    matcher.endLine();
    return matcher.hasMatched();
  }
}
