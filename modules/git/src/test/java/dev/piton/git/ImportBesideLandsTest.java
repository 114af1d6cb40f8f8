package dev.piton.git;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.git.TestGitRepository.formatFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Tip;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ImportBesideLandsTest extends GitFixture {
  @BeforeEach
  void importFirstCommit() throws Exception {
    git.addCommits(formatFile("a", "1") + formatFile("b", "original"));
    importMain();
  }

  @Test
  void namesTheLandAndContinuesAfterItsRevert() throws Exception {
    Tip land = repository.landFiles(writeText("a", "landed"));
    repository.landFiles(writeText("c", "unrelated"));
    git.addCommits(formatFile("b", "2"), formatFile("a", "2"), formatFile("a", "3"));

    assertConflict("a", land);
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "landed", "b", "2", "c", "unrelated"));
    repository.landFiles(writeText("a", "1"));

    assertThat(importMain().importedCount()).isEqualTo(2);
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "3", "b", "2", "c", "unrelated"));
  }

  @Test
  void continuesWhenMainHasTheContentOfTheCommit() throws Exception {
    repository.landFiles(writeText("a", "2"), deleteFile("b"), writeText("c", "new"));
    git.addCommits(
        formatFile("a", "2") + "D b\n" + formatFile("c", "new") + formatFile("moved", "original"),
        formatFile("a", "3"));
    importMain();
    git.addCommits(formatFile("a", "4") + formatFile("b", "again"));
    importMain();

    assertThat(repository.readChangeset(repository.resolveSequence(3)).files().files())
        .singleElement()
        .satisfies(file -> assertThat(file.path()).hasToString("moved"))
        .satisfies(file -> assertThat(file.copySource()).isNull());
    assertThat(exportMain().readLog("%T").getLast()).isEqualTo(git.readLog("%T").getLast());
  }

  @Test
  void comparesModesToo() throws Exception {
    Tip land = repository.landFiles(writeText("a", "2"));
    git.addCommits(formatFile("100755", "a", "2"));

    assertConflict("a", land);
  }

  @Test
  void neverReplacesALandedFileAboveOrUnderAPath() throws Exception {
    Tip land = repository.landFiles(writeText("x", "file"), writeText("y/z", "file"));
    git.addCommits(formatFile("x/child", "1"), formatFile("y", "2"));

    assertConflict("x", land);
    repository.landFiles(deleteFile("x"));
    assertConflict("y/z", land);
    repository.landFiles(deleteFile("y/z"));
    importMain();

    assertThat(readMainFiles())
        .isEqualTo(Map.of("a", "1", "b", "original", "x/child", "1", "y", "2"));
  }

  @Test
  void acceptsTheSameChangeFromAFileToADirectory() throws Exception {
    repository.landFiles(deleteFile("a"), writeText("a/landed", "x"));
    git.addCommits("D a\n" + formatFile("a/imported", "y"));

    importMain();

    assertThat(readMainFiles())
        .isEqualTo(Map.of("a/imported", "y", "a/landed", "x", "b", "original"));
  }

  private void assertConflict(String path, Tip land) {
    assertThatThrownBy(this::importMain)
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.CONFLICT))
        .hasMessageContainingAll("path=\"" + path + "\"", "piton revert " + land.changeset());
  }
}
