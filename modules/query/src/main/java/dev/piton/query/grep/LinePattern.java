package dev.piton.query.grep;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.Utf8;
import dev.piton.query.narrow.TextCondition;

/** An RE2 pattern that is matched against single lines, and its prefilter. Not thread-safe. */
public final class LinePattern {
  private static final int MAX_PATTERN_BYTES = 1024;
  private static final int MAX_PROGRAM_SIZE = 2500;

  private final String source;
  private final Expression expression;
  private final LineMatcher matcher;
  private final Prefilter prefilter;

  /** Throws INVALID_REQUEST for an invalid or too expensive {@code pattern}. */
  public LinePattern(String pattern) {
    Limits.checkLimit(
        "pattern length_bytes", Utf8.countBytes("pattern", pattern), MAX_PATTERN_BYTES);
    PatternParser.Result parsed = PatternParser.parsePattern(pattern);
    source = pattern;
    expression = parsed.expression();
    if (expression.estimateSize() > MAX_PROGRAM_SIZE) {
      throw createError(
          pattern, "its repetitions expand to more than " + MAX_PROGRAM_SIZE + " instructions");
    }
    try {
      // RE2/J defines the syntax.
      Pattern.compile(parsed.checkedSyntax());
      matcher = new LineMatcher(new Automaton(expression));
    } catch (PatternSyntaxException e) {
      throw createError(pattern, e.getDescription());
    }
    prefilter = new Prefilter(expression);
  }

  /** Returns the pattern that matches exactly {@code text}. */
  public static String quoteLiteral(String text) {
    return text.replaceAll("[\\\\.+*?()|\\[\\]{}^$]", "\\\\$0");
  }

  private static PitonException createError(String pattern, String reason) {
    return PitonException.invalidRequest(
        "pattern=" + PitonException.quoteValue(pattern) + " is invalid: " + reason);
  }

  String getSource() {
    return source;
  }

  /** Returns what a file with a matching line contains, unless it has U+017F or U+212A. */
  public TextCondition deriveCondition() {
    return RequiredText.deriveCondition(expression);
  }

  /**
   * Returns false only if no line of {@code content} matches. It holds whole lines, and may begin a
   * file. The time is bounded, since an expensive pattern is assumed to match.
   */
  public boolean mayMatchLines(byte[] content) {
    return new LineScreen(matcher, prefilter, content).mayMatch();
  }

  LineMatcher getMatcher() {
    return matcher;
  }

  Prefilter getPrefilter() {
    return prefilter;
  }
}
