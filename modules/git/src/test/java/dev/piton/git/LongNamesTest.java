package dev.piton.git;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.git.TestGitRepository.formatFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.git.GitNames;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class LongNamesTest extends GitFixture {
  private static final String NAME = "\u00e9".repeat(255);

  @Test
  void exportHasTheImportedTrees() throws Exception {
    String other = "\u00e9".repeat(190);
    git.addCommits(
        formatFile(NAME, "1") + formatFile(other + "/" + NAME, "2"),
        formatFile(other + "/a", "3") + formatFile("d/" + escapeName(), "4"),
        "D " + NAME + "\n",
        "D " + other + "\n");

    importMain();

    assertThat(exportMain().readLog("%T")).isEqualTo(git.readLog("%T"));
  }

  @Test
  void mirrorKeepsTheNameOfAFileThatALandMoved() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("old/" + NAME, "1"));
    importMain();
    repository.landFiles(deleteFile("old/" + escapeName()), writeText("new/" + escapeName(), "2"));

    exportToMirror();

    assertThat(git.runGit("ls-tree", "-rz", "--name-only", "main"))
        .isEqualTo("a\0new/" + NAME + "\0");
  }

  @Test
  void hashThatNoImportRecordedCollidesWithNoOtherName() throws Exception {
    repository.landFiles(
        writeText(GitNames.escapeName(escapeName().getBytes(StandardCharsets.UTF_8)), "1"));
    repository.landFiles(writeText(escapeName(), "2"));

    assertThat(exportMain().runGit("grep", "-h", "", "main").lines())
        .containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void stopsAtANameOver255Bytes() throws Exception {
    git.addCommits(formatFile(NAME + "a", "1"));

    assertThatThrownBy(this::importMain)
        .hasMessageContainingAll(git.readLog("%H").getLast(), "255");
  }

  private static String escapeName() {
    return GitNames.escapeName(NAME.getBytes(StandardCharsets.ISO_8859_1));
  }
}
