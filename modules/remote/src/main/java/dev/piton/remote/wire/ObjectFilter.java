package dev.piton.remote.wire;

import dev.piton.model.PitonException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The filter of a partial clone. It never omits an object that the client names.
 *
 * @param blobLimitBytes a blob is sent if it is smaller
 * @param depthLimit a tree or blob is sent if its depth is lower; the root has depth 0
 */
public record ObjectFilter(long blobLimitBytes, int depthLimit) {
  public static final ObjectFilter NONE = new ObjectFilter(Long.MAX_VALUE, Integer.MAX_VALUE);

  public static final ObjectFilter BLOBLESS = new ObjectFilter(0, Integer.MAX_VALUE);

  private static final Pattern SIMPLE =
      Pattern.compile("blob:none|blob:limit=([0-9]{1,18})([kmgKMG]?)|tree:([0-9]{1,9})");

  /** Throws INVALID_REQUEST for a kind that is not supported. */
  static ObjectFilter parse(String specification) {
    if (!specification.startsWith("combine:")) {
      return parseSimple(specification);
    }
    ObjectFilter filter = NONE;
    for (String part : specification.substring("combine:".length()).split("\\+", -1)) {
      ObjectFilter next = parseSimple(part.replaceAll("%3[aA]", ":").replaceAll("%3[dD]", "="));
      filter =
          new ObjectFilter(
              Math.min(filter.blobLimitBytes, next.blobLimitBytes),
              Math.min(filter.depthLimit, next.depthLimit));
    }
    return filter;
  }

  private static ObjectFilter parseSimple(String specification) {
    Matcher matcher = SIMPLE.matcher(specification);
    if (!matcher.matches()) {
      throw PitonException.invalidRequest(
          "filter=%s is not blob:none, blob:limit=SIZE or tree:DEPTH; the URL /git/paths/PATHS.git selects paths"
              .formatted(PitonException.quoteValue(specification)));
    }
    if (matcher.group(3) != null) {
      return new ObjectFilter(Long.MAX_VALUE, Integer.parseInt(matcher.group(3)));
    }
    if (matcher.group(1) == null) {
      return BLOBLESS;
    }
    String unit = matcher.group(2).toLowerCase(Locale.ROOT);
    int shift = unit.isEmpty() ? 0 : 10 * (1 + "kmg".indexOf(unit));
    long limit = Math.min(Long.parseLong(matcher.group(1)), (Long.MAX_VALUE - 1) >> shift);
    return new ObjectFilter(limit << shift, Integer.MAX_VALUE);
  }
}
