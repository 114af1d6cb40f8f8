package dev.piton.query.grep;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.PitonException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs an {@link Automaton} over a line, a part at a time, as a lazy DFA. The transitions are
 * cached in about 2 MiB, and forgotten when that is full. Not thread-safe.
 */
final class LineMatcher {
  private static final int ASCII_COUNT = 128;
  private static final int MAX_STATE_COUNT = 1024;
  private static final int MAX_OTHER_TRANSITION_COUNT = 16_384;

  // A state is named by the offset of its row in asciiTransitions. The column of LF ends the line,
  // and leads to a match or to the start of the next.
  private static final int UNKNOWN = -1;
  private static final int MATCHED_ROW = 0;
  private static final int START_ROW = ASCII_COUNT;

  private final Automaton automaton;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final List<BitSet> states = new ArrayList<>();
  private final Map<BitSet, Integer> rows = new HashMap<>();
  private final Map<Long, Integer> otherTransitions = new HashMap<>();
  private int[] asciiTransitions = new int[16 * ASCII_COUNT];
  private int row = START_ROW;
  private long computedTransitionCount;

  LineMatcher(Automaton automaton) {
    this.automaton = automaton;
    clearCache();
  }

  void startLine() {
    row = START_ROW;
  }

  BitSet getState() {
    return states.get(row / ASCII_COUNT);
  }

  /** Throws INVALID_REQUEST for a state of a larger automaton. */
  void setState(BitSet state) {
    if (!automaton.isValidState(state)) {
      throw PitonException.invalidRequest("cursor does not belong to a search of this pattern");
    }
    row = internState(state);
  }

  boolean hasMatched() {
    return row == MATCHED_ROW;
  }

  long getComputedTransitionCount() {
    return computedTransitionCount;
  }

  /**
   * Runs four texts in step, from the line starts {@code offsets}, which hides the latency of each
   * lookup. Returns how many of the {@code count} bytes of each had only cached transitions and no
   * match.
   */
  int skipInterleaved(byte[] content, int[] offsets, int count) {
    int[] transitions = asciiTransitions;
    int offset0 = offsets[0];
    int offset1 = offsets[1];
    int offset2 = offsets[2];
    int offset3 = offsets[3];
    int row0 = START_ROW;
    int row1 = START_ROW;
    int row2 = START_ROW;
    int row3 = START_ROW;
    for (int index = 0; index < count; index++) {
      int byte0 = content[offset0 + index];
      int byte1 = content[offset1 + index];
      int byte2 = content[offset2 + index];
      int byte3 = content[offset3 + index];
      if ((byte0 | byte1 | byte2 | byte3) < 0) {
        return index;
      }
      row0 = transitions[row0 + byte0];
      row1 = transitions[row1 + byte1];
      row2 = transitions[row2 + byte2];
      row3 = transitions[row3 + byte3];
      if (((row0 - 1) | (row1 - 1) | (row2 - 1) | (row3 - 1)) < 0) {
        return index;
      }
    }
    return count;
  }

  /** Consumes UTF-8 text, which starts and ends between characters. */
  void consumeText(byte[] content, int start, int end) {
    for (int offset = consumeCachedAscii(content, start, end);
        offset < end && !hasMatched();
        offset = consumeCachedAscii(content, offset, end)) {
      int runStart = offset++;
      if (content[runStart] >= 0) {
        consumeCodePoint(content[runStart]);
      } else {
        while (offset < end && content[offset] < 0) {
          offset++;
        }
        consumeNonAscii(ByteBuffer.wrap(content, runStart, offset - runStart));
      }
    }
  }

  private void consumeNonAscii(ByteBuffer bytes) {
    CharBuffer text = CharBuffer.allocate(bytes.remaining());
    while (bytes.hasRemaining()) {
      CoderResult result = decoder.reset().decode(bytes, text.clear(), true);
      text.flip().codePoints().forEachOrdered(this::consumeCodePoint);
      if (result.isError()) {
        consumeCodePoint(Automaton.MALFORMED + result.length());
        bytes.position(bytes.position() + result.length());
      }
    }
  }

  void endLine() {
    consumeCodePoint('\n');
  }

  /** Returns the offset of the first byte that it did not consume. */
  private int consumeCachedAscii(byte[] content, int start, int end) {
    int[] transitions = asciiTransitions;
    int currentRow = row;
    int offset = start;
    for (; offset < end && content[offset] >= 0; offset++) {
      int nextRow = transitions[currentRow + content[offset]];
      if (nextRow <= MATCHED_ROW) {
        break;
      }
      currentRow = nextRow;
    }
    row = currentRow;
    return offset;
  }

  private void consumeCodePoint(int codePoint) {
    int nextRow =
        codePoint < ASCII_COUNT
            ? asciiTransitions[row + codePoint]
            : otherTransitions.getOrDefault(getTransitionKey(codePoint), UNKNOWN);
    row = nextRow != UNKNOWN ? nextRow : computeTransition(codePoint);
  }

  private int computeTransition(int codePoint) {
    BitSet state = getState();
    if (states.size() >= MAX_STATE_COUNT || otherTransitions.size() >= MAX_OTHER_TRANSITION_COUNT) {
      clearCache();
      row = internState(state);
    }
    computedTransitionCount++;
    BitSet nextState =
        automaton.advanceState(state, codePoint == '\n' ? Automaton.END_OF_LINE : codePoint);
    int nextRow =
        codePoint == '\n' && !nextState.equals(Automaton.MATCHED_STATE)
            ? START_ROW
            : internState(nextState);
    if (codePoint < ASCII_COUNT) {
      asciiTransitions[row + codePoint] = nextRow;
    } else {
      otherTransitions.put(getTransitionKey(codePoint), nextRow);
    }
    return nextRow;
  }

  private long getTransitionKey(int codePoint) {
    return (long) codePoint * MAX_STATE_COUNT + row / ASCII_COUNT;
  }

  private int internState(BitSet state) {
    int newRow = states.size() * ASCII_COUNT;
    Integer knownRow = rows.putIfAbsent(state, newRow);
    if (knownRow != null) {
      return knownRow;
    }
    states.add(state);
    if (newRow == asciiTransitions.length) {
      asciiTransitions = Arrays.copyOf(asciiTransitions, 2 * newRow);
    }
    Arrays.fill(asciiTransitions, newRow, newRow + ASCII_COUNT, UNKNOWN);
    return newRow;
  }

  private void clearCache() {
    states.clear();
    rows.clear();
    otherTransitions.clear();
    internState(Automaton.MATCHED_STATE);
    internState(Automaton.START_STATE);
  }
}
