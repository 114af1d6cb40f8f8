package dev.piton.history.grep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.Utf8;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * An RE2 pattern that is matched against single lines. The engine is far slower than a substring
 * search, so it sees only lines that contain a required literal. Not thread-safe.
 */
public final class LinePattern {
  private static final int MAX_PATTERN_BYTES = 1024;
  private static final int MAX_PROGRAM_SIZE = 2500;

  /** Bounds a line's length times the program's size, which is the engine's worst case. */
  private static final long MAX_LINE_COST = 1L << 29;

  private final Matcher matcher;
  private final long programSize;
  private final boolean foldsCase;

  /** The UTF-8 bytes of each literal, one per char, for the JDK's vectorized substring search. */
  private final List<String> literals;

  /** Throws INVALID_REQUEST for an invalid or too expensive {@code pattern}. */
  public LinePattern(String pattern) {
    Limits.checkLimit(
        "pattern length_bytes", Utf8.countBytes("pattern", pattern), MAX_PATTERN_BYTES);
    PatternAnalyzer analyzer = new PatternAnalyzer(pattern);
    PatternAnalyzer.Summary summary = analyzer.analyzeAlternatives();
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
    foldsCase = analyzer.isFoldingCase();
    literals =
        summary.literals().stream()
            .map(literal -> new String(literal.getBytes(UTF_8), ISO_8859_1))
            .toList();
  }

  private static PitonException createError(String pattern, String reason) {
    return PitonException.invalidRequest(
        "pattern=" + PitonException.quoteValue(pattern) + " is invalid: " + reason);
  }

  long getMaxLineBytes() {
    return MAX_LINE_COST / programSize;
  }

  boolean matchesLine(String line) {
    return matcher.reset(line).find();
  }

  /**
   * Returns a function from an offset to the first offset at or after it in a line that may match,
   * or {@code content.length} if there is none. Its arguments must not decrease.
   */
  IntUnaryOperator createCandidateFinder(byte[] content) {
    if (literals.isEmpty()) {
      return offset -> offset;
    }
    String text = new String(foldsCase ? toLowerCase(content) : content, ISO_8859_1);
    int[] occurrences = new int[literals.size()];
    Arrays.fill(occurrences, -1);
    return offset -> {
      int first = content.length;
      for (int index = 0; index < occurrences.length; index++) {
        if (occurrences[index] < offset) {
          int occurrence = text.indexOf(literals.get(index), offset);
          occurrences[index] = occurrence < 0 ? content.length : occurrence;
        }
        first = Math.min(first, occurrences[index]);
      }
      return first;
    };
  }

  private static byte[] toLowerCase(byte[] content) {
    byte[] lowercase = new byte[content.length];
    for (int offset = 0; offset < content.length; offset++) {
      int value = content[offset];
      // Branch-free, so that the loop is vectorized: both differences are negative for A to Z.
      lowercase[offset] = (byte) (value | (((('A' - 1 - value) & (value - 'Z' - 1)) >> 31) & 0x20));
    }
    return lowercase;
  }
}
