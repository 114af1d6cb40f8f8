package dev.piton.cli.read;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.cli.framework.CommandException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BasicSyntaxTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "\\<foo \\b",
        "a|foo\\> \\b",
        "\\\\\\<foo \\b",
        "[]a]\\> \\b",
        "\\[\\<a] \\b",
        "\\`foo ^",
        "fo{,2} {0,2}",
        "\\Qa\\E{,} {0,}"
      })
  void extendedOperatorIsRejectedWithItsAlternative(String pattern, String alternative) {
    assertThatThrownBy(() -> BasicSyntax.rejectExtendedOperators(pattern))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("write " + alternative + " for");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "List<T>",
        "\\\\<a",
        "[\\<\\>]",
        "[[:alpha:]{,}]",
        "o\\{,2}",
        "o{0,2}",
        "\\Q\\<{,2}\\E",
        "a\\|b"
      })
  void literalIsAccepted(String pattern) {
    assertThatNoException().isThrownBy(() -> BasicSyntax.rejectExtendedOperators(pattern));
  }
}
