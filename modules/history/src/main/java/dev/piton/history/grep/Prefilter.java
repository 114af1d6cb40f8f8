package dev.piton.history.grep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Finds the lines that may match a pattern, many times faster than the engine. It uses the JDK's
 * vectorized substring search if the pattern has long literals, and otherwise the bit-parallel
 * Shift-And algorithm. Immutable.
 */
final class Prefilter {
  private static final int MIN_LITERAL_BYTES = 4;
  private static final int VALUE_COUNT = 256;

  /** Each factor's longest literal, one byte per char. */
  private final List<String> literals;

  // Bit N of each mask stands for class N of the concatenated factors.
  private final long[] advanceMasks = new long[VALUE_COUNT];
  private final long[] repeatMasks = new long[VALUE_COUNT];
  private long startMask;
  private long acceptMask;

  /** Every match contains one of {@code factors}; with none, any line may match. */
  Prefilter(List<List<ByteClass>> factors) {
    literals = factors.stream().map(Prefilter::findLongestLiteral).toList();
    int bitIndex = 0;
    for (List<ByteClass> factor : factors) {
      startMask |= 1L << bitIndex;
      for (ByteClass element :
          factor.subList(0, Math.min(factor.size(), Long.SIZE / factors.size()))) {
        long bit = 1L << bitIndex++;
        element.values().stream()
            .forEach(value -> {
              advanceMasks[value] |= bit;
              repeatMasks[value] |= element.isRepeated() ? bit : 0;
            });
      }
      acceptMask |= 1L << (bitIndex - 1);
    }
  }

  /**
   * Returns a function from a line's offset to the first offset at or after it in a line that may
   * match, or {@code content.length} if there is none. Its arguments must not decrease.
   */
  IntUnaryOperator createCandidateFinder(byte[] content) {
    if (literals.isEmpty()) {
      return offset -> offset;
    }
    return literals.stream().allMatch(literal -> literal.length() >= MIN_LITERAL_BYTES)
        ? createLiteralFinder(new String(content, ISO_8859_1))
        : offset -> findFactorEnd(content, offset);
  }

  private IntUnaryOperator createLiteralFinder(String text) {
    int[] occurrences = new int[literals.size()];
    Arrays.fill(occurrences, -1);
    return offset -> {
      int first = text.length();
      for (int index = 0; index < occurrences.length; index++) {
        if (occurrences[index] < offset) {
          int occurrence = text.indexOf(literals.get(index), offset);
          occurrences[index] = occurrence < 0 ? text.length() : occurrence;
        }
        first = Math.min(first, occurrences[index]);
      }
      return first;
    };
  }

  private int findFactorEnd(byte[] content, int startOffset) {
    long state = 0;
    for (int offset = startOffset; offset < content.length; offset++) {
      int value = content[offset] & 0xff;
      state = ((state << 1 | startMask) & advanceMasks[value]) | (state & repeatMasks[value]);
      if ((state & acceptMask) != 0) {
        return offset;
      }
    }
    return content.length;
  }

  private static String findLongestLiteral(List<ByteClass> factor) {
    String longest = "";
    StringBuilder run = new StringBuilder();
    for (ByteClass element : factor) {
      if (element.isLiteral()) {
        run.append((char) element.values().nextSetBit(0));
        longest = run.length() > longest.length() ? run.toString() : longest;
      } else {
        run.setLength(0);
      }
    }
    return longest;
  }
}
