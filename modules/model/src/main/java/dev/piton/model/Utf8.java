package dev.piton.model;

import java.util.Comparator;

/** Properties of a string's UTF-8 encoding, computed without encoding it. */
public final class Utf8 {
  /** The order of the encoded bytes. */
  public static final Comparator<String> ORDER = Utf8::compare;

  private Utf8() {}

  /**
   * Returns the encoded length; throws INVALID_REQUEST for an unpaired surrogate, which has no
   * encoding.
   */
  public static int countBytes(String parameter, String text) {
    int byteCount = text.length();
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
    for (int index = 0; index < commonLength; index++) {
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
