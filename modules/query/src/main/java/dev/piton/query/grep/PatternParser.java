package dev.piton.query.grep;

import dev.piton.query.grep.Expression.Assertion;
import dev.piton.query.grep.Expression.Repetition;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the structure of an RE2 pattern, whose syntax tree RE2/J does not expose. The result is
 * arbitrary for an invalid pattern, which RE2/J then rejects. Not thread-safe.
 */
final class PatternParser {
  private static final Pattern REPETITION =
      Pattern.compile(
          "(?:([*+?])|\\{(0|[1-9][0-9]{0,8})(?:,(0|[1-9][0-9]{0,8}|))?\\})\\??", Pattern.DOTALL);
  private static final Pattern GROUP_PREFIX =
      Pattern.compile("\\?(?:P?<[^>]*>|([a-zA-Z]*)-?([a-zA-Z]*)([:)]))");
  private static final Pattern ESCAPED_PUNCTUATION = Pattern.compile("\\\\(\\p{Punct})");
  private static final Pattern NAMED_CLASS =
      Pattern.compile("\\\\(?:[dDsSwW]|[pP](?:\\{[^}]*\\}|.))");
  private static final Pattern POSIX_CLASS = Pattern.compile("\\[:\\^?[a-z]+:\\]");
  private static final Pattern CHARACTER =
      Pattern.compile("\\\\(?:x\\{[^}]*\\}|x..|[0-7]{1,3}|.)|.", Pattern.DOTALL);

  /**
   * {@code checkedSyntax} is the pattern with another class for each {@code \C}, which RE2/J lacks.
   */
  record Result(Expression expression, String checkedSyntax) {}

  private final String pattern;
  private final StringBuilder checkedSyntax;
  private int position;

  /** The flags m, s and U do not affect whether a single line matches. */
  private boolean foldsCase;

  private PatternParser(String pattern) {
    this.pattern = pattern;
    checkedSyntax = new StringBuilder(pattern);
  }

  static Result parsePattern(String pattern) {
    PatternParser parser = new PatternParser(pattern);
    return new Result(parser.parseAlternatives(), parser.checkedSyntax.toString());
  }

  /** Consumes alternatives up to a closing parenthesis or the end. */
  private Expression parseAlternatives() {
    List<Expression> branches = new ArrayList<>();
    do {
      branches.add(parseSequence());
    } while (consumeText("|"));
    return new Expression.Alternatives(branches);
  }

  private Expression parseSequence() {
    List<Expression> items = new ArrayList<>();
    while (position < pattern.length() && "|)".indexOf(pattern.charAt(position)) < 0) {
      MatchResult repetition = items.isEmpty() ? null : consumeMatch(REPETITION);
      if (repetition != null) {
        items.add(createRepetition(items.removeLast(), repetition));
      } else {
        parseItems(items);
      }
    }
    return new Expression.Sequence(items);
  }

  private static Expression createRepetition(Expression item, MatchResult repetition) {
    String operator = repetition.group(1);
    if (operator != null) {
      return new Repetition(
          item, operator.equals("+") ? 1 : 0, operator.equals("?") ? 1 : Repetition.UNBOUNDED);
    }
    int minCount = Integer.parseInt(repetition.group(2));
    String maxDigits = repetition.group(3);
    return new Repetition(
        item,
        minCount,
        maxDigits == null
            ? minCount
            : maxDigits.isEmpty() ? Repetition.UNBOUNDED : Integer.parseInt(maxDigits));
  }

  /** Adds no item for a flag group or an empty quotation, which a repetition skips. */
  private void parseItems(List<Expression> items) {
    if (consumeText("\\Q")) {
      while (position < pattern.length() && !consumeText("\\E")) {
        items.add(parseLiteral());
      }
    } else if (consumeText("(")) {
      parseGroup(items);
    } else {
      items.add(parseAtom());
    }
  }

  private void parseGroup(List<Expression> items) {
    boolean outerFoldsCase = foldsCase;
    MatchResult prefix = consumeMatch(GROUP_PREFIX);
    if (prefix != null && prefix.group(3) != null) {
      foldsCase = (foldsCase || prefix.group(1).contains("i")) && !prefix.group(2).contains("i");
      if (prefix.group(3).equals(")")) {
        return;
      }
    }
    items.add(parseAlternatives());
    consumeText(")");
    foldsCase = outerFoldsCase;
  }

  private Expression parseAtom() {
    int start = position;
    if (consumeText("^") || consumeText("\\A")) {
      return Assertion.LINE_START;
    } else if (consumeText("$") || consumeText("\\z")) {
      return Assertion.LINE_END;
    } else if (consumeText("\\b")) {
      return Assertion.WORD_BOUNDARY;
    } else if (consumeText("\\B")) {
      return Assertion.NO_WORD_BOUNDARY;
    } else if (consumeText("\\C")) {
      checkedSyntax.setCharAt(position - 1, 'd');
      return new Expression.AnyByte();
    } else if (consumeMatch(ESCAPED_PUNCTUATION) != null) {
      return new Expression.Literal(pattern.charAt(position - 1));
    } else if (consumeText("[")) {
      return parseBracketExpression();
    } else if (".\\".indexOf(pattern.charAt(position)) < 0) {
      return parseLiteral();
    } else if (consumeMatch(NAMED_CLASS) != null) {
      return new Expression.CharacterClass(
          List.of(createNamedItem(pattern.substring(start, position))), false, foldsCase);
    }
    consumeMatch(CHARACTER);
    return createClass(pattern.substring(start, position));
  }

  private Expression parseLiteral() {
    int codePoint = pattern.codePointAt(position);
    position += Character.charCount(codePoint);
    return foldsCase
        ? createClass("\\x{" + Integer.toHexString(codePoint) + "}")
        : new Expression.Literal(codePoint);
  }

  private Expression createClass(String source) {
    return new Expression.CharacterClass(
        List.of(new Expression.ClassItem(source, false)), false, foldsCase);
  }

  /** Separates the negation from a match of {@link #NAMED_CLASS} or {@link #POSIX_CLASS}. */
  private static Expression.ClassItem createNamedItem(String source) {
    char letter = source.charAt(1);
    String positive =
        source.substring(0, 1)
            + Character.toLowerCase(letter)
            + source.substring(2).replace("^", "");
    return new Expression.ClassItem(
        letter == ':' ? "[" + positive + "]" : positive,
        Character.isUpperCase(letter) != source.contains("^"));
  }

  private Expression parseBracketExpression() {
    boolean isNegated = consumeText("^");
    List<Expression.ClassItem> items = new ArrayList<>();
    StringBuilder ranges = new StringBuilder();
    do {
      int start = position;
      if (consumeMatch(POSIX_CLASS) != null || consumeMatch(NAMED_CLASS) != null) {
        items.add(createNamedItem(pattern.substring(start, position)));
      } else {
        ranges.append(parseRangeBound());
        // The end of a range is one character, even if it looks like the start of a named class.
        if (!pattern.startsWith("-]", position) && consumeText("-")) {
          ranges.append('-').append(parseRangeBound());
        }
      }
    } while (position < pattern.length() && !consumeText("]"));
    if (!ranges.isEmpty()) {
      items.add(new Expression.ClassItem("[" + ranges + "]", false));
    }
    return new Expression.CharacterClass(items, isNegated, foldsCase);
  }

  /** Returns the next character in a form that means the same at any position in brackets. */
  private String parseRangeBound() {
    MatchResult character = consumeMatch(CHARACTER);
    String text = character == null ? "" : character.group();
    return text.length() == 1 && "^-[]".contains(text) ? "\\" + text : text;
  }

  private boolean consumeText(String text) {
    boolean isPresent = pattern.startsWith(text, position);
    position += isPresent ? text.length() : 0;
    return isPresent;
  }

  private @Nullable MatchResult consumeMatch(Pattern token) {
    Matcher matcher = token.matcher(pattern).region(position, pattern.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    position = matcher.end();
    return matcher;
  }
}
