package dev.piton.cli.framework;

/** Renders users' text so that it cannot control a terminal or forge a line of output. */
public final class TerminalText {
  private TerminalText() {}

  /**
   * Returns {@code path} unchanged if it is unambiguous, and otherwise in double quotes with
   * backslash escapes.
   */
  public static String quotePath(Object path) {
    String text = path.toString();
    String escaped =
        escapeLine(text.replace("\\", "\\\\").replace("\"", "\\\"")).replace("\t", "\\t");
    boolean isPlain = escaped.equals(text) && !text.isEmpty() && text.strip().equals(text);
    return isPlain ? text : '"' + escaped + '"';
  }

  /** Escapes line breaks and every control character except tab. */
  public static String escapeLine(String text) {
    return escapeControlCharacters(text, false);
  }

  /** Escapes every control character except tab and line feed. CRLF becomes a line feed. */
  public static String escapeText(String text) {
    return escapeControlCharacters(text.replace("\r\n", "\n"), true);
  }

  private static String escapeControlCharacters(String text, boolean keepLineFeeds) {
    StringBuilder result = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      switch (character) {
        case '\t' -> result.append(character);
        case '\n' -> result.append(keepLineFeeds ? "\n" : "\\n");
        case '\r' -> result.append("\\r");
        default -> {
          if (isControlCharacter(character)) {
            result.append("\\u%04x".formatted((int) character));
          } else {
            result.append(character);
          }
        }
      }
    }
    return result.toString();
  }

  /** C0, DEL, C1, the line and paragraph separators, and the bidirectional overrides. */
  private static boolean isControlCharacter(char character) {
    return Character.isISOControl(character)
        || (character >= 0x2028 && character <= 0x202e)
        || (character >= 0x2066 && character <= 0x2069);
  }
}
