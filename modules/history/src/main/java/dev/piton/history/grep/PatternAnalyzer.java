package dev.piton.history.grep;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scans an RE2 pattern, without compiling it, for the size of its program and for its factors: byte
 * sequences of which every match contains one. The answer is conservative for a valid pattern, and
 * arbitrary for an invalid one, which the compiler then refuses. Not thread-safe.
 */
final class PatternAnalyzer {
  private static final int MAX_FACTOR_COUNT = 16;
  private static final int MAX_UNROLLED_COUNT = 64;
  private static final long MAX_SIZE = 1L << 30;
  private static final int END = -1;
  private static final Pattern FOLDING_FLAG = Pattern.compile("\\(\\?[a-zA-Z-]*i[a-zA-Z-]*[:)]");
  private static final Pattern REPETITION =
      Pattern.compile("(?:([*+?])|\\{([0-9]{1,9})(?:,([0-9]{0,9}))?\\})\\??");
  private static final Pattern GROUP_PREFIX =
      Pattern.compile("\\?(?:P?<[^>]*>|([a-zA-Z-]*)([:)]))");

  /**
   * What is known about a subexpression.
   *
   * @param size about the number of instructions that it compiles to
   * @param factors empty if nothing is known
   */
  record Summary(long size, List<List<ByteClass>> factors) {
    /** Returns the summary with the more selective factors. */
    private Summary chooseBetter(Summary other) {
      return other.estimateSelectivity() > estimateSelectivity() ? other : this;
    }

    private int estimateSelectivity() {
      return factors.stream()
          .mapToInt(factor -> factor.stream().mapToInt(ByteClass::estimateSelectivity).sum())
          .min()
          .orElse(0);
    }
  }

  /** One operand of a sequence. {@code bytes} describes its whole match, or is empty. */
  private record Atom(List<ByteClass> bytes, Summary summary) {
    static Atom of(List<ByteClass> bytes) {
      return new Atom(bytes, new Summary(1, bytes.isEmpty() ? List.of() : List.of(bytes)));
    }
  }

  private final String pattern;
  private final boolean mayFoldCase;
  private int position;

  PatternAnalyzer(String pattern) {
    this.pattern = pattern;
    mayFoldCase = FOLDING_FLAG.matcher(pattern).find();
  }

  /** Consumes alternatives up to a closing parenthesis or the end. */
  Summary analyzeAlternatives() {
    List<List<ByteClass>> factors = new ArrayList<>();
    boolean hasFactors = true;
    long size = 0;
    do {
      Summary branch = analyzeSequence();
      size += branch.size + 1;
      hasFactors &= !branch.factors.isEmpty();
      factors.addAll(branch.factors);
    } while (consumeText("|"));
    return new Summary(
        size, hasFactors && factors.size() <= MAX_FACTOR_COUNT ? factors : List.of());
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
    List<ByteClass> run = new ArrayList<>();
    long size = 0;
    for (Atom atom : atoms) {
      size += atom.summary.size;
      run.addAll(atom.bytes);
      if (atom.bytes.isEmpty()) {
        best = best.chooseBetter(Atom.of(run).summary).chooseBetter(atom.summary);
        run = new ArrayList<>();
      }
    }
    return new Summary(size, best.chooseBetter(Atom.of(run).summary).factors);
  }

  private static Atom repeatAtom(Atom atom, Matcher repetition) {
    long minCount = "+".equals(repetition.group(1)) ? 1 : parseCount(repetition.group(2));
    long maxCount = Math.max(1, Math.max(minCount, parseCount(repetition.group(3))));
    long size = Math.min(MAX_SIZE, (Math.min(MAX_SIZE, atom.summary.size) + 1) * maxCount);
    List<ByteClass> bytes =
        atom.bytes.size() == 1
            ? Collections.nCopies(
                (int) Math.min(minCount, MAX_UNROLLED_COUNT),
                new ByteClass(atom.bytes.getFirst().values(), true))
            : List.of();
    return new Atom(bytes, new Summary(size, minCount > 0 ? atom.summary.factors : List.of()));
  }

  private static long parseCount(@Nullable String digits) {
    return digits == null || digits.isEmpty() ? 0 : Long.parseLong(digits);
  }

  /** Adds no atom for a flag group or an empty quotation, which a repetition skips. */
  private void consumeAtoms(List<Atom> atoms) {
    int start = position;
    if (consumeText("\\Q")) {
      while (position < pattern.length() && !consumeText("\\E")) {
        atoms.add(createLiteral(consumeCodePoint()));
      }
    } else if (consumeText("\\")) {
      atoms.add(
          consumeEscape() ? createClass(pattern.substring(start, position)) : Atom.of(List.of()));
    } else if (consumeText("[")) {
      consumeClass();
      atoms.add(createClass(pattern.substring(start, position)));
    } else if (consumeText(".")) {
      atoms.add(createClass("."));
    } else if (consumeText("^") || consumeText("$")) {
      atoms.add(Atom.of(List.of()));
    } else if (consumeText("(")) {
      Matcher prefix = GROUP_PREFIX.matcher(pattern).region(position, pattern.length());
      if (prefix.lookingAt()) {
        position = prefix.end();
        if (")".equals(prefix.group(2))) {
          return;
        }
      }
      atoms.add(new Atom(List.of(), analyzeAlternatives()));
      consumeText(")");
    } else {
      atoms.add(createLiteral(consumeCodePoint()));
    }
  }

  private Atom createClass(String source) {
    return Atom.of(List.of(ByteClass.probeElement(source, mayFoldCase)));
  }

  private Atom createLiteral(int codePoint) {
    // U+FFFD also matches malformed bytes.
    if (mayFoldCase || codePoint == 0xfffd) {
      return createClass("\\Q" + Character.toString(codePoint) + "\\E");
    }
    byte[] bytes = Character.toString(codePoint).getBytes(UTF_8);
    return Atom.of(
        IntStream.range(0, bytes.length).mapToObj(index -> ByteClass.of(bytes[index])).toList());
  }

  /** Returns whether the consumed text is known to match exactly one character. */
  private boolean consumeEscape() {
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
      return false;
    }
    return "AbBz".indexOf(codePoint) < 0;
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
      return END;
    }
    int codePoint = pattern.codePointAt(position);
    position += Character.charCount(codePoint);
    return codePoint;
  }
}
