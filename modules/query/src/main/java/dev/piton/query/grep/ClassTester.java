package dev.piton.query.grep;

import com.google.re2j.Pattern;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tests a character against one class, once for all the instructions that have it. Properties and
 * case come from the JDK, because RE2/J's tables are those of Unicode 6.0. Not thread-safe.
 */
final class ClassTester implements IntPredicate {
  /** Loaded by the first pattern that ignores case. */
  private static final class CaseVariants {
    private static final int LAST_CASED_PLANE_END = 0x20000;

    /** By the result of {@link #foldCase}: the other characters that have it. */
    private static final Map<Integer, List<Integer>> VARIANTS =
        IntStream.range(0, LAST_CASED_PLANE_END)
            .filter(codePoint -> foldCase(codePoint) != codePoint)
            .boxed()
            .collect(Collectors.groupingBy(CaseVariants::foldCase));

    /** Unicode's simple case folding leaves the Turkish dotted and dotless I alone. */
    private static int foldCase(int codePoint) {
      return codePoint == 0x130 || codePoint == 0x131
          ? codePoint
          : Character.toLowerCase(Character.toUpperCase(codePoint));
    }

    static boolean matchesAnyCase(IntPredicate characters, int codePoint) {
      int folded = foldCase(codePoint);
      return characters.test(folded)
          || VARIANTS.getOrDefault(folded, List.of()).stream().anyMatch(characters::test);
    }
  }

  private final List<IntPredicate> items = new ArrayList<>();
  private final boolean isNegated;
  private int lastCodePoint = Automaton.END_OF_LINE;
  private boolean lastResult;

  ClassTester(Expression.CharacterClass characterClass) {
    isNegated = characterClass.isNegated();
    for (Expression.ClassItem item : characterClass.items()) {
      IntPredicate exact = compileItem(item.source());
      IntPredicate folded =
          characterClass.foldsCase()
              ? codePoint -> CaseVariants.matchesAnyCase(exact, codePoint)
              : exact;
      items.add(item.isNegated() ? folded.negate() : folded);
    }
  }

  private static IntPredicate compileItem(String source) {
    Predicate<String> pattern =
        source.startsWith("\\p") ? compileProperty(source) : Pattern.compile(source)::matches;
    return codePoint -> pattern.test(Character.toString(codePoint));
  }

  private static Predicate<String> compileProperty(String source) {
    String name = source.substring(2).replace("{", "").replace("}", "");
    // RE2's category C lacks the unassigned characters. "Yi" is the only script with a short name.
    String property =
        name.equals("C")
            ? "[\\p{Cc}\\p{Cf}\\p{Co}\\p{Cs}]"
            : (name.length() <= 2 && !name.equals("Yi") ? "\\p{gc=" : "\\p{sc=") + name + "}";
    try {
      return java.util.regex.Pattern.compile(property).asMatchPredicate();
    } catch (java.util.regex.PatternSyntaxException _) {
      // Neither a category nor a script, such as "Any".
      return Pattern.compile(source)::matches;
    }
  }

  @Override
  public boolean test(int codePoint) {
    if (codePoint != lastCodePoint) {
      lastCodePoint = codePoint;
      lastResult = items.stream().anyMatch(item -> item.test(codePoint)) != isNegated;
    }
    return lastResult;
  }
}
