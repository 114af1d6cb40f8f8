package dev.piton.query.glob;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Utf8;
import dev.piton.query.narrow.TextCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One pathspec of gitglossary(7), from the repository root. As in Git, its text also selects the
 * file or directory of exactly that name. Paths have one byte per char. Immutable.
 */
public final class Pathspec {
  private static final int MAX_LENGTH_BYTES = 1024;
  private static final Pattern MAGIC = Pattern.compile(":(?:\\(([^)]*)\\)|([!^/]*):?)");
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[\\\\]");
  private static final Pattern GAP =
      Pattern.compile("[" + GitPattern.NAME_GAP + GitPattern.PATH_GAP + "]");

  private enum Syntax {
    LITERAL,
    GLOB,
    /** Wildcards also match slashes. */
    PLAIN
  }

  private final boolean isExclusion;
  private final RepositoryPath path;

  /** The text and a slash, or empty for the root. */
  private final String literalPrefix;

  /** Null if only the text matches. */
  private final @Nullable GitPattern pattern;

  /** The literals between the gaps of each name, up to the first gap that may hold a slash. */
  private final List<String[]> leadingNames = new ArrayList<>();

  private boolean hasFixedDepth = true;

  /** One name along the path of every match of the pattern has these literals. */
  private List<String> nameLiterals = List.of();

  private Pathspec(String text, Syntax syntax, boolean isExclusion) {
    Limits.checkLimit("glob length_bytes", Utf8.countBytes("glob", text), MAX_LENGTH_BYTES);
    this.isExclusion = isExclusion;
    path = RepositoryPath.parseSelector(text);
    literalPrefix = toDirectoryText(path);
    if (syntax == Syntax.LITERAL || !WILDCARD.matcher(text).find()) {
      pattern = null;
    } else {
      // With a trailing slash it matches no file, as in Git.
      pattern =
          new GitPattern(
              "/" + toByteText(path) + (text.endsWith("/") ? "/" : ""), syntax == Syntax.PLAIN);
      analyzeOutline(pattern.getOutline());
    }
  }

  /** Throws INVALID_REQUEST for an empty {@code glob}, and for one that leaves the repository. */
  public static Pathspec parseGlob(String glob) {
    return create("glob", glob, glob, Syntax.GLOB, false);
  }

  /** Also throws INVALID_REQUEST for magic that it does not support. */
  public static Pathspec parsePathspec(String pathspec) {
    Matcher magic = MAGIC.matcher(pathspec);
    if (!magic.lookingAt()) {
      return create("pathspec", pathspec, pathspec, Syntax.PLAIN, false);
    }
    String signs = requireNonNullElse(magic.group(2), "");
    boolean isExclusion = signs.contains("!") || signs.contains("^");
    Syntax syntax = Syntax.PLAIN;
    for (String word : requireNonNullElse(magic.group(1), "").split(",", -1)) {
      switch (word) {
        case "exclude" -> isExclusion = true;
        case "glob" -> syntax = Syntax.GLOB;
        case "literal" -> syntax = Syntax.LITERAL;
        case "top", "" -> {}
        default ->
            throw PitonException.invalidRequest(
                "pathspec=%s has the unsupported magic %s; use exclude, glob, literal or top, and [Aa] for either case"
                    .formatted(
                        PitonException.quoteValue(pathspec), PitonException.quoteValue(word)));
      }
    }
    String text = pathspec.substring(magic.end());
    return create(
        "pathspec", pathspec, text.isEmpty() && !isExclusion ? "." : text, syntax, isExclusion);
  }

  private static Pathspec create(
      String parameter, String value, String text, Syntax syntax, boolean isExclusion) {
    if (text.isEmpty() || text.startsWith("/")) {
      throw PitonException.invalidRequest(
          "%s=%s is empty or absolute; it starts at the repository root, and ** matches everything"
              .formatted(parameter, PitonException.quoteValue(value)));
    }
    return new Pathspec(text, syntax, isExclusion);
  }

  private void analyzeOutline(String outline) {
    boolean hasPassedGap = false;
    int bestLength = 0;
    for (String name : outline.split("/", -1)) {
      hasFixedDepth &= name.indexOf(GitPattern.PATH_GAP) < 0;
      hasPassedGap |= GAP.matcher(name).find();
      if (hasFixedDepth) {
        leadingNames.add(GAP.split(name, -1));
      }
      for (String part : ("/" + name + "/").split(String.valueOf(GitPattern.PATH_GAP), -1)) {
        if (hasPassedGap && part.length() >= bestLength) {
          bestLength = part.length();
          nameLiterals = List.of(GAP.split(part, -1));
        }
      }
    }
  }

  static String toByteText(RepositoryPath path) {
    return new String(path.toBytes(), ISO_8859_1);
  }

  static String toDirectoryText(RepositoryPath path) {
    return path.isRoot() ? "" : toByteText(path) + "/";
  }

  public boolean isExclusion() {
    return isExclusion;
  }

  /** Returns the only path that this selects, or null if it has a wildcard. */
  public @Nullable RepositoryPath findLiteralPath() {
    return pattern == null ? path : null;
  }

  boolean matchesFile(String file) {
    return file.startsWith(literalPrefix)
        || (file.length() + 1 == literalPrefix.length() && literalPrefix.startsWith(file))
        || (pattern != null && pattern.matchesPath(file, false));
  }

  /** {@code directory} is a {@link #toDirectoryText}. */
  boolean mayMatchBelow(String directory) {
    if (overlapsLiteral(directory)) {
      return true;
    }
    int start = 0;
    for (String[] literals : leadingNames) {
      int end = directory.indexOf('/', start);
      if (end < 0) {
        return true;
      }
      String last = literals[literals.length - 1];
      if (!directory.startsWith(literals[0], start)
          || !directory.startsWith(last, end - last.length())) {
        return false;
      }
      start = end + 1;
    }
    return !hasFixedDepth;
  }

  boolean mayMatchAnywhere() {
    return leadingNames.isEmpty() && !hasFixedDepth;
  }

  private boolean overlapsLiteral(String directory) {
    return directory.startsWith(literalPrefix) || literalPrefix.startsWith(directory);
  }

  /** Returns what some name must contain beneath a directory that {@link #requiresName}. */
  TextCondition getNameCondition() {
    return pattern == null
        ? new TextCondition.AnyOf(List.of())
        : TextCondition.requireAll(nameLiterals.stream().map(TextCondition::ofLiteral).toList());
  }

  /** Returns false if the path of {@code directory} may supply the name itself. */
  boolean requiresName(String directory) {
    return !overlapsLiteral(directory)
        && !nameLiterals.stream().allMatch(("/" + directory)::contains);
  }
}
