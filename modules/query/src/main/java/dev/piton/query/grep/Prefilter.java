package dev.piton.query.grep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lines that may match a pattern with the JDK's vectorized substring search, which is
 * many times faster than the automaton. Immutable.
 */
final class Prefilter {
  // A search takes at most the text's length times the literals' total length.
  private static final int MAX_LITERAL_COUNT = 16;
  private static final int MAX_LITERAL_BYTES = 16;

  /** Every match contains one of these, one byte per char; with none, any line may match. */
  private final List<String> literals;

  private final @Nullable RequiredRun run;

  Prefilter(Expression expression) {
    literals = findLiterals(expression);
    run = literals.isEmpty() ? RequiredRun.findRarestRun(expression) : null;
  }

  /** Returns null if there is none, or if there are literals. */
  @Nullable RequiredRun findRequiredRun() {
    return run;
  }

  /**
   * Returns a function from a line's offset in {@code text}, which has one byte per char, to the
   * first offset at or after it in a line that may match, or the text's length if there is none.
   * Its arguments must not decrease.
   */
  IntUnaryOperator createCandidateFinder(String text) {
    if (literals.isEmpty()) {
      return offset -> offset;
    }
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

  boolean hasLiterals() {
    return !literals.isEmpty();
  }

  private static List<String> findLiterals(Expression expression) {
    return switch (expression) {
      case Expression.Sequence(List<Expression> items) -> findSequenceLiterals(items);
      case Expression.Alternatives(List<Expression> branches) -> findBranchLiterals(branches);
      case Expression.Repetition repetition when repetition.minCount() > 0 ->
          findLiterals(repetition.item());
      default -> List.of();
    };
  }

  private static List<String> findBranchLiterals(List<Expression> branches) {
    List<String> literals = new ArrayList<>();
    for (Expression branch : branches) {
      if (!literals.addAll(findLiterals(branch)) || literals.size() > MAX_LITERAL_COUNT) {
        return List.of();
      }
    }
    return literals;
  }

  private static List<String> findSequenceLiterals(List<Expression> items) {
    List<String> best = List.of();
    StringBuilder run = new StringBuilder();
    for (Expression item : items) {
      List<String> literals;
      // U+FFFD also matches malformed bytes.
      if (item instanceof Expression.Literal(int codePoint)
          && codePoint != Automaton.REPLACEMENT_CHARACTER) {
        run.append(new String(Character.toString(codePoint).getBytes(UTF_8), ISO_8859_1));
        literals = List.of(run.substring(Math.max(0, run.length() - MAX_LITERAL_BYTES)));
      } else {
        run.setLength(0);
        literals = findLiterals(item);
      }
      best = getMinLength(literals) >= getMinLength(best) ? literals : best;
    }
    return best;
  }

  private static int getMinLength(List<String> literals) {
    return literals.stream().mapToInt(String::length).min().orElse(0);
  }
}
