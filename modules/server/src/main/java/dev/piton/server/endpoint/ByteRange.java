package dev.piton.server.endpoint;

import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of a representation that a Range header selects; empty if it is unsatisfiable. */
record ByteRange(long offset, long lengthBytes) {
  static final ByteRange EMPTY = new ByteRange(0, 0);

  private static final Pattern SINGLE_RANGE =
      Pattern.compile("(?i)bytes= *([0-9]{0,40})-([0-9]{0,40})");

  /**
   * Returns null for a malformed header and for several ranges, which RFC 9110 lets a server
   * ignore.
   */
  static @Nullable ByteRange parse(String header, long sizeBytes) {
    Matcher matcher = SINGLE_RANGE.matcher(header);
    if (!matcher.matches() || (matcher.group(1).isEmpty() && matcher.group(2).isEmpty())) {
      return null;
    }
    long last = matcher.group(2).isEmpty() ? Long.MAX_VALUE : parseSaturating(matcher.group(2));
    if (matcher.group(1).isEmpty()) {
      long lengthBytes = Math.min(last, sizeBytes);
      return new ByteRange(sizeBytes - lengthBytes, lengthBytes);
    }
    long first = parseSaturating(matcher.group(1));
    return last < first
        ? null
        : new ByteRange(first, Math.max(0, Math.min(last, sizeBytes - 1) - first + 1));
  }

  private static long parseSaturating(String digits) {
    return new BigInteger(digits).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
  }
}
