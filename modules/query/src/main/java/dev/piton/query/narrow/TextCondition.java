package dev.piton.query.narrow;

import java.util.List;

/** What a text must contain to match, without regard to the case of ASCII letters. */
public sealed interface TextCondition {
  TextCondition ALWAYS = new AllOf(List.of());

  /** {@code bytes} has one byte per char. */
  record Contains(String bytes) implements TextCondition {}

  record AllOf(List<TextCondition> operands) implements TextCondition {}

  record AnyOf(List<TextCondition> operands) implements TextCondition {}

  /** A shorter literal narrows too little to be worth a condition. */
  int MIN_LITERAL_BYTES = 3;

  static TextCondition ofLiteral(String bytes) {
    return bytes.length() < MIN_LITERAL_BYTES ? ALWAYS : new Contains(bytes);
  }

  static TextCondition requireAll(List<TextCondition> operands) {
    List<TextCondition> kept =
        operands.stream().filter(each -> !each.equals(ALWAYS)).distinct().toList();
    return kept.size() == 1 ? kept.getFirst() : new AllOf(kept);
  }

  static TextCondition requireAny(List<TextCondition> operands) {
    return operands.contains(ALWAYS)
        ? ALWAYS
        : operands.size() == 1 ? operands.getFirst() : new AnyOf(operands);
  }
}
