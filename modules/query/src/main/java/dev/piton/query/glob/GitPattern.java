package dev.piton.query.glob;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A path pattern of gitignore(5). As in Git, it matches bytes: patterns and paths have one byte per
 * char. A match takes at most the pattern's length times the path's. Immutable.
 */
public final class GitPattern {
  /** In an outline, any text without a slash. */
  static final char NAME_GAP = 0x100;

  /** In an outline, any text. */
  static final char PATH_GAP = 0x101;

  private static final String SPECIAL_CHARACTERS = "*?[\\";

  /** Pairs of a first and a last byte. Git's classes do not depend on the locale. */
  private static final Map<String, String> CLASS_RANGES =
      Map.ofEntries(
          Map.entry("alnum", "09AZaz"),
          Map.entry("alpha", "AZaz"),
          Map.entry("blank", "\t\t  "),
          Map.entry("cntrl", "\0\037\177\177"),
          Map.entry("digit", "09"),
          Map.entry("graph", "!~"),
          Map.entry("lower", "az"),
          Map.entry("print", " ~"),
          Map.entry("punct", "!/:@[`{~"),
          Map.entry("space", "\t\n\r\r  "),
          Map.entry("upper", "AZ"),
          Map.entry("xdigit", "09AFaf"));

  private sealed interface Token {}

  /** {@code outline} is the only value, or else {@link #NAME_GAP} or {@link #PATH_GAP}. */
  private record OneByte(IntPredicate values, char outline) implements Token {}

  private enum Wildcard implements Token {
    WITHIN_NAME,
    ANY_TEXT,
    /** Nothing, or any text that ends with a slash. */
    DIRECTORIES
  }

  private final boolean requiresDirectory;
  private final boolean matchesNameOnly;

  // Every match has this prefix and this suffix. The tokens describe all that follows the prefix.
  private final String prefix;
  private final String suffix;
  private final List<Token> tokens;

  /** {@code text} has no leading "!". A malformed pattern matches nothing. */
  public GitPattern(String text) {
    this(text, false);
  }

  /** With {@code crossesSlashes}, each wildcard also matches a slash, as in a plain pathspec. */
  GitPattern(String text, boolean crossesSlashes) {
    requiresDirectory = text.endsWith("/");
    String glob = requiresDirectory ? text.substring(0, text.length() - 1) : text;
    matchesNameOnly = glob.indexOf('/') < 0;
    glob = glob.startsWith("/") ? glob.substring(1) : glob;
    int prefixLength = 0;
    while (prefixLength < glob.length()
        && SPECIAL_CHARACTERS.indexOf(glob.charAt(prefixLength)) < 0) {
      prefixLength++;
    }
    int suffixStart = glob.length();
    while (suffixStart > prefixLength && "*?]/\\".indexOf(glob.charAt(suffixStart - 1)) < 0) {
      suffixStart--;
    }
    prefix = glob.substring(0, prefixLength);
    suffix = glob.substring(suffixStart);
    // Git removes the prefix first, so asterisks directly after it count as leading ones.
    tokens = new Parser(glob.substring(prefixLength), crossesSlashes).parseTokens();
  }

  /** Returns the literal bytes that every match has, with a gap for each wildcard. */
  String getOutline() {
    StringBuilder outline = new StringBuilder(prefix);
    for (Token token : tokens) {
      boolean startsName = outline.isEmpty() || outline.charAt(outline.length() - 1) == '/';
      outline.append(
          switch (token) {
            case OneByte oneByte -> oneByte.outline();
            case Wildcard.WITHIN_NAME -> NAME_GAP;
            case Wildcard.ANY_TEXT -> PATH_GAP;
            // It may match nothing, and the slash after it is then the one before it.
            case Wildcard.DIRECTORIES -> startsName ? PATH_GAP + "/" : PATH_GAP;
          });
    }
    return outline.toString();
  }

  /** {@code path} is relative to the directory of the file that holds the pattern. */
  public boolean matchesPath(String path, boolean isDirectory) {
    if ((requiresDirectory && !isDirectory) || !path.endsWith(suffix)) {
      return false;
    }
    int start = matchesNameOnly ? path.lastIndexOf('/') + 1 : 0;
    if (!path.startsWith(prefix, start)) {
      return false;
    }
    BitSet offsets = new BitSet();
    offsets.set(start + prefix.length());
    for (int index = 0; index < tokens.size() && !offsets.isEmpty(); index++) {
      offsets = advanceOffsets(offsets, tokens.get(index), path);
    }
    return offsets.get(path.length());
  }

  /** Returns where a match of {@code token} can end, if it starts at one of {@code offsets}. */
  private static BitSet advanceOffsets(BitSet offsets, Token token, String path) {
    BitSet ends = token instanceof OneByte ? new BitSet() : (BitSet) offsets.clone();
    for (int offset = offsets.nextSetBit(0); offset < path.length(); offset++) {
      char value = path.charAt(offset);
      if (switch (token) {
        case OneByte(IntPredicate values, _) -> offsets.get(offset) && values.test(value);
        case Wildcard.WITHIN_NAME -> ends.get(offset) && value != '/';
        case Wildcard.ANY_TEXT -> true;
        case Wildcard.DIRECTORIES -> value == '/';
      }) {
        ends.set(offset + 1);
      }
    }
    return ends;
  }

  private static final class Parser {
    private static final int END = -1;

    private final String glob;
    private final boolean crossesSlashes;
    private int position;

    Parser(String glob, boolean crossesSlashes) {
      this.glob = glob;
      this.crossesSlashes = crossesSlashes;
    }

    List<Token> parseTokens() {
      List<Token> tokens = new ArrayList<>();
      while (position < glob.length()) {
        Token token = parseToken();
        if (token == null) {
          return List.of(createClass(_ -> false));
        }
        tokens.add(token);
      }
      return tokens;
    }

    private @Nullable Token parseToken() {
      if (glob.charAt(position) == '*') {
        return parseWildcard();
      } else if (consumeText("?")) {
        return createClass(_ -> true);
      } else if (consumeText("[")) {
        return parseBracketExpression();
      }
      int expected = consumeByte();
      return expected == END ? null : new OneByte(value -> value == expected, (char) expected);
    }

    private Token createClass(IntPredicate values) {
      return crossesSlashes
          ? new OneByte(values, PATH_GAP)
          : new OneByte(value -> value != '/' && values.test(value), NAME_GAP);
    }

    private Token parseWildcard() {
      int start = position;
      while (glob.startsWith("*", position)) {
        position++;
      }
      if (crossesSlashes) {
        return Wildcard.ANY_TEXT;
      } else if (position - start < 2 || (start > 0 && glob.charAt(start - 1) != '/')) {
        return Wildcard.WITHIN_NAME;
      } else if (consumeText("/")) {
        return Wildcard.DIRECTORIES;
      }
      return position == glob.length() || glob.startsWith("\\/", position)
          ? Wildcard.ANY_TEXT
          : Wildcard.WITHIN_NAME;
    }

    private @Nullable Token parseBracketExpression() {
      boolean isNegated = consumeText("!") || consumeText("^");
      BitSet members = new BitSet();
      int closingIndex = -1;
      do {
        closingIndex = closingIndex < position + 2 ? glob.indexOf(']', position + 2) : closingIndex;
        if (glob.startsWith("[:", position)
            && closingIndex > position + 2
            && glob.charAt(closingIndex - 1) == ':') {
          String ranges = CLASS_RANGES.get(glob.substring(position + 2, closingIndex - 1));
          if (ranges == null) {
            return null;
          }
          for (int index = 0; index < ranges.length(); index += 2) {
            members.set(ranges.charAt(index), ranges.charAt(index + 1) + 1);
          }
          position = closingIndex + 1;
        } else {
          int first = consumeByte();
          int last = !glob.startsWith("-]", position) && consumeText("-") ? consumeByte() : first;
          if (last == END || (closingIndex < 0 && glob.indexOf(']', position) < 0)) {
            return null;
          }
          members.set(first, Math.max(first, last) + 1);
        }
      } while (!consumeText("]"));
      return createClass(value -> members.get(value) != isNegated);
    }

    /** Consumes a byte, and the backslash that escapes it. */
    private int consumeByte() {
      consumeText("\\");
      return position < glob.length() ? glob.charAt(position++) : END;
    }

    private boolean consumeText(String text) {
      boolean isPresent = glob.startsWith(text, position);
      position += isPresent ? text.length() : 0;
      return isPresent;
    }
  }
}
