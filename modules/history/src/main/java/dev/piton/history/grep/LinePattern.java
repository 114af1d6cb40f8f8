package dev.piton.history.grep;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.Utf8;
import org.jspecify.annotations.Nullable;

/** An RE2 pattern that is matched against single lines, and its prefilter. Not thread-safe. */
public final class LinePattern {
  private static final int MAX_PATTERN_BYTES = 1024;
  private static final String METACHARACTERS = "\\.+*?()|[]{}^$";
  private static final int MAX_PROGRAM_SIZE = 2500;

  /** Bounds a line's length times the program's size, which is the engine's worst case. */
  private static final long MAX_LINE_COST = 1L << 27;

  /** The pattern, if it has no metacharacter; a substring search is far faster than RE2/J. */
  private final @Nullable String literal;

  private final Matcher matcher;
  private final long programSize;
  private final Prefilter prefilter;

  /** Throws INVALID_REQUEST for an invalid or too expensive {@code pattern}. */
  public LinePattern(String pattern) {
    Limits.checkLimit(
        "pattern length_bytes", Utf8.countBytes("pattern", pattern), MAX_PATTERN_BYTES);
    PatternAnalyzer.Summary summary = new PatternAnalyzer(pattern).analyzeAlternatives();
    programSize = summary.size();
    if (programSize > MAX_PROGRAM_SIZE) {
      throw createError(
          pattern, "its repetitions expand to more than " + MAX_PROGRAM_SIZE + " instructions");
    }
    try {
      matcher = Pattern.compile(pattern).matcher("");
    } catch (PatternSyntaxException e) {
      throw createError(pattern, e.getDescription());
    }
    literal =
        pattern.chars().allMatch(character -> METACHARACTERS.indexOf(character) < 0)
            ? pattern
            : null;
    prefilter = new Prefilter(summary.factors());
  }

  private static PitonException createError(String pattern, String reason) {
    return PitonException.invalidRequest(
        "pattern=" + PitonException.quoteValue(pattern) + " is invalid: " + reason);
  }

  long getMaxLineBytes() {
    return MAX_LINE_COST / programSize;
  }

  boolean matchesLine(String line) {
    return literal != null ? line.contains(literal) : matcher.reset(line).find();
  }

  Prefilter getPrefilter() {
    return prefilter;
  }
}
