package dev.piton.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;

/** Properties of a string's UTF-8 encoding, computed without encoding it. */
public final class Utf8 {
  /** The order of the encoded bytes. */
  public static final Comparator<String> ORDER = Utf8::compare;

  /** From this length, the JDK's vectorized operations are faster than a loop over units. */
  private static final int BLOCK_LENGTH = 128;

  private Utf8() {}

  /** Returns false for a short text, and for one so long that two copies of it would matter. */
  static boolean isLongAscii(String text) {
    return text.length() >= BLOCK_LENGTH
        && text.length() <= Limits.MAX_PATH_BYTES
        && new String(text.getBytes(UTF_8), ISO_8859_1).equals(text);
  }

  /**
   * Returns the encoded length; throws INVALID_REQUEST for an unpaired surrogate, which has no
   * encoding.
   */
  public static int countBytes(String parameter, String text) {
    int byteCount = text.length();
    if (isLongAscii(text)) {
      return byteCount;
    }
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      if (unit < 0x80) {
        continue;
      }
      byteCount += unit < 0x800 ? 1 : 2;
      if (Character.isSurrogate(unit)) {
        if (Character.isBmpCodePoint(text.codePointAt(index))) {
          throw PitonException.invalidRequest(
              parameter + " has an unpaired surrogate at index " + index);
        }
        index++;
      }
    }
    return byteCount;
  }

  /**
   * Compares by encoded bytes, except that '/' sorts first, so that a directory's paths are
   * contiguous.
   */
  public static int compare(String left, String right) {
    return compareRange(left, 0, left.length(), right);
  }

  /** As {@link #compare}, for {@code left} from {@code start} to {@code end}, exclusive. */
  static int compareRange(String left, int start, int end, String right) {
    int commonLength = Math.min(end - start, right.length());
    int index = 0;
    while (commonLength - index >= BLOCK_LENGTH
        && left.regionMatches(start + index, right, index, BLOCK_LENGTH)) {
      index += BLOCK_LENGTH;
    }
    for (; index < commonLength; index++) {
      char leftUnit = left.charAt(start + index);
      char rightUnit = right.charAt(index);
      if (leftUnit != rightUnit) {
        return getRank(leftUnit) - getRank(rightUnit);
      }
    }
    return end - start - right.length();
  }

  // A surrogate encodes a code point above every other UTF-16 unit.
  private static int getRank(char unit) {
    return unit == '/' ? -1 : Character.isSurrogate(unit) ? unit + 0x10000 : unit;
  }
}
