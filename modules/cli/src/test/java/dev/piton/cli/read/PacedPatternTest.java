package dev.piton.cli.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class PacedPatternTest {
  @Test
  void searchOfOneLongLineEndsWhenItsClientHasGone() {
    PacedPattern pattern =
        new PacedPattern(
            Pattern.compile(".{0,200}secret"),
            () -> {
              throw new CancellationException();
            });

    assertThatThrownBy(() -> pattern.hasMatch("x".repeat(10_000_000)))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void countsLiteralsInShortAndLongLines() {
    PacedPattern pattern = new PacedPattern(Pattern.compile("aé"), () -> {});

    assertThat(pattern.countMatches("aé aaé")).isEqualTo(2);
    assertThat(pattern.countMatches("aé aaé".repeat(5000))).isEqualTo(10_000);
  }
}
