package dev.piton.git;

import static dev.piton.git.TestGitRepository.formatFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ImportFidelityTest extends GitFixture {
  @Test
  void followsTheGraftFile() throws Exception {
    String graft = createTwoHistories();
    writeGraftFile("# comment\n\n" + graft + "\n");
    git.runGit("config", "advice.graftFileDeprecated", "false");

    assertThat(importMain().sequence()).isEqualTo(4);
    assertThat(exportMain().readLog("%T")).isEqualTo(git.readLog("%T"));
  }

  @Test
  void followsReplaceRefs() throws Exception {
    String[] graft = createTwoHistories().split(" ", -1);
    git.runGit("replace", "--graft", graft[0], graft[1]);
    git.runGit("replace", git.runGit("rev-parse", "main:b"), git.runGit("rev-parse", "old:a"));

    assertThat(importMain().sequence()).isEqualTo(4);
    assertThat(readMainFiles())
        .isEqualTo(Map.of("b", git.runGit("show", "main:b")))
        .containsValue("2");
  }

  @Test
  void rejectsCyclicAndMalformedGrafts() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("a", "2"));
    List<String> commits = git.readLog("%H");

    writeGraftFile(String.join(" ", commits));
    assertThatThrownBy(this::importMain).hasMessageContaining("its own ancestor");
    writeGraftFile("main");
    assertThatThrownBy(this::importMain).hasMessageContaining("malformed line \"main\"");
  }

  @Test
  void countsWhatIsNotCarried() throws Exception {
    String pointer = "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize 9\n";
    git.addCommits(
        formatFile(".gitattributes", "*.bat eol=crlf\n")
            + formatFile("plain/.gitattributes", "# eol=crlf\n*.png -text diff=image\n")
            + formatFile("first.bin", pointer.formatted("a".repeat(64)))
            + formatFile("copy.bin", pointer.formatted("a".repeat(64)))
            + formatFile(".piton", "reserved")
            + "M 160000 %s module\n".formatted("1".repeat(40)),
        formatFile("first.bin", pointer.formatted("b".repeat(64))));
    String signedMerge =
        "tree %s\nparent %s\nparent %s\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\ngpgsig x\n\nm\n"
            .formatted(
                git.runGit("rev-parse", "main^{tree}"),
                git.runGit("rev-parse", "main"),
                git.runGit("rev-parse", "main^"));
    git.runGit(
        "update-ref",
        "refs/heads/main",
        git.runGitWithInput(signedMerge, "hash-object", "-t", "commit", "-w", "--stdin"));
    for (String ref : List.of("tags/v1", "tags/v2", "tags/v3", "heads/side", "notes/commits")) {
      git.runGit("update-ref", "refs/" + ref, "main");
    }

    git.runGit("update-ref", "refs/tags/tree", "main^{tree}");

    assertThat(importMain().omissions())
        .isEqualTo(
            Map.of(
                Omission.TAGS,
                1L,
                Omission.BRANCHES,
                1L,
                Omission.NOTES_REFS,
                1L,
                Omission.MERGES,
                1L,
                Omission.SIGNATURES,
                1L,
                Omission.LFS_POINTERS,
                2L,
                Omission.SUBMODULES,
                1L,
                Omission.ATTRIBUTE_FILES,
                1L,
                Omission.ESCAPED_PATHS,
                1L));
  }

  @Test
  void reportsNothingForAPlainHistory() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("a", "2"));

    assertThat(importMain().omissions()).isEmpty();
  }

  /** Returns the graft that continues main's root commit with the branch "old". */
  private String createTwoHistories() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("a", "2"));
    git.runGit("branch", "-m", "main", "old");
    git.addCommits(formatFile("b", "3"), formatFile("b", "4"));
    return git.runGit("rev-parse", "main^") + " " + git.runGit("rev-parse", "old");
  }

  private void writeGraftFile(String text) throws Exception {
    Files.writeString(
        Files.createDirectories(git.directory().resolve("info")).resolve("grafts"), text);
  }
}
