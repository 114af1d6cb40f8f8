package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.BootId;
import dev.piton.workspace.state.PendingOperation;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StatusTest extends WorkspaceFixture {
  @Test
  void seesEveryKindOfChange() throws IOException {
    checkOut(
        Map.of(
            "edited",
            "file:1",
            "gone/x",
            "file:1",
            "link",
            "symlink:a",
            "mode",
            "file:1",
            "same",
            "file:1",
            "to-directory",
            "file:2",
            "to-file/x",
            "file:3",
            "module",
            "submodule:"));
    assertThat(listChanges()).isEmpty();
    writeFile("edited", "2");
    writeFile("same", "1");
    writeFile("module/content", "1");
    for (String path : List.of("gone/x", "link", "to-directory", "to-file/x", "to-file")) {
      Files.delete(getRoot().resolve(path));
    }
    Files.createSymbolicLink(getRoot().resolve("link"), Path.of("b"));
    Files.setPosixFilePermissions(
        getRoot().resolve("mode"), PosixFilePermissions.fromString("rwxr-xr-x"));
    writeFile("to-directory/x", "4");
    writeFile("to-file", "5");
    assertThat(listChanges())
        .containsExactly(
            "M edited",
            "D gone/x",
            "M link",
            "M mode",
            "D to-directory",
            "A to-directory/x",
            "A to-file",
            "D to-file/x");
  }

  @Test
  void seesAnEditThatKeepsSizeAndModificationTime() throws IOException {
    checkOut(Map.of("x", "file:1"));
    for (int round = 0; round < 200; round++) {
      writeFile("x", "1");
      assertThat(listChanges()).isEmpty();
      FileTime time = Files.getLastModifiedTime(getRoot().resolve("x"));
      writeFile("x", "2");
      Files.setLastModifiedTime(getRoot().resolve("x"), time);
      assertThat(listChanges()).containsExactly("M x");
    }
  }

  @Test
  void listsEditsInPathOrderWhenFilesAreHashedInBatches() throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (int index = 100; index < 400; index++) {
      files.put("d" + index / 10 + "/f" + index, "file:1");
    }
    checkOut(files);
    List<String> expected = new ArrayList<>();
    for (String path : files.keySet()) {
      if (path.endsWith("3")) {
        writeFile(path, "2");
        expected.add("M " + path);
      } else if (path.endsWith("7")) {
        Files.delete(getRoot().resolve(path));
        expected.add("D " + path);
      }
    }
    assertThat(listChanges()).isEqualTo(expected);
    // The second scan uses the fingerprints of the first.
    assertThat(listChanges()).isEqualTo(expected);
  }

  @Test
  void seesSwappedDirectories() throws IOException {
    checkOut(Map.of("a/x", "file:1", "b/x", "file:2"));
    assertThat(listChanges()).isEmpty();
    Files.move(getRoot().resolve("a"), getRoot().resolve("c"));
    Files.move(getRoot().resolve("b"), getRoot().resolve("a"));
    Files.move(getRoot().resolve("c"), getRoot().resolve("b"));
    assertThat(listChanges()).containsExactly("M a/x", "M b/x");
  }

  @Test
  void honorsIgnoreFilesIncludingThoseNotCheckedOut() throws IOException {
    checkOut(
        Map.of(
            ".gitignore",
            "file:\ufeff*.log\r\n\r\nbuild/\r\n/top\r\n",
            "src/.gitignore",
            "file:!keep.log\n/only-here\n",
            "src/tracked.log",
            "file:1",
            "src/build/tracked",
            "file:1"),
        "src");
    for (String path :
        List.of(
            "top",
            "stray",
            "src/a.log",
            "src/keep.log",
            "src/tracked.log",
            "src/build/keep.log",
            "src/only-here",
            "src/d/only-here",
            "src/top",
            "src/.git/HEAD")) {
      writeFile(path, "new");
    }
    assertThat(listChanges())
        .containsExactly("A src/d/only-here", "A src/keep.log", "A src/top", "M src/tracked.log");
    assertThat(runCommand(Workspace::getStatus).scan().outsidePaths())
        .containsExactly(RepositoryPath.of("stray"));
  }

  @Test
  void detectsRenamesWithAndWithoutEdits() throws IOException {
    checkOut(
        Map.of("exact", "file:content", "edited", "file:" + LINES, "unrelated", "file:a\nb\n"));
    Files.move(getRoot().resolve("exact"), getRoot().resolve("exact2"));
    Files.delete(getRoot().resolve("edited"));
    Files.delete(getRoot().resolve("unrelated"));
    writeFile("edited2", LINES + "8\n");
    writeFile("unrelated2", "c\nd\n");
    Map<String, String> renames = new HashMap<>();
    runCommand(Workspace::getStatus)
        .renameSources()
        .forEach((path, source) -> renames.put(path.toString(), source.path().toString()));
    assertThat(renames).isEqualTo(Map.of("exact2", "exact", "edited2", "edited"));
  }

  @Test
  void reportsAndCleansANameThatIsNotUtf8() throws Exception {
    checkOut(Map.of("x", "file:1"));
    assertThat(
            new ProcessBuilder("sh", "-c", ": > \"$(printf 'bad\\377')\"")
                .directory(getRoot().toFile())
                .start()
                .waitFor())
        .isZero();
    writeFile("x", "2");
    assertThat(runCommand(Workspace::getStatus).scan().unsupportedPaths()).hasSize(1);
    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining("not UTF-8");
    checkOut(Map.of("x", "file:1"));
    assertThat(TestFiles.listNames(parent)).containsExactly("workspace");
  }

  @Test
  void rebuildsADamagedIndex() throws IOException {
    checkOut(Map.of("x", "file:1", "y", "file:1"));
    writeFile("x", "2");
    writeFile(".piton/index", "");
    assertThat(listChanges()).containsExactly("M x");
  }

  @Test
  void fileTruncatedByAPowerFailureIsNotLandedAsAnEdit() throws IOException {
    checkOut(Map.of("x", "file:1"));
    writeFile("x", "");
    runCommand(workspace -> {
      WorkspaceState state = workspace.getState();
      workspace.writeState(
          new WorkspaceState(
              state.base(),
              state.paths(),
              state.generation(),
              new BootId("earlier"),
              List.of(),
              PendingOperation.NONE));
      return state;
    });
    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining("--resolved");
  }
}
