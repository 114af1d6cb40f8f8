package dev.piton.model.git;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GitIdentityTest {
  @ParameterizedTest
  @CsvSource({
    "A <a@example.com> 1700000000 -0330, A <a@example.com> 1700000000 -0330",
    "A <a@example.com> 1700000000 +051800, A <a@example.com> 1700000000 +0000",
    "A <a@example.com> 1700000000 +9900, A <a@example.com> 1700000000 +0000",
    "A <a@example.com> 1700000000, A <a@example.com> 1700000000 +0000",
    "A <a@example.com> 99999999999999999999 +0000, A <a@example.com> 0 +0000",
    "A <a@example.com>, A <a@example.com> 0 +0000",
    "no address, no address <> 0 +0000",
    "A <b> c <a@example.com> 5 +0000, A  b  c <a@example.com> 5 +0000",
  })
  void normalizesMalformedHeaders(String header, String expected) {
    assertThat(GitIdentity.parse(header).formatHeader()).isEqualTo(expected);
  }
}
