package dev.piton.git;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.git.TestGitRepository.formatFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExportRejectedContentTest extends GitFixture {
  private static final List<String> HEADERS =
      List.of(
          "[submodule \"a\"]\n",
          "# c\r\n[SubModule \"a..b\"] ",
          "[submodule.a]\n",
          "[submodule \"a/..\"]\n",
          "[submodule \"\"]\n",
          "[submodule \"\\.\\.\\\\a\"]\n",
          "[other \"..\"]\n",
          "[submodule]\n",
          "bad line\n[submodule \"a\"]\n");
  private static final List<String> KEYS =
      List.of("url = ", "\tURL=", "path = ", "update = ", "branch = ", "; url = ");
  private static final List<String> VALUES =
      List.of(
          "a",
          "-a",
          "\"-a\"",
          "\\\n-a",
          "\" -a\"",
          "\"-a",
          "-\\q",
          "!a",
          "../a",
          "./../:a",
          "../\\n",
          "./%0a",
          "git://a/%0A",
          "git@host:a",
          "https://host/a # c",
          "https://user:key@host:443/a%20b",
          "https:///a",
          "https://host/%0a",
          "https::host",
          "http::https://[::1]/a");

  @Test
  void substitutesExactlyTheFilesThatGitRejects() throws Exception {
    Random random = new Random(1);
    StringBuilder files = new StringBuilder();
    for (int index = 0; index < 1000; index++) {
      String text =
          Stream.of(HEADERS, KEYS, VALUES, List.of("", "\n", "\r\n", "\n[bad"))
              .map(parts -> parts.get(random.nextInt(parts.size())))
              .collect(Collectors.joining());
      files.append(formatFile(index + "/.gitmodules", text));
    }
    for (int length = 2046; length < 2050; length++) {
      files.append(formatFile(length + "/.gitattributes", "a\n" + "b".repeat(length) + "\n"));
      files.append(formatFile(length + "/.GitAttributes", "\0" + "b".repeat(length)));
    }
    git.addCommits(files.toString());
    String errors = catchThrowable(() -> git.runGit("fsck")).getMessage();
    List<String> expected =
        git.runGit("ls-tree", "-r", "--format=%(objectname) %(path)", "main")
            .lines()
            .map(line ->
                errors.contains("error in blob " + line.substring(0, 40))
                    ? line.replace("/.", "/%git%.")
                    : line)
            .toList();
    importMain();

    TestGitRepository exported = exportMain();

    exported.runGit("fsck");
    assertThat(exported.runGit("ls-tree", "-r", "--format=%(objectname) %(path)", "main").lines())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void continuesAMirrorThatHasARejectedFileUnderItsOwnName() throws Exception {
    git.addCommits(formatFile(".gitattributes", "a".repeat(2048)));
    importMain();
    String originalTree = git.runGit("rev-parse", "main:");
    TestGitRepository exported = exportMain();
    String commit =
        exported
            .runGit("cat-file", "commit", "main")
            .replace(exported.runGit("rev-parse", "main:"), originalTree);
    String parent =
        git.writeObject(
            "commit", commit + "\n\nPiton-Changeset: " + repository.readMain().changeset() + "\n");
    git.runGit("update-ref", "refs/heads/main", parent);
    repository.landFiles(writeText(".gitattributes", "a"));

    git.loadStream(exportAfter(repository, "1", parent));
    exported.loadStream(exportAfter(repository, "1", exported.runGit("rev-parse", "main")));

    assertThat(git.runGit("ls-tree", "main"))
        .isEqualTo(exported.runGit("ls-tree", "main"))
        .hasLineCount(1);
  }
}
