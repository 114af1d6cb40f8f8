package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GitCommitHeaderTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"A <a@b>", "A\rB <a@b>", "A <a\r\rb>", "A\rcommitter B <a@b>", "\u0085 <>"})
  void commitTimeIgnoresTheIdentity(String person) {
    String commit =
        "tree %s\nauthor %s 5 +0000\ncommitter %s 7 +0100\n\ncommitter C <c@d> 9 +0000\n"
            .formatted(GitId.ZERO, person, person);

    assertThat(GitCommitHeader.parseCommitTime(commit.getBytes(UTF_8))).isEqualTo(7);
  }
}
