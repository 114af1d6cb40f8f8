package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.RepositoryPath;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class GitNamesTest {
  @Provide
  Arbitrary<String> names() {
    return Arbitraries.of(
            "%%", "%", "%25", "%E9", "%2F", ".", ".git", ".piton", "a", "\u00e9", "\u00c3\u00a9")
        .list()
        .ofMinSize(1)
        .ofMaxSize(6)
        .map(parts -> String.join("", parts));
  }

  @Property(seed = "1")
  void everyGitNameBecomesLegalAndComesBack(@ForAll("names") String name) {
    byte[] gitName = name.getBytes(ISO_8859_1);
    String escaped = GitNames.escapeName(gitName);
    RepositoryPath.checkName(escaped);
    assertThat(GitNames.unescapeName(escaped)).isEqualTo(gitName);
  }

  @Property(seed = "2")
  void everyPitonNameSurvivesExportAndImport(@ForAll("names") String name) {
    Assume.that(!RepositoryPath.isReservedName(name));
    assertThat(GitNames.escapeName(GitNames.unescapeName(name))).isEqualTo(name);
  }

  @Test
  void everyNameOfAtMost189BytesFits() {
    for (int length = 1; length <= 189; length++) {
      everyGitNameBecomesLegalAndComesBack("\u00e9".repeat(length));
    }
    everyGitNameBecomesLegalAndComesBack(
        GitNames.escapeName("\u00e9".repeat(100).getBytes(ISO_8859_1)));
  }

  @Test
  void escapesOnlyWhatItMust() {
    assertThat(
            Stream.of(".piton", "caf\u00e9", "%%.git", "%%plain", "100%", ".gitignore")
                .map(name -> GitNames.escapeName(name.getBytes(ISO_8859_1))))
        .containsExactly("%%.piton", "%%caf%E9", "%%%25%25.git", "%%plain", "100%", ".gitignore");
  }
}
