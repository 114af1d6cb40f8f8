package dev.piton.query.grep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.piton.query.narrow.TextCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives what a file must contain if a line of it matches an expression. A file with U+017F or
 * U+212A is exempt, since those fold to ASCII letters.
 *
 * @param strings if not null, every match is one of these, with one byte per char and ASCII in
 *     lowercase
 */
record RequiredText(@Nullable Set<String> strings, TextCondition condition) {
  private static final int MAX_STRING_COUNT = 16;
  private static final int MAX_CLASS_SIZE = 4;
  private static final RequiredText ANY_TEXT = new RequiredText(null, TextCondition.ALWAYS);

  /** One ASCII character by its code, or brackets with only printable ASCII and no escape. */
  private static final Pattern ASCII_ITEM =
      Pattern.compile("\\\\x\\{[0-7]?[0-9a-f]\\}|\\[[ -Z^-~]+\\]");

  static TextCondition deriveCondition(Expression expression) {
    return analyzeExpression(expression).condition;
  }

  private static RequiredText ofStrings(Set<String> strings) {
    return new RequiredText(
        strings, TextCondition.requireAny(strings.stream().map(TextCondition::ofLiteral).toList()));
  }

  private static RequiredText analyzeExpression(Expression expression) {
    return switch (expression) {
      // U+FFFD also matches malformed bytes.
      case Expression.Literal(int codePoint) ->
          codePoint == Automaton.REPLACEMENT_CHARACTER
              ? ANY_TEXT
              : ofStrings(Set.of(encodeCharacter(codePoint)));
      case Expression.CharacterClass characters -> analyzeClass(characters);
      case Expression.AnyByte _ -> ANY_TEXT;
      case Expression.Assertion _ -> ofStrings(Set.of(""));
      case Expression.Sequence(List<Expression> items) -> analyzeSequence(items);
      case Expression.Alternatives(List<Expression> branches) -> analyzeBranches(branches);
      case Expression.Repetition(Expression item, int minCount, int maxCount) ->
          minCount > 0
              ? new RequiredText(null, deriveCondition(item))
              : maxCount == 1
                  ? analyzeBranches(List.of(item, new Expression.Sequence(List.of())))
                  : ANY_TEXT;
    };
  }

  private static String encodeCharacter(int codePoint) {
    return new String(
        Character.toString(codePoint < 0x80 ? Character.toLowerCase(codePoint) : codePoint)
            .getBytes(UTF_8),
        ISO_8859_1);
  }

  private static RequiredText analyzeClass(Expression.CharacterClass characters) {
    if (characters.isNegated()
        || !characters.items().stream()
            .allMatch(item -> !item.isNegated() && ASCII_ITEM.matcher(item.source()).matches())) {
      return ANY_TEXT;
    }
    Set<String> strings = new TreeSet<>();
    IntStream.range(0, 0x80)
        .filter(new ClassTester(new Expression.CharacterClass(characters.items(), false, false)))
        .forEach(codePoint -> strings.add(encodeCharacter(codePoint)));
    return strings.size() <= MAX_CLASS_SIZE ? ofStrings(strings) : ANY_TEXT;
  }

  private static RequiredText analyzeBranches(List<Expression> branches) {
    List<TextCondition> conditions = new ArrayList<>();
    Set<String> strings = new TreeSet<>();
    boolean isExact = true;
    for (Expression branch : branches) {
      RequiredText text = analyzeExpression(branch);
      conditions.add(text.condition);
      isExact &= text.strings != null;
      strings.addAll(requireNonNullElse(text.strings, Set.of()));
    }
    return new RequiredText(
        isExact && strings.size() <= MAX_STRING_COUNT ? strings : null,
        TextCondition.requireAny(conditions));
  }

  private static RequiredText analyzeSequence(List<Expression> items) {
    List<TextCondition> conditions = new ArrayList<>();
    Set<String> run = Set.of("");
    for (Expression item : items) {
      RequiredText text = analyzeExpression(item);
      Set<String> next = text.strings;
      if (next != null && run.size() * next.size() <= MAX_STRING_COUNT) {
        run =
            run.stream()
                .flatMap(prefix -> next.stream().map(prefix::concat))
                .collect(Collectors.toSet());
      } else {
        conditions.add(ofStrings(run).condition);
        conditions.add(next == null ? text.condition : TextCondition.ALWAYS);
        run = requireNonNullElse(next, Set.of(""));
      }
    }
    if (conditions.isEmpty()) {
      return ofStrings(run);
    }
    conditions.add(ofStrings(run).condition);
    return new RequiredText(null, TextCondition.requireAll(conditions));
  }
}
