package dev.piton.history.grep;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.BitSet;

/**
 * One byte out of {@code values}, or with {@code isRepeated} one or more. It matches the UTF-8 form
 * of at least what the pattern's element matches. The set is never modified.
 */
record ByteClass(BitSet values, boolean isRepeated) {
  private static final int ASCII_COUNT = 128;
  private static final Pattern MAY_EXCEED_ASCII =
      Pattern.compile("^\\.$|\\^|\\\\[pPxDWS0-7]|[^\\x00-\\x7f]");

  static ByteClass of(byte value) {
    BitSet values = new BitSet();
    values.set(value & 0xff);
    return new ByteClass(values, false);
  }

  /** Probes the engine with each ASCII character; {@code source} matches a single character. */
  static ByteClass probeElement(String source, boolean mayFoldCase) {
    BitSet values = new BitSet();
    try {
      Pattern element = Pattern.compile(mayFoldCase ? source + "|(?i)" + source : source);
      for (char unit = 0; unit < ASCII_COUNT; unit++) {
        values.set(unit, element.matches(String.valueOf(unit)));
      }
    } catch (PatternSyntaxException e) {
      // Compiling the whole pattern reports the error.
      values.set(0, ASCII_COUNT);
    }
    values.clear('\n');
    // The letters k and s fold to characters outside ASCII.
    boolean mayExceedAscii =
        MAY_EXCEED_ASCII.matcher(source).find()
            || (mayFoldCase && (values.get('k') || values.get('s')));
    values.set(ASCII_COUNT, 2 * ASCII_COUNT, mayExceedAscii);
    return new ByteClass(values, mayExceedAscii);
  }

  boolean isLiteral() {
    return !isRepeated && values.cardinality() == 1;
  }

  /** Returns roughly how many bits of information a match gives about ASCII text. */
  int estimateSelectivity() {
    return Integer.numberOfLeadingZeros(values.get(0, ASCII_COUNT).cardinality() | 1)
        - Integer.numberOfLeadingZeros(ASCII_COUNT - 1);
  }
}
