package dev.piton.query.grep;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.query.grep.Expression.Repetition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The Thompson NFA of a pattern. A state is the set of instructions that await the next character,
 * so a search can stop inside a line and continue in another request, which RE2/J's cannot. States
 * are never modified. Not thread-safe.
 */
final class Automaton {
  static final int END_OF_LINE = -1;

  /** This plus N, a surrogate, stands for N malformed bytes, which match as one U+FFFD. */
  static final int MALFORMED = Character.MIN_SURROGATE;

  static final int REPLACEMENT_CHARACTER = 0xfffd;

  // The first bits of a state are flags, and the others are indexes of instructions.
  private static final int MATCHED = 0;
  private static final int AT_LINE_START = 1;
  private static final int AFTER_WORD_CHARACTER = 2;
  private static final int FLAG_COUNT = 3;

  static final BitSet START_STATE = BitSet.valueOf(new long[] {1 << AT_LINE_START});
  static final BitSet MATCHED_STATE = BitSet.valueOf(new long[] {1 << MATCHED});

  private sealed interface Instruction {}

  private record Consume(IntPredicate characters, int next) implements Instruction {}

  private record ConsumeByte(int next) implements Instruction {}

  private record Check(Expression.Assertion assertion, int next) implements Instruction {}

  private record Split(int first, int second) implements Instruction {}

  private final List<@Nullable Instruction> instructions = new ArrayList<>();
  private final Map<Expression.CharacterClass, ClassTester> classes = new HashMap<>();
  private final int startIndex;
  private final int[] stack;
  private boolean consumesBytes;

  /** {@code expression} is that of a valid pattern. */
  Automaton(Expression expression) {
    while (instructions.size() < FLAG_COUNT) {
      instructions.add(null);
    }
    startIndex = compileExpression(expression, MATCHED);
    stack = new int[3 * instructions.size()];
  }

  /** Returns the first instruction of {@code expression}, which continues at {@code next}. */
  private int compileExpression(Expression expression, int next) {
    return switch (expression) {
      case Expression.Literal(int codePoint) ->
          addInstruction(new Consume(actual -> actual == codePoint, next));
      case Expression.CharacterClass source ->
          addInstruction(new Consume(classes.computeIfAbsent(source, ClassTester::new), next));
      case Expression.AnyByte _ -> {
        consumesBytes = true;
        yield addInstruction(new ConsumeByte(next));
      }
      case Expression.Assertion assertion -> addInstruction(new Check(assertion, next));
      case Expression.Sequence(List<Expression> items) -> {
        int first = next;
        for (Expression item : items.reversed()) {
          first = compileExpression(item, first);
        }
        yield first;
      }
      case Expression.Alternatives(List<Expression> branches) -> {
        int first = compileExpression(branches.getFirst(), next);
        for (Expression branch : branches.subList(1, branches.size())) {
          first = addInstruction(new Split(first, compileExpression(branch, next)));
        }
        yield first;
      }
      case Repetition repetition -> compileRepetition(repetition, next);
    };
  }

  private int compileRepetition(Repetition repetition, int next) {
    int first = next;
    int requiredCount = repetition.minCount();
    if (repetition.maxCount() == Repetition.UNBOUNDED) {
      int loop = addInstruction(null);
      int body = compileExpression(repetition.item(), loop);
      instructions.set(loop, new Split(body, next));
      first = requiredCount == 0 ? loop : body;
      requiredCount--;
    }
    for (int count = repetition.minCount(); count < repetition.maxCount(); count++) {
      first = addInstruction(new Split(compileExpression(repetition.item(), first), next));
    }
    for (; requiredCount > 0; requiredCount--) {
      first = compileExpression(repetition.item(), first);
    }
    return first;
  }

  private int addInstruction(@Nullable Instruction instruction) {
    instructions.add(instruction);
    return instructions.size() - 1;
  }

  boolean isValidState(BitSet state) {
    return state.length() <= instructions.size();
  }

  /** Returns the state after {@code codePoint}, in time proportional to the instruction count. */
  BitSet advanceState(BitSet state, int codePoint) {
    boolean isMalformed = codePoint > MALFORMED && codePoint <= Character.MAX_SURROGATE;
    int character = isMalformed ? REPLACEMENT_CHARACTER : codePoint;
    BitSet nextState = runStep(state, character, false);
    if (!consumesBytes || codePoint == END_OF_LINE || nextState.equals(MATCHED_STATE)) {
      return nextState;
    }
    int byteCount =
        isMalformed ? codePoint - MALFORMED : Character.toString(codePoint).getBytes(UTF_8).length;
    BitSet byteState = state;
    for (int index = 0; index < byteCount; index++) {
      byteState = runStep(byteState, character, true);
    }
    nextState.or(byteState);
    return nextState;
  }

  /** Consumes one byte of {@code codePoint} if {@code isByte}, and otherwise all of it. */
  private BitSet runStep(BitSet state, int codePoint, boolean isByte) {
    BitSet nextState = new BitSet(instructions.size());
    boolean isWordCharacter =
        codePoint == '_' || (codePoint < 0x80 && Character.isLetterOrDigit(codePoint));
    nextState.set(AFTER_WORD_CHARACTER, isWordCharacter);
    boolean[] isVisited = new boolean[instructions.size()];
    int depth = 0;
    stack[depth++] = startIndex;
    for (int index = state.nextSetBit(0); index >= 0; index = state.nextSetBit(index + 1)) {
      stack[depth++] = index;
    }
    while (depth > 0) {
      int index = stack[--depth];
      if (index == MATCHED) {
        return MATCHED_STATE;
      }
      Instruction instruction = isVisited[index] ? null : instructions.get(index);
      isVisited[index] = true;
      if (instruction instanceof Consume(IntPredicate characters, int next)) {
        if (!isByte && codePoint != END_OF_LINE && characters.test(codePoint)) {
          nextState.set(next);
        }
      } else if (isByte && instruction instanceof ConsumeByte(int next)) {
        nextState.set(next);
      } else if (instruction instanceof Split(int first, int second)) {
        stack[depth++] = first;
        stack[depth++] = second;
      } else if (instruction instanceof Check(Expression.Assertion assertion, int next)
          && switch (assertion) {
            case LINE_START -> state.get(AT_LINE_START);
            case LINE_END -> codePoint == END_OF_LINE;
            case WORD_BOUNDARY -> state.get(AFTER_WORD_CHARACTER) != isWordCharacter;
            case NO_WORD_BOUNDARY -> state.get(AFTER_WORD_CHARACTER) == isWordCharacter;
          }) {
        stack[depth++] = next;
      }
    }
    return nextState;
  }
}
