package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.LandResult;
import dev.piton.workspace.commit.Drafts;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Committing, landing and discarding a part of the local changes. */
class ChosenPathsTest extends WorkspaceFixture {
  @Test
  void landTakesOnlyTheChosenPaths() throws IOException {
    checkOut(Map.of("a/edited", "file:1", "a/gone", "file:2", "ab", "file:3", "b", "file:4"));
    writeFile("a/edited", "5");
    writeFile("a/new", "6");
    writeFile("ab", "7");
    Files.delete(getRoot().resolve("a/gone"));
    Files.delete(getRoot().resolve("b"));

    land(createCommitOf("m", "a"));

    assertThat(readMainFiles())
        .isEqualTo(Map.of("a/edited", "file:5", "a/new", "file:6", "ab", "file:3", "b", "file:4"));
    assertThat(listChanges()).containsExactly("M ab", "D b");
  }

  @Test
  void otherPathsStayUnresolvedAndForced() throws IOException {
    checkOut(Map.of(".gitignore", "file:*.log", "a", "file:1", "b", "file:1", "x", "file:1"));
    for (String path : List.of("a", "b", "x", "forced.log")) {
      writeFile(path, "local " + path);
    }
    repository.replaceFiles(
        Map.of(".gitignore", "file:*.log", "a", "file:1", "b", "file:1", "x", "file:main"));
    update(true);
    forcePath("forced.log");

    land(createCommitOf("a", "a"));
    runCommand(workspace -> Drafts.commitChanges(workspace, createCommitOf("b", "b")));

    assertThat(listChanges()).containsExactly("A forced.log", "M x");
    assertThatThrownBy(() -> land(createCommit("all"))).hasMessageContaining("--resolved");
    discardPaths("x");
    writeFile("x", "again");
    assertThat(runCommand(Workspace::getStatus).unresolvedPaths()).isEmpty();
  }

  @Test
  void mistypedPathLandsNothingAndARepeatedCommandLandsOnce() throws IOException {
    checkOut(Map.of("a", "file:1", "b", "file:2", "c", "file:3"));
    writeFile("a", "4");
    runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("draft")));
    Files.delete(getRoot().resolve("b"));
    writeFile("c", "5");
    assertThatThrownBy(() -> land(createCommitOf("m", "typo"))).hasMessageContaining("typo");
    assertThatThrownBy(() -> land(createCommitOf("m", "b", "typo"))).hasMessageContaining("typo");
    assertThat(readMainFiles()).containsEntry("a", "file:1");

    // As after a run that committed, and failed before it landed.
    runCommand(workspace -> Drafts.commitChanges(workspace, createCommitOf("m", "b")));
    land(createCommitOf("m", "b"));
    assertThat(land(createCommitOf("m", "b")).result()).isInstanceOf(LandResult.Landed.class);

    assertThat(readMainFiles()).isEqualTo(Map.of("a", "file:4", "c", "file:3"));
    assertThat(listChanges()).containsExactly("M c");
  }

  @Test
  void discardRestoresEveryKindOfChangeAndKeepsIgnoredFiles() throws IOException {
    Map<String, String> files =
        Map.of(
            ".gitignore", "file:*.log",
            "d/edited", "executable:1",
            "d/link", "symlink:a",
            "d/module", "submodule:",
            "d/to-directory", "file:2",
            "d/to-file/x", "file:3",
            "other", "file:4");
    checkOut(files);
    for (String name : List.of("link", "module", "to-directory", "to-file/x", "to-file")) {
      Files.delete(getRoot().resolve("d/" + name));
    }
    for (String name : List.of("edited", "link", "to-directory/x", "to-file", "new/x", "a.log")) {
      writeFile("d/" + name, "5");
    }
    writeFile("other", "6");
    forcePath("d/a.log");
    List<String> changes = listChanges();
    runCommand(workspace -> workspace.discardChanges(toPaths("d"), true));
    assertThatThrownBy(() -> discardPaths("d", "typo")).hasMessageContaining("typo");
    assertThat(listChanges()).isEqualTo(changes);

    discardPaths("d");

    assertThat(listChanges()).containsExactly("M other");
    assertThat(getRoot().resolve("d/a.log")).hasContent("5");
    assertThat(getRoot().resolve("d/new")).doesNotExist();
    assertThat(runCommand(Workspace::hasSavedFiles)).isFalse();
  }

  @Test
  void interruptedDiscardDoesAllOrNothing() throws IOException {
    for (int callIndex = 0; ; callIndex++) {
      checkOut(Map.of("d/a", "file:1", "other", "file:2"));
      for (String path : List.of("d/a", "d/new", "other")) {
        writeFile(path, "edit");
      }
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, callIndex);
      if (!failpoint.runCommand(
          () ->
              runCommand(failpoint, workspace -> workspace.discardChanges(toPaths("d"), false)))) {
        break;
      }
      assertThat(listChanges()).isIn(List.of("M other"), List.of("M d/a", "A d/new", "M other"));
    }
    assertThat(listChanges()).containsExactly("M other");
  }
}
