package dev.piton.workspace.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.query.glob.GitPattern;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules of one {@code .gitignore}, read byte for byte as Git reads them. Immutable. */
final class IgnoreFile {
  /** In UTF-8, one byte per char. */
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  private record Rule(GitPattern pattern, boolean isNegated) {}

  private final List<Rule> rules = new ArrayList<>();

  IgnoreFile(byte[] content) {
    String text = new String(content, ISO_8859_1);
    for (String line :
        text.substring(text.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length() : 0)
            .split("\n", -1)) {
      String pattern = trimLine(line);
      if (!pattern.isEmpty() && !pattern.startsWith("#")) {
        boolean isNegated = pattern.startsWith("!");
        rules.add(new Rule(new GitPattern(pattern.substring(isNegated ? 1 : 0)), isNegated));
      }
    }
  }

  /** Removes one final CR or everything from a NUL, then trailing spaces that are not escaped. */
  private static String trimLine(String line) {
    int nulIndex = line.indexOf(0);
    int end = nulIndex >= 0 ? nulIndex : line.length() - (line.endsWith("\r") ? 1 : 0);
    int keptLength = 0;
    for (int index = 0; index < end; index++) {
      if (line.charAt(index) != ' ') {
        index += line.charAt(index) == '\\' ? 1 : 0;
        keptLength = Math.min(end, index + 1);
      }
    }
    return line.substring(0, keptLength);
  }

  /**
   * Returns whether the last matching rule ignores {@code path}, or null if none matches. {@code
   * path} is relative to this file's directory, and has one byte per char.
   */
  @Nullable Boolean findVerdict(String path, boolean isDirectory) {
    for (Rule rule : rules.reversed()) {
      if (rule.pattern.matchesPath(path, isDirectory)) {
        return !rule.isNegated;
      }
    }
    return null;
  }
}
