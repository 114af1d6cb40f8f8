package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which ignored files and nested repositories are part of the local changes. */
class UntrackedFilesTest extends WorkspaceFixture {
  private static final String RULES = "file:*.log\nbuild/\n.env\n/out/*\n";

  @Test
  void movedDirectoryLandsOnceItsIgnoredTrackedFilesAreAdded() throws IOException {
    checkOut(
        Map.of(
            ".gitignore", RULES,
            "old/a.txt", "file:a",
            "old/edited.log", "file:1",
            "old/deep/build/tool", "executable:2"));
    moveFile("old", "new");
    writeFile("new/edited.log", "edited");
    writeFile("new/untracked.log", "3");
    writeFile("new/deep/build/output", "4");
    assertThatThrownBy(() -> land(createCommit("m")))
        .hasMessageContainingAll("new/edited.log", "new/deep/build/tool");

    forcePath("new/edited.log");
    forcePath("new/deep/build/tool");
    land(createCommit("m"));

    assertThat(readMainFiles())
        .isEqualTo(
            Map.of(
                ".gitignore", RULES,
                "new/a.txt", "file:a",
                "new/edited.log", "file:edited",
                "new/deep/build/tool", "executable:2"));
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void movedDirectoryMayHoldOnlyIgnoredFiles() throws IOException {
    Map<String, String> files = new HashMap<>(Map.of(".gitignore", RULES));
    for (int index = 0; index < 200; index++) {
      files.put("old/" + index + "/expected.log", "file:" + index);
    }
    checkOut(files);
    moveFile("old", "new");

    assertThat(listUnresolved()).hasSize(200);
  }

  @Test
  void ignoredTrackedFileMovesBetweenTrackedDirectories() throws IOException {
    checkOut(Map.of(".gitignore", RULES, "a/x.log", "file:1", "b/y", "file:2"));
    Files.setLastModifiedTime(getRoot().resolve("a/x.log"), FileTime.fromMillis(0));
    moveFile("a/x.log", "b/x.log");

    assertThat(listUnresolved()).containsExactly("a/x.log");
  }

  @Test
  void deletionDoesNotAddACopyOrAPrivateFile() throws IOException {
    checkOut(
        Map.of(
            ".gitignore", RULES,
            "img/logo", "file:1",
            "a/.env", "file:example",
            "a/code", "file:code",
            "b/y", "file:2"));
    writeFile("out/img/logo", "1");
    writeFile("b/.env", "secret");
    Files.setLastModifiedTime(getRoot().resolve("b/.env"), FileTime.fromMillis(0));
    Files.delete(getRoot().resolve("img/logo"));
    Files.delete(getRoot().resolve("a/.env"));
    moveFile("a/code", "b/code");

    assertThat(listChanges()).containsExactly("D a/.env", "D a/code", "A b/code", "D img/logo");
  }

  @Test
  void forcedFileIsAddedOnce() throws IOException {
    checkOut(Map.of(".gitignore", RULES));
    writeFile("build/a", "1");
    writeFile("build/sub/b", "2");
    assertThatThrownBy(() -> addPath("build/sub", false)).hasMessageContaining("--force");
    assertThatThrownBy(() -> addPath("build/absent", true)).hasMessageContaining("does not exist");

    addPath("build/sub", true);
    writeFile("build/sub/later", "3");
    assertThat(listChanges()).containsExactly("A build/sub/b");
    land(createCommit("add"));
    Files.delete(getRoot().resolve("build/sub/b"));
    land(createCommit("delete"));
    writeFile("build/sub/b", "2");

    assertThat(listChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {".git/objects/pack/a", ".git", ".piton/state"})
  void nestedRepositoryIsLeftOutUnlessNamed(String marker) throws IOException {
    checkOut(Map.of("a", "file:1"));
    writeFile("vendor/own", "2");
    writeFile("vendor/clone/" + marker, "3");
    writeFile("vendor/clone/src/secret", "4");
    writeFile("vendor/clone/src/public", "5");
    writeFile("vendor/.piton-staging-0/1/secret", "6");
    addPath("vendor", true);

    assertThat(listChanges()).containsExactly("A vendor/own");
    assertThat(runCommand(Workspace::getStatus).scan().nestedPaths())
        .containsExactly(RepositoryPath.of("vendor/clone"));

    addPath("vendor/clone/src/public", true);
    assertThat(listChanges()).containsExactly("A vendor/clone/src/public", "A vendor/own");
    land(createCommit("m"));
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void otherSystemsRepositoryIsLeftOut() throws IOException {
    checkOut(Map.of("a", "file:1"));
    writeFile("clone/.hg/requires", "2");
    writeFile("clone/secret", "3");

    assertThat(listChanges()).isEmpty();
  }

  @Test
  void fileThatIsOnlyNamedLikeAStagingDirectoryIsAChange() throws IOException {
    checkOut(Map.of("a", "file:1"));
    writeFile(".piton-staging-notes.md", "2");
    writeFile(".piton-staging-copy", "3");

    assertThat(listChanges()).containsExactly("A .piton-staging-notes.md");
  }

  private void addPath(String path, boolean isForced) {
    runCommand(workspace -> {
      workspace.getMarks().addPaths(List.of(RepositoryPath.of(path)), isForced);
      return path;
    });
  }
}
