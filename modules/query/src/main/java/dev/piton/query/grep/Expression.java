package dev.piton.query.grep;

import java.util.List;

/** The syntax tree of a pattern, reduced to what decides whether a line matches. */
sealed interface Expression {
  long MAX_SIZE = 1L << 30;

  /** Returns an upper bound on the number of instructions, saturating near {@link #MAX_SIZE}. */
  default long estimateSize() {
    return 1;
  }

  /** Matches exactly {@code codePoint}. */
  record Literal(int codePoint) implements Expression {}

  /** Matches one character that is in any of {@code items}, or if {@code isNegated} in none. */
  record CharacterClass(List<ClassItem> items, boolean isNegated, boolean foldsCase)
      implements Expression {}

  /** {@code source} is an RE2 pattern for one character. Case is folded before it is negated. */
  record ClassItem(String source, boolean isNegated) {}

  /** Matches one byte, also inside a character. */
  record AnyByte() implements Expression {}

  /** Matches the empty string at some positions. */
  enum Assertion implements Expression {
    LINE_START,
    LINE_END,
    WORD_BOUNDARY,
    NO_WORD_BOUNDARY
  }

  record Sequence(List<Expression> items) implements Expression {
    @Override
    public long estimateSize() {
      return items.stream().mapToLong(Expression::estimateSize).sum();
    }
  }

  record Alternatives(List<Expression> branches) implements Expression {
    @Override
    public long estimateSize() {
      return branches.stream().mapToLong(Expression::estimateSize).sum() + branches.size();
    }
  }

  record Repetition(Expression item, int minCount, int maxCount) implements Expression {
    static final int UNBOUNDED = -1;

    @Override
    public long estimateSize() {
      long copyCount = Math.max(1, Math.max(minCount, maxCount));
      return Math.min(MAX_SIZE, (Math.min(MAX_SIZE, item.estimateSize()) + 1) * copyCount);
    }
  }
}
