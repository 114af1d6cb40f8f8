package dev.piton.query.glob;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.model.RepositoryPath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One file of gitattributes(5), with one byte per char. Immutable. */
public final class AttributesFile {
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";
  private static final String MACRO_PREFIX = "[attr]";
  private static final int MAX_LINE_BYTES = 2047;
  private static final Pattern PATH_PATTERN =
      Pattern.compile(
          "[ \t\r]*+(?:\"((?:[^\"\\\\]|\\\\[abtnvfr\"\\\\]|\\\\[0-3][0-7]{2})*+)\"|([^# \t\r][^ \t\r]*+))");
  private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3}|.)");
  private static final Pattern WORD = Pattern.compile("[^ \t\r]+");
  private static final Pattern ASSIGNMENT =
      Pattern.compile("([-!]?)([\\w.][-\\w.]*)(=.*)?", Pattern.DOTALL);

  public static final AttributesFile EMPTY = new AttributesFile(new byte[0]);

  /** {@code state} is "" for set, "-" for unset, "!" for unspecified, or "=" and a value. */
  private record Assignment(String name, String state) {}

  private record Rule(GitPattern pattern, List<Assignment> assignments) {}

  private static final Map<String, List<Assignment>> BUILT_IN_MACROS =
      Map.of(
          "binary",
          List.of(
              new Assignment("diff", "-"),
              new Assignment("merge", "-"),
              new Assignment("text", "-")));

  private final List<Rule> rules = new ArrayList<>();
  private final Map<String, List<Assignment>> macros = new HashMap<>();

  public AttributesFile(byte[] content) {
    String text = new String(content, ISO_8859_1);
    for (String line :
        text.substring(text.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length() : 0)
            .split("\n", -1)) {
      if (line.length() <= MAX_LINE_BYTES) {
        parseLine(line);
      }
    }
  }

  /** Returns a file with only the macros of {@code files}, of which the last has precedence. */
  public static AttributesFile combineMacros(List<AttributesFile> files) {
    AttributesFile combined = new AttributesFile(new byte[0]);
    files.forEach(file -> combined.macros.putAll(file.macros));
    return combined;
  }

  /** Ignores a line that is malformed or has a negative pattern, as Git does. */
  private void parseLine(String line) {
    Matcher start = PATH_PATTERN.matcher(line);
    if (!start.lookingAt()) {
      return;
    }
    String pattern = start.group(1) == null ? start.group(2) : unescapeText(start.group(1));
    List<Assignment> assignments = new ArrayList<>();
    for (Matcher word = WORD.matcher(line.substring(start.end())); word.find(); ) {
      Matcher parts = ASSIGNMENT.matcher(word.group());
      if (!parts.matches()) {
        return;
      }
      boolean hasValue = parts.group(1).isEmpty() && parts.group(3) != null;
      assignments.add(new Assignment(parts.group(2), parts.group(hasValue ? 3 : 1)));
    }
    if (pattern.startsWith(MACRO_PREFIX)) {
      macros.put(pattern.substring(MACRO_PREFIX.length()), assignments);
    } else if (!pattern.startsWith("!")) {
      rules.add(new Rule(new GitPattern(pattern), assignments));
    }
  }

  private static String unescapeText(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(escape -> {
          String code = escape.group(1);
          int value =
              code.length() == 3
                  ? Integer.parseInt(code, 8)
                  : "\007\b\t\n\013\f\r\"\\".charAt("abtnvfr\"\\".indexOf(code));
          return Matcher.quoteReplacement(Character.toString(value));
        });
  }

  /**
   * Adds the attributes of {@code path} that {@code states} lacks; the last assignment wins. This
   * file is in {@code directory}, and only {@code rootFile} defines macros.
   */
  public void fillStates(
      RepositoryPath directory,
      RepositoryPath path,
      AttributesFile rootFile,
      Map<String, String> states) {
    String relativePath =
        new String(path.toBytes(), ISO_8859_1)
            .substring(directory.isRoot() ? 0 : directory.toBytes().length + 1);
    Deque<Assignment> pending = new ArrayDeque<>();
    rules.stream()
        .filter(rule -> rule.pattern.matchesPath(relativePath, false))
        .forEach(rule -> pending.addAll(rule.assignments));
    while (!pending.isEmpty()) {
      Assignment assignment = pending.removeLast();
      if (states.putIfAbsent(assignment.name, assignment.state) == null
          && assignment.state.isEmpty()) {
        pending.addAll(
            rootFile.macros.getOrDefault(
                assignment.name, BUILT_IN_MACROS.getOrDefault(assignment.name, List.of())));
      }
    }
  }
}
