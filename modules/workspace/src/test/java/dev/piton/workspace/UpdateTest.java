package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.WorkspaceLander;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.update.UpdateRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateTest extends WorkspaceFixture {
  @Test
  void updateFromALostBaseKeepsEditsAndWhatOnlyTheWorkspaceHas() throws IOException {
    checkOut(Map.of("edited", "file:1", "lost", "file:only here", "moved", "file:old"));
    writeFile("edited", "2");
    TestRepository restored = new TestRepository();
    restored.replaceFiles(Map.of("moved", "file:old"));
    restored.replaceFiles(Map.of("edited", "file:1", "moved", "file:new", "added", "file:3"));

    try (Workspace workspace = Workspace.open(getRoot(), () -> restored, SystemCalls.getNative())) {
      assertThatThrownBy(() -> workspace.updateFromLostBase(Revision.main(), false))
          .hasMessageContainingAll("restore", "\"lost\"");
      assertThat(workspace.updateFromLostBase(Revision.main(), true).conflictPaths())
          .isEqualTo(toPaths("lost"));
      assertThat(workspace.getStatus().unresolvedPaths()).isEqualTo(toPaths("lost"));
      WorkspaceLander.landChanges(workspace, createResolution());
    }

    assertThat(restored.readFiles(restored.readMain().changeset()))
        .isEqualTo(
            Map.of(
                "edited",
                "file:2",
                "lost",
                "file:only here",
                "moved",
                "file:new",
                "added",
                "file:3"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateFromALostBaseKeepsTheWholeChangeOfTheWorkspace(boolean isLanded) throws IOException {
    Map<String, String> files =
        Map.of(".gitignore", "file:*.jar\n", "old", "file:1", "key", "file:2");
    checkOut(files);
    moveFile("old", "new");
    writeFile("lib.jar", "3");
    forcePath("lib.jar");
    runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("Rename")));
    deleteFile("key");
    runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("Delete")));
    if (isLanded) {
      land(createCommit("Land"));
      repository.landFiles(FileEdit.writeText("later", "4"));
      update(false);
    }
    TestRepository restored = new TestRepository();
    restored.replaceFiles(files);
    restored.landFiles(FileEdit.writeText("later", "4"));

    try (Workspace workspace = Workspace.open(getRoot(), () -> restored, SystemCalls.getNative())) {
      assertThat(workspace.updateFromLostBase(Revision.main(), true).conflictPaths())
          .containsExactlyInAnyOrderElementsOf(toPaths("key", "lib.jar", "new", "old"));
      WorkspaceLander.landChanges(workspace, createResolution());
    }

    assertThat(restored.readFiles(restored.readMain().changeset()))
        .containsOnlyKeys(".gitignore", "later", "lib.jar", "new");
  }

  @Test
  void followsARandomHistoryExactly() throws IOException {
    Random random = new Random(2);
    checkOut(TestFiles.generateFiles(random, 20));
    for (int step = 0; step < 100; step++) {
      Map<String, String> files = TestFiles.generateFiles(random, 20);
      repository.replaceFiles(files);
      update(false);
      assertThat(readFiles()).as("step %d", step).isEqualTo(files);
      assertThat(listChanges()).isEmpty();
    }
  }

  @Test
  void writesOnlyWhatChangedAndMergesEdits() throws IOException {
    checkOut(
        Map.of(
            "a/same", "file:1", "a/kept", "file:1", "a/merged", "file:" + LINES, "b/x", "file:1"),
        "a");
    Object changeTime = Files.getAttribute(getRoot().resolve("a/same"), "unix:ctime");
    writeFile("a/kept", "local");
    writeFile("a/merged", "0\n" + LINES);
    repository.replaceFiles(
        Map.of(
            "a/same",
            "file:1",
            "a/kept",
            "file:1",
            "a/merged",
            "executable:" + LINES + "8\n",
            "b/x",
            "file:2"));
    assertThat(update(false).mergedPaths()).containsExactly(RepositoryPath.of("a/merged"));
    assertThat(readFiles())
        .isEqualTo(
            Map.of(
                "a/same",
                "file:1",
                "a/kept",
                "file:local",
                "a/merged",
                "executable:0\n" + LINES + "8\n"));
    assertThat(Files.getAttribute(getRoot().resolve("a/same"), "unix:ctime")).isEqualTo(changeTime);
    assertThat(listChanges()).containsExactly("M a/kept", "M a/merged");
  }

  @Test
  void conflictChangesNothingUnlessMerging() throws IOException {
    checkOut(
        Map.of(
            "text",
            "file:base\n",
            "deleted",
            "file:1",
            "directory/x",
            "file:1",
            "clean",
            "file:1"));
    for (String path : List.of("text", "deleted", "directory/new", "ancestor")) {
      writeFile(path, "local\n");
    }
    Map<String, String> local = readFiles();
    repository.replaceFiles(
        Map.of(
            "text",
            "file:main\n",
            "directory",
            "file:2",
            "ancestor/x",
            "file:2",
            "clean",
            "file:2"));
    assertThatThrownBy(() -> update(false))
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.CONFLICT));
    assertThat(readFiles()).isEqualTo(local);

    assertThat(update(true).conflictPaths())
        .map(Object::toString)
        .containsExactly("ancestor", "ancestor/x", "deleted", "directory", "directory/new", "text");
    assertThat(readFiles())
        .isEqualTo(
            Map.of(
                "text",
                "file:<<<<<<< local\nlocal\n=======\nmain\n>>>>>>> incoming\n",
                "deleted",
                "file:local\n",
                "directory/new",
                "file:local\n",
                "ancestor",
                "file:local\n",
                "clean",
                "file:2"));
    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining("--resolved");
    writeFile("text", "both\n");
    land(
        new CommitRequest(
            InMemoryRepository.ADMIN, InMemoryRepository.AUTHOR, "m", List.of(), true));
    assertThat(readMainFiles()).isEqualTo(readFiles());
  }

  @Test
  void neverWritesThroughALocalSymlink(@TempDir Path outside) throws IOException {
    checkOut(Map.of("x", "file:1"));
    Files.createSymbolicLink(getRoot().resolve("d"), outside);
    repository.replaceFiles(Map.of("x", "file:1", "d/new", "file:1"));
    assertThat(update(true).conflictPaths())
        .containsExactly(RepositoryPath.of("d"), RepositoryPath.of("d/new"));
    assertThat(outside).isEmptyDirectory();
  }

  @Test
  void addsPathsToTheSelection() throws IOException {
    checkOut(Map.of("a/x", "file:1", "a/y", "file:1", "b/z", "file:1"), "a/x");
    writeFile("c/new", "1");
    runCommand(workspace ->
        workspace.update(
            new UpdateRequest(
                Revision.main(),
                List.of(RepositoryPath.of("a"), RepositoryPath.of("c")),
                false,
                _ -> false)));
    assertThat(readFiles()).containsOnlyKeys("a/x", "a/y", "c/new");
    assertThat(listChanges()).containsExactly("A c/new");
  }

  @ParameterizedTest
  @EnumSource
  void faultAtAnyCallNeverMixesChangesetsOrLosesAnEdit(Failpoint.Fault fault) throws IOException {
    Map<String, String> oldFiles =
        Map.of(
            "a/x",
            "file:old",
            "a/y/z",
            "file:old",
            "gone/x",
            "file:old",
            "merged",
            "file:" + LINES,
            "kept",
            "file:1");
    Map<String, String> newFiles =
        Map.of(
            "a/x",
            "file:new",
            "a/y",
            "file:new",
            "added/x",
            "file:new",
            "merged",
            "file:" + LINES + "8\n",
            "kept",
            "file:1");
    Map<String, String> expected = new HashMap<>(newFiles);
    expected.putAll(Map.of("merged", "file:0\n" + LINES + "8\n", "kept", "file:local"));
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      checkOut(oldFiles);
      writeFile("merged", "0\n" + LINES);
      writeFile("kept", "local");
      repository.replaceFiles(newFiles);
      Failpoint failpoint = new Failpoint(fault, callIndex);
      wasReached =
          failpoint.runCommand(() ->
              runCommand(
                  failpoint,
                  workspace -> workspace.update(UpdateRequest.of(Revision.main(), false))));
      assertThat(readFiles().values().containsAll(List.of("file:old", "file:new")))
          .as("mixed at call %d", callIndex)
          .isFalse();
      // The recovery is interrupted too.
      Failpoint second = new Failpoint(Failpoint.Fault.CRASH, new Random(callIndex).nextInt(80));
      second.runCommand(() -> runCommand(second, Workspace::getState));
      update(false);
      assertThat(readFiles()).as("call %d", callIndex).isEqualTo(expected);
      assertThat(runCommand(Workspace::hasSavedFiles)).isFalse();
    }
  }

  @Test
  void editBetweenACrashAndItsRecoveryIsKept() throws IOException {
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      checkOut(Map.of("x", "file:old"));
      repository.replaceFiles(Map.of("x", "file:new"));
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, callIndex);
      wasReached =
          failpoint.runCommand(() ->
              runCommand(
                  failpoint,
                  workspace -> workspace.update(UpdateRequest.of(Revision.main(), false))));
      writeFile("x", "edit");
      boolean isSaved = runCommand(Workspace::hasSavedFiles);
      assertThat(getRoot().resolve(isSaved ? ".piton/saved/1/x" : "x"))
          .as("call %d", callIndex)
          .hasContent("edit");
    }
  }
}
