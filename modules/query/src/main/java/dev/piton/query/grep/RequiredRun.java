package dev.piton.query.grep;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive characters of one class that every match contains, as in {@code [0-9a-f]{40}}. A
 * search for them reads about one byte in their count. Immutable.
 */
final class RequiredRun {
  /** A search for a shorter run is no faster than the automaton. */
  private static final int MIN_LENGTH = 4;

  private static final int ASCII_COUNT = 128;

  /**
   * By byte, 1 for a member and otherwise 0. Every byte of a non-ASCII character counts as a
   * member.
   */
  private final byte[] membership = new byte[256];

  private final int length;

  private RequiredRun(IntPredicate characters, int length) {
    this.length = length;
    for (int value = 0; value < membership.length; value++) {
      boolean isMember = value >= ASCII_COUNT || (value != '\n' && characters.test(value));
      membership[value] = (byte) (isMember ? 1 : 0);
    }
  }

  /** Returns the run that is least likely in random text, or null. */
  static @Nullable RequiredRun findRarestRun(Expression expression) {
    return listRuns(expression)
        .min(Comparator.comparingDouble(RequiredRun::estimateLogProbability))
        .orElse(null);
  }

  private static Stream<RequiredRun> listRuns(Expression expression) {
    return switch (expression) {
      case Expression.Sequence(List<Expression> items) ->
          items.stream().flatMap(RequiredRun::listRuns);
      case Expression.Alternatives(List<Expression> branches) when branches.size() == 1 ->
          listRuns(branches.getFirst());
      case Expression.Repetition(Expression.CharacterClass item, int minCount, int _)
          when minCount >= MIN_LENGTH ->
          Stream.of(new RequiredRun(new ClassTester(item), minCount));
      case Expression.Repetition repetition when repetition.minCount() > 0 ->
          listRuns(repetition.item());
      default -> Stream.empty();
    };
  }

  private double estimateLogProbability() {
    int memberCount = IntStream.range(0, ASCII_COUNT).map(value -> membership[value]).sum();
    return length * Math.log((memberCount + 1.0) / (ASCII_COUNT + 1));
  }

  /** Returns the offset of the first run at or after {@code start}, or the content's length. */
  int findOffset(byte[] content, int start) {
    // Each run has two adjacent bytes at a probe. The stride is fixed, so the loads overlap, and
    // one
    // branch for both bytes is predictable even if single members are common.
    int stride = length - 1;
    for (int probe = start + stride; probe < content.length; probe += stride) {
      if ((membership[content[probe] & 0xff] & membership[content[probe - 1] & 0xff]) != 0) {
        int first = probe - 1;
        while (first > start && membership[content[first - 1] & 0xff] != 0) {
          first--;
        }
        int end = probe + 1;
        while (end - first < length
            && end < content.length
            && membership[content[end] & 0xff] != 0) {
          end++;
        }
        if (end - first >= length) {
          return first;
        }
      }
    }
    return content.length;
  }
}
