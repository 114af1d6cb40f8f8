package dev.piton.sim.html;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;

/** Builds HTML from constant templates, and escapes every value put into them. Not thread-safe. */
final class Markup {
  private static final MathContext DISPLAY_PRECISION = new MathContext(3);

  private final StringBuilder html = new StringBuilder();

  /**
   * Appends {@code template} with each {@code %s} replaced by a value. A {@link Markup} is inserted
   * as it is, a {@link Double} as a coordinate, and any other value as text that is safe in an
   * element and in a quoted attribute.
   */
  Markup append(String template, Object... values) {
    Object[] fragments = new Object[values.length];
    for (int index = 0; index < values.length; index++) {
      fragments[index] =
          switch (values[index]) {
            case Markup markup -> markup.html;
            case Double coordinate -> String.format(Locale.ROOT, "%.1f", coordinate);
            case Object text -> escapeText(text.toString());
          };
    }
    html.append(template.formatted(fragments)).append('\n');
    return this;
  }

  /** Appends a table, or nothing if it has no rows. */
  Markup appendTable(List<?> header, List<? extends List<?>> rows) {
    if (rows.isEmpty()) {
      return this;
    }
    append("<div class='scroll'><table><tr>");
    header.forEach(name -> append("<th>%s</th>", name));
    for (List<?> row : rows) {
      append("</tr><tr>");
      row.forEach(cell -> append("<td>%s</td>", cell));
    }
    return append("</tr></table></div>");
  }

  /** Returns three significant digits, without an exponent. */
  static String formatNumber(double value) {
    return BigDecimal.valueOf(value).round(DISPLAY_PRECISION).stripTrailingZeros().toPlainString();
  }

  private static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder();
    text.codePoints()
        .forEach(codePoint -> {
          if ("&<>\"'".indexOf(codePoint) >= 0) {
            escaped.append("&#").append(codePoint).append(';');
          } else {
            // UTF-8 cannot encode an unpaired surrogate, and a format character can reorder text.
            int type = Character.getType(codePoint);
            boolean isPrintable =
                type != Character.CONTROL
                    && type != Character.FORMAT
                    && type != Character.SURROGATE;
            escaped.appendCodePoint(isPrintable ? codePoint : 0xfffd);
          }
        });
    return escaped.toString();
  }

  @Override
  public String toString() {
    return html.toString();
  }
}
