package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.BlobWriter;
import dev.piton.model.Changeset;
import dev.piton.model.Description;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.GitContentRule;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Users hold these ids. If a test here fails, the code is wrong: never update an expected value.
 */
class GitMappingTest {
  private static final GitId EMPTY_TREE = GitId.compute(GitType.TREE, new byte[0]);

  @Test
  void formatsACommit() {
    Description description =
        Description.of(
            "Zo\u00eb <zoe@example.com>",
            "subject",
            OffsetDateTime.parse("2027-01-02T03:04:05.678-03:30"),
            Text.empty());
    String message = ChangesetTrailer.appendTrailer("Title\0\n\nBug:1\n\n", Changeset.GENESIS_ID);

    byte[] content = GitMapping.formatCommit(EMPTY_TREE, EMPTY_TREE, description, message);

    assertThat(new String(content, UTF_8))
        .isEqualTo(
            """
            tree 4b825dc642cb6eb9a060e54bf8d69288fbee4904
            parent 4b825dc642cb6eb9a060e54bf8d69288fbee4904
            author Zo\u00eb <zoe@example.com> 1798871645 -0330
            committer Zo\u00eb <zoe@example.com> 1798871645 -0330

            Title\ufffd

            Bug:1
            Piton-Changeset: 5c7d20038d199820ece6f04728c4f19e0ff8944487f0d3a14cf97b5945730175
            """);
  }

  @ParameterizedTest
  @CsvSource({
    "plain, FILE, plain",
    "%%.piton, FILE, .piton",
    "%%caf%E9, FILE, caf\u00e9",
    "%%.git, DIRECTORY, %git%.git",
    ".GIT, FILE, %git%.GIT",
    "a\\.git, FILE, %git%a%5C.git",
    "%git%x, FILE, %git%%25git%25x",
    ".gitmodules, FILE, .gitmodules",
    ".gitmodules, SYMLINK, %git%.gitmodules",
  })
  void formatsAName(String name, FileMode mode, String expected) {
    assertThat(new String(GitMapping.formatName(name, mode), ISO_8859_1)).isEqualTo(expected);
  }

  @Test
  void keepsTheResultsOfGeneratedMessages() {
    List<String> parts =
        List.of(
            "\n",
            "\n",
            "\n\n",
            " ",
            "\t",
            "\r",
            "\u2003",
            "\u00a0",
            "\0",
            "text",
            "Key: v",
            "#",
            "Signed-off-by: A",
            "(cherry picked from commit 1)",
            "Conflicts:",
            "Piton-Changeset: x",
            TrailerBlock.SCISSORS);

    assertThat(
            hashResults(parts, text -> ChangesetTrailer.appendTrailer(text, Changeset.GENESIS_ID)))
        .isEqualTo("35d9e111dafa82a2");
  }

  @Test
  void keepsTheResultsOfGeneratedAuthors() {
    OffsetDateTime time = OffsetDateTime.parse("1960-01-01T00:00+18:00");
    List<String> parts = List.of("A", " ", "<", ">", "<a@b>", "\n", "\0", "\u2003", "\u00e9");

    assertThat(
            hashResults(
                parts,
                author -> GitMapping.formatHeaders(Description.of(author, "", time, Text.empty()))))
        .isEqualTo("3cba2aec486f64d0");
  }

  @Test
  void keepsTheResultsOfGeneratedNames() {
    List<String> parts =
        List.of(
            ".",
            ".git",
            "GIT",
            "modules",
            "attributes",
            "git~1",
            "gi7eba~1",
            "\\",
            ":",
            " ",
            "\u200c",
            "%%",
            "%E9",
            "%git%",
            "%%#" + "0".repeat(64),
            "%%=QQ");

    assertThat(
            hashResults(
                parts,
                name ->
                    List.of(FileMode.values()).stream()
                        .map(mode -> new String(GitMapping.formatName(name, mode), ISO_8859_1))
                        .collect(Collectors.joining("/"))))
        .isEqualTo("97b2ea293406b916");
  }

  @Test
  void keepsTheVerdictsOnGeneratedSubmoduleFiles() {
    List<String> parts =
        List.of(
            "\nurl = ",
            "\npath = ",
            "\nupdate = ",
            "\n[submodule \"..\"]",
            "-",
            "!",
            "../",
            "./",
            ":",
            "http://",
            "a",
            "%0a",
            "%",
            "\"",
            "\\",
            "#");

    assertThat(hashResults(parts, text -> "" + isRejected("[submodule \"a\"]\nurl = " + text)))
        .isEqualTo("864b0cbbbef89550");
  }

  private static boolean isRejected(String text) {
    byte[] content = text.getBytes(UTF_8);
    TreeValue file = new TreeValue.File(FileMode.FILE, BlobWriter.writeBlob(content, _ -> {}));
    return GitContentRule.findViolation(
            ".gitmodules", file, _ -> StoredObject.create(ObjectKind.BLOB, content))
        != null;
  }

  /** The sequence of {@link Random#nextInt(int)} is part of its specification. */
  private static String hashResults(List<String> parts, Function<String, String> mapping) {
    Random random = new Random(1);
    StringBuilder results = new StringBuilder();
    for (int index = 0; index < 20_000; index++) {
      String input =
          IntStream.rangeClosed(0, random.nextInt(6))
              .mapToObj(_ -> parts.get(random.nextInt(parts.size())))
              .collect(Collectors.joining());
      results.append(mapping.apply(input)).append('|');
    }
    return Digest.compute(results.toString().getBytes(UTF_8)).toString().substring(0, 16);
  }
}
