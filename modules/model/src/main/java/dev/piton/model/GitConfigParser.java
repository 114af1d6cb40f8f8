package dev.piton.model;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads Git's configuration syntax. Like Git, and unlike JGit, it returns the entries that precede
 * a syntax error. Not thread-safe.
 */
final class GitConfigParser {
  private static final Pattern BLANK = Pattern.compile("(?:[ \t\r\n]++|[#;][^\n]*+)*+");
  private static final Pattern SECTION =
      Pattern.compile("\\[([A-Za-z0-9.-]*+)(?:[ \t\r]++\"((?:[^\"\\\\\n]++|\\\\[^\n])*+)\")?]");
  private static final Pattern KEY = Pattern.compile("([A-Za-z][A-Za-z0-9-]*+)[ \t]*+([=\n])");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  /**
   * @param section with its subsection, after a dot
   * @param value null for a key without "="
   */
  record Entry(String section, String key, @Nullable String value) {}

  private final String text;
  private int position;
  private String section = "";

  /** Each char of {@code content} is one byte. */
  GitConfigParser(String content) {
    text = content.replace("\r\n", "\n") + "\n\n";
    position = text.startsWith("\u00ef\u00bb\u00bf") ? 3 : 0;
  }

  /** Returns null at the end, or at a syntax error. */
  @Nullable Entry readEntry() {
    matchNext(BLANK);
    for (Matcher header = matchNext(SECTION); header != null; header = matchNext(SECTION)) {
      section =
          header.group(1).toLowerCase(Locale.ROOT)
              + (header.group(2) == null
                  ? ""
                  : "." + ESCAPE.matcher(header.group(2)).replaceAll("$1"));
      matchNext(BLANK);
    }
    Matcher key = matchNext(KEY);
    if (key == null) {
      return null;
    }
    boolean hasValue = key.group(2).equals("=");
    String value = hasValue ? readValue() : null;
    return hasValue && value == null
        ? null
        : new Entry(section, key.group(1).toLowerCase(Locale.ROOT), value);
  }

  private @Nullable String readValue() {
    StringBuilder value = new StringBuilder();
    int trimmedLength = 0;
    boolean isQuoted = false;
    for (char next = text.charAt(position++); next != '\n'; next = text.charAt(position++)) {
      if (!isQuoted && (next == '#' || next == ';')) {
        position = text.indexOf('\n', position);
        continue;
      }
      if (!isQuoted && " \t\r".indexOf(next) >= 0) {
        value.append(value.isEmpty() ? "" : " ");
        continue;
      }
      if (next == '"') {
        isQuoted = !isQuoted;
      } else if (next != '\\') {
        value.append(next);
      } else if (text.charAt(position++) != '\n') {
        int index = "tbn\\\"".indexOf(text.charAt(position - 1));
        if (index < 0) {
          return null;
        }
        value.append("\t\b\n\\\"".charAt(index));
      }
      trimmedLength = value.length();
    }
    return isQuoted ? null : value.substring(0, trimmedLength);
  }

  private @Nullable Matcher matchNext(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(position, text.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    position = matcher.end();
    return matcher;
  }
}
