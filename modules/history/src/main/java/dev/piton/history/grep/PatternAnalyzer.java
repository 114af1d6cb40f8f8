package dev.piton.history.grep;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Scans an RE2 pattern, without compiling it, for the size of its program and for literals that
 * every match contains. The answer is conservative for a valid pattern, and arbitrary for an
 * invalid one, which the compiler then refuses. Not thread-safe.
 */
final class PatternAnalyzer {
  private static final int MAX_LITERAL_COUNT = 16;
  private static final long MAX_SIZE = 1L << 30;
  private static final int NO_LITERAL = -1;
  private static final Pattern REPETITION =
      Pattern.compile("(?:([*+?])|\\{([0-9]{1,9})(?:,([0-9]{0,9}))?\\})\\??");
  private static final Pattern GROUP_PREFIX =
      Pattern.compile("\\?(?:P?<[^>]*>|([a-zA-Z-]*)([:)]))");

  /**
   * What is known about a subexpression.
   *
   * @param size about the number of instructions that it compiles to
   * @param literals every match contains one of these; empty if nothing is known
   */
  record Summary(long size, List<String> literals) {
    private int getShortestLength() {
      return literals.stream().mapToInt(String::length).min().orElse(0);
    }
  }

  private final String pattern;
  private final boolean foldsCase;
  private int position;

  PatternAnalyzer(String pattern) {
    this.pattern = pattern;
    foldsCase = Pattern.compile("\\(\\?[a-zA-Z-]*i[a-zA-Z-]*[:)]").matcher(pattern).find();
  }

  /** Returns whether the literals are lowercase, and must be sought in lowercased text. */
  boolean isFoldingCase() {
    return foldsCase;
  }

  /** Consumes alternatives up to a closing parenthesis or the end. */
  Summary analyzeAlternatives() {
    List<String> literals = new ArrayList<>();
    boolean hasLiterals = true;
    long size = 0;
    do {
      Summary branch = analyzeSequence();
      size += branch.size + 1;
      hasLiterals &= !branch.literals.isEmpty();
      literals.addAll(branch.literals);
    } while (consumeText("|"));
    return new Summary(
        size, hasLiterals && literals.size() <= MAX_LITERAL_COUNT ? literals : List.of());
  }

  /** One operand of a sequence; {@code codePoint} is set if it matches exactly that character. */
  private record Atom(int codePoint, Summary summary) {
    static Atom of(int codePoint) {
      return new Atom(codePoint, new Summary(1, List.of()));
    }
  }

  private Summary analyzeSequence() {
    List<Atom> atoms = new ArrayList<>();
    while (position < pattern.length()
        && pattern.charAt(position) != '|'
        && pattern.charAt(position) != ')') {
      Matcher repetition = REPETITION.matcher(pattern).region(position, pattern.length());
      if (!atoms.isEmpty() && repetition.lookingAt()) {
        position = repetition.end();
        atoms.add(repeatAtom(atoms.removeLast(), repetition));
      } else {
        consumeAtoms(atoms);
      }
    }
    Summary best = new Summary(0, List.of());
    StringBuilder run = new StringBuilder();
    long size = 0;
    for (Atom atom : atoms) {
      size += atom.summary.size;
      Summary candidate = atom.summary;
      if (isUsableLiteral(atom.codePoint)) {
        run.appendCodePoint(foldsCase ? Character.toLowerCase(atom.codePoint) : atom.codePoint);
        candidate = new Summary(0, List.of(run.toString()));
      } else {
        run.setLength(0);
      }
      best = candidate.getShortestLength() > best.getShortestLength() ? candidate : best;
    }
    return new Summary(size, best.literals);
  }

  private static Atom repeatAtom(Atom atom, Matcher repetition) {
    long minCount = "+".equals(repetition.group(1)) ? 1 : parseCount(repetition.group(2));
    long maxCount = Math.max(1, Math.max(minCount, parseCount(repetition.group(3))));
    long size = Math.min(MAX_SIZE, (Math.min(MAX_SIZE, atom.summary.size) + 1) * maxCount);
    return new Atom(
        NO_LITERAL, new Summary(size, minCount > 0 ? atom.summary.literals : List.of()));
  }

  private static long parseCount(@Nullable String digits) {
    return digits == null || digits.isEmpty() ? 0 : Long.parseLong(digits);
  }

  /** U+FFFD also matches malformed bytes, and k and s fold to characters outside ASCII. */
  private boolean isUsableLiteral(int codePoint) {
    return codePoint != NO_LITERAL
        && codePoint != 0xfffd
        && (!foldsCase || (codePoint < 0x80 && "kKsS".indexOf(codePoint) < 0));
  }

  /** Adds no atom for a flag group or an empty quotation, which a repetition skips. */
  private void consumeAtoms(List<Atom> atoms) {
    if (consumeText("\\Q")) {
      while (position < pattern.length() && !consumeText("\\E")) {
        atoms.add(Atom.of(consumeCodePoint()));
      }
    } else if (consumeText("\\")) {
      atoms.add(Atom.of(consumeEscape()));
    } else if (consumeText("[")) {
      consumeClass();
      atoms.add(Atom.of(NO_LITERAL));
    } else if (consumeText("(")) {
      Matcher prefix = GROUP_PREFIX.matcher(pattern).region(position, pattern.length());
      if (prefix.lookingAt()) {
        position = prefix.end();
        if (")".equals(prefix.group(2))) {
          return;
        }
      }
      atoms.add(new Atom(NO_LITERAL, analyzeAlternatives()));
      consumeText(")");
    } else {
      int codePoint = consumeCodePoint();
      atoms.add(Atom.of(".^$".indexOf(codePoint) >= 0 ? NO_LITERAL : codePoint));
    }
  }

  /** Returns the escaped punctuation character, or {@link #NO_LITERAL} for any other escape. */
  private int consumeEscape() {
    int codePoint = consumeCodePoint();
    if (codePoint == 'x' || codePoint == 'p' || codePoint == 'P') {
      if (consumeText("{")) {
        consumeThrough("}");
      } else {
        position = Math.min(pattern.length(), position + (codePoint == 'x' ? 2 : 1));
      }
    } else if (Character.isDigit(codePoint)) {
      while (position < pattern.length() && Character.isDigit(pattern.charAt(position))) {
        position++;
      }
    }
    return Character.isLetterOrDigit(codePoint) ? NO_LITERAL : codePoint;
  }

  private void consumeClass() {
    consumeText("^");
    do {
      if (pattern.startsWith("[:", position) && pattern.indexOf(":]", position) >= 0) {
        consumeThrough(":]");
      } else {
        consumeClassMember();
        // The end of a range is one character, even if it looks like the start of a named class.
        if (!pattern.startsWith("-]", position) && consumeText("-")) {
          consumeClassMember();
        }
      }
    } while (position < pattern.length() && !consumeText("]"));
  }

  private void consumeClassMember() {
    if (consumeCodePoint() == '\\') {
      consumeEscape();
    }
  }

  private void consumeThrough(String terminator) {
    int index = pattern.indexOf(terminator, position);
    position = index < 0 ? pattern.length() : index + terminator.length();
  }

  private boolean consumeText(String text) {
    boolean isPresent = pattern.startsWith(text, position);
    position += isPresent ? text.length() : 0;
    return isPresent;
  }

  private int consumeCodePoint() {
    if (position == pattern.length()) {
      return NO_LITERAL;
    }
    int codePoint = pattern.codePointAt(position);
    position += Character.charCount(codePoint);
    return codePoint;
  }
}
