package dev.piton.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blobs;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitHeadersTest extends GitFixture {
  @ParameterizedTest
  @CsvSource({
    "ISO-8859-1, c3a9, Ã©",
    "latin-1, e9, é",
    "cp932, 8740, ①",
    "cp949, 8141, 갂",
    "cp874, 80, €",
    "cp1255, e0, א",
    "ISO-2022-JP, 1b244224221b2842, あ",
    "unknown, c3a9, é",
    "not a name, c3a9, é",
  })
  void decodesTheDeclaredEncoding(String encoding, String hex, String expected) throws Exception {
    addEncodedCommit(encoding, hex);

    importMain();

    assertThat(readTip().description().author()).isEqualTo(expected + " <a>");
    assertThat(Blobs.readText(repository, readTip().description().message())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"unknown, e9", "unknown, 1b2442", "EUC-JP, ff"})
  void stopsAtTextThatItCannotDecode(String encoding, String hex) throws Exception {
    addEncodedCommit(encoding, hex);

    assertThatThrownBy(this::importMain)
        .hasMessageContainingAll(git.runGit("rev-parse", "main"), encoding);
  }

  @Test
  void exportsUnusualValidHeadersUnchanged() throws Exception {
    String tree = git.runGit("mktree");
    List<String> headers =
        List.of(
            "A <a> 1 +0000",
            "A <a> 1 -0000",
            " <> 0 +0099",
            " A  < a > 1 +1400",
            new String("A\u3000 <a> 1 +0000".getBytes(UTF_8), ISO_8859_1));
    for (String author : headers) {
      for (String committer : List.of(author, headers.get(0), headers.get(1))) {
        git.addRawCommit(tree, "author %s\ncommitter %s\n\nm\n".formatted(author, committer));
      }
    }
    addEncodedCommit("UTF-8", "c3a9");

    assertThat(importMain().omissions()).isEmpty();
    assertThat(exportMain().readLog("%H")).isEqualTo(git.readLog("%H"));
  }

  @Test
  void countsHeadersThatAnExportCannotWrite() throws Exception {
    String tree = git.runGit("mktree");
    git.addRawCommit(tree, "author A <a> 1 +0000\ncommitter A <a> 1 +0000\nchange-id x\n\nm\n");
    git.addRawCommit(tree, "author A <a> -1 +0000\ncommitter A <a> 1 +0000\n\nm\n");

    assertThat(importMain().omissions()).isEqualTo(Map.of(Omission.COMMIT_HEADERS, 2L));
  }

  private void addEncodedCommit(String encoding, String hex) throws Exception {
    String text = new String(HexFormat.of().parseHex(hex), ISO_8859_1);
    git.addRawCommit(
        git.runGit("mktree"),
        "author %s <a> 1 +0000\ncommitter C <c> 1 +0000\nencoding %s\n\n%s"
            .formatted(text, encoding, text));
  }
}
