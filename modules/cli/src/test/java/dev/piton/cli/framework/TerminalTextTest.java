package dev.piton.cli.framework;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class TerminalTextTest {
  @Test
  void ordinaryPathIsUnchanged() {
    assertThat(TerminalText.quotePath("docs/café menu.md")).isEqualTo("docs/café menu.md");
  }

  @Test
  void ambiguousPathIsQuoted() {
    assertThat(TerminalText.quotePath("a\nb\tc")).isEqualTo("\"a\\nb\\tc\"");
    assertThat(TerminalText.quotePath("a\\\"b")).isEqualTo("\"a\\\\\\\"b\"");
    assertThat(TerminalText.quotePath(" a")).isEqualTo("\" a\"");
  }

  @Test
  void textKeepsOnlyLineFeedsAndTabs() {
    assertThat(TerminalText.escapeText("a\r\n\tb\r\033[2J")).isEqualTo("a\n\tb\\r\\u001b[2J");
  }

  @Property(seed = "1")
  void quotedPathHasNoControlCharacter(@ForAll String path) {
    assertThat(TerminalText.quotePath(path).chars()).noneMatch(Character::isISOControl);
  }

  @Property(seed = "2")
  void distinctPathsAreQuotedDistinctly(
      @ForAll("createPaths") String first, @ForAll("createPaths") String second) {
    assertThat(TerminalText.quotePath(first).equals(TerminalText.quotePath(second)))
        .isEqualTo(first.equals(second));
  }

  @Provide
  Arbitrary<String> createPaths() {
    return Arbitraries.strings().withChars("\\n\n\" ").ofMinLength(1).ofMaxLength(3);
  }
}
