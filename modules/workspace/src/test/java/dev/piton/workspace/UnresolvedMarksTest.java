package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.api.Revision;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.Rebases;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.BootId;
import dev.piton.workspace.update.UpdateRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that needs review stays unresolved until the user resolves that very file. */
class UnresolvedMarksTest extends WorkspaceFixture {
  /** Its conflicts have no markers, so only the mark stops a land. */
  private static final String BINARY = "\0" + LINES.repeat(10);

  private void createBinaryConflict() throws IOException {
    checkOut(Map.of("a", "file:" + BINARY));
    writeFile("a", BINARY + "local\n");
    repository.replaceFiles(Map.of("a", "file:" + BINARY + "main\n"));
    update(true);
  }

  private void assertLandNeedsReview(String... paths) {
    assertThatThrownBy(() -> land(createCommitOf("m", paths))).hasMessageContaining("--resolved");
  }

  private Rebases createRebases(Workspace workspace) {
    return new Rebases(workspace, new DraftRewriter(repository), InMemoryRepository.ADMIN);
  }

  private void finishRebase(CommitRequest request) {
    runCommand(workspace -> createRebases(workspace).finishRebase(request));
  }

  private void createRebaseConflicts() throws IOException {
    checkOut(Map.of("a", "file:" + BINARY, "b", "file:\0base", "guarded", "file:1"));
    writeFile("a", BINARY + "local\n");
    writeFile("b", "\0local");
    runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));
    repository.landFiles(
        FileEdit.writeText("a", BINARY + "main\n"), FileEdit.writeText("b", "\0main"));
    runCommand(workspace -> createRebases(workspace).rebaseStack(Revision.main(), true));
  }

  @Test
  void resolvingSomePathsDoesNotFinishARebase() throws IOException {
    createRebaseConflicts();
    assertThatThrownBy(() -> finishRebase(createResolution("a"))).hasMessageContaining("\"b\"");
    moveFile("a", "c");
    assertThatThrownBy(() -> finishRebase(createResolution("a", "b")))
        .hasMessageContaining("\"c\"");
    assertThat(listUnresolved()).containsExactly("a", "b");

    finishRebase(createResolution("a", "b", "c"));

    assertThat(listUnresolved()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markFollowsARenameOnMain(boolean isRenamedLocally) throws IOException {
    createBinaryConflict();
    if (isRenamedLocally) {
      moveFile("a", "b");
    }
    repository.replaceFiles(Map.of("b", "file:" + BINARY + "main\n"));

    update(false);

    assertThat(listUnresolved()).containsExactly("b");
    assertLandNeedsReview();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markFollowsALocalRename(boolean isSourceRestored) throws IOException {
    createBinaryConflict();
    moveFile("a", "b");
    if (isSourceRestored) {
      discardPaths("a");
    }

    assertLandNeedsReview("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new/a", "b"})
  void markFollowsAFileThatMainDeleted(String newPath) throws IOException {
    checkOut(Map.of("old/a", "file:1", "other", "file:2"));
    writeFile("old/a", "local");
    repository.replaceFiles(Map.of("other", "file:2"));
    update(true);
    moveFile("old/a", newPath);

    assertLandNeedsReview();
    writeFile("later", "3");
    assertThat(listUnresolved()).containsExactly(newPath);
    moveFile(newPath, "again/" + newPath);
    assertThat(listUnresolved()).containsExactly("again/" + newPath);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictIncludesAnIgnoredFileOnlyWhileItLasts(boolean isKept) throws IOException {
    checkOut(Map.of("a", "file:1", "out.gen", "file:1"));
    writeFile("out.gen", "2");
    repository.replaceFiles(Map.of("a", "file:1", ".gitignore", "file:*.gen"));
    update(true);
    assertThat(listUnresolved()).containsExactly("out.gen");
    if (!isKept) {
      deleteFile("out.gen");
    }
    writeFile("a", "2");
    land(createResolution());
    writeFile("out.gen", "3");

    assertThat(listChanges()).isEqualTo(isKept ? List.of("M out.gen") : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictIncludesNeitherALaterFileNorADirectoryAtItsPath(boolean isDirectory)
      throws IOException {
    checkOut(Map.of("first.gen", "file:1", "second.gen", "file:1"));
    writeFile("first.gen", "2");
    writeFile("second.gen", "2");
    repository.replaceFiles(Map.of(".gitignore", "file:*.gen"));
    update(true);
    if (isDirectory) {
      deleteFile("first.gen");
    } else {
      discardPaths("first.gen");
    }
    writeFile(isDirectory ? "first.gen/key" : "first.gen", "private");

    assertThat(listChanges()).containsExactly("A second.gen");
  }

  @Test
  void conflictDoesNotIncludeAnIgnoredDirectory() throws IOException {
    checkOut(Map.of(".gitignore", "file:build/"));
    writeFile("build/key", "private");
    repository.landFiles(FileEdit.writeText("build", "script"));

    update(true);

    assertThat(listChanges()).containsExactly("D build");
  }

  @Test
  void everyChangeThatPredatesARebootNeedsReview() throws IOException {
    checkOut(
        Map.of(
            ".gitignore", "file:.env", "lost", "file:1", "truncated", "file:2", "later", "file:3"));
    writeFile(".env", "private");
    writeFile(".gitignore", "");
    writeFile("truncated", "");
    writeFile("revived", "4");
    deleteFile("lost");

    BootId.bindCurrent("next")
        .call(() -> {
          assertLandNeedsReview();
          writeFile("later", "5");
          discardPaths(".gitignore");
          assertThat(listUnresolved()).containsExactly("lost", "revived", "truncated");
          return assertThat(listChanges()).doesNotContain("A .env");
        });
  }

  @Test
  void directoryOfAMergedFileIsSyncedBeforeTheIntentEnds() throws IOException {
    checkOut(Map.of("d/merged", "file:" + LINES));
    writeFile("d/merged", "0\n" + LINES);
    repository.replaceFiles(Map.of("d/merged", "file:" + LINES + "8\n"));
    Set<Path> syncedPaths = ConcurrentHashMap.newKeySet();
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) -> {
          if (call == SystemCalls.Call.FSYNC
              && Files.exists(getRoot().resolve(".piton/installing"))
              && Files.exists(getRoot().resolve("d/merged"))) {
            syncedPaths.add(TestFiles.readDescriptorPath(first));
          }
          return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
        };

    runCommand(calls, workspace -> workspace.update(UpdateRequest.of(Revision.main(), false)));

    assertThat(syncedPaths).contains(getRoot().resolve("d").toRealPath());
  }

  @ParameterizedTest
  @CsvSource({"util/core.py, util", "util, util/x"})
  void mergedFileConflictsWithAnIncomingOneAboveOrBelowIt(String localPath, String mainPath)
      throws IOException {
    checkOut(Map.of("util.py", "file:" + LINES));
    moveFile("util.py", localPath);
    repository.replaceFiles(Map.of("util.py", "file:" + LINES + "8\n", mainPath, "file:new"));

    update(true);

    assertThat(readFiles()).isEqualTo(Map.of(localPath, "file:" + LINES + "8\n"));
    assertThat(listUnresolved()).contains(localPath, mainPath);
  }

  @Test
  void unionMergeOfAnIgnoredFileIsAConflict() throws IOException {
    checkOut(Map.of(".gitignore", "file:.env", ".gitattributes", "file:.env merge=union"));
    writeFile(".env", "private\n");
    repository.landFiles(FileEdit.writeText(".env", "public\n"));

    assertThatThrownBy(() -> update(false)).hasMessageContaining(".env");
    update(true);

    assertLandNeedsReview();
  }

  @ParameterizedTest
  @ValueSource(strings = {"discard", "land", "update"})
  void copyWithMarkersOutlivesItsConflict(String command) throws IOException {
    checkOut(Map.of("a", "file:base\n"));
    writeFile("a", "local\n");
    if (command.equals("update")) {
      runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));
    }
    repository.replaceFiles(Map.of("a", "file:main\n"));
    runCommand(workspace -> createRebases(workspace).rebaseStack(Revision.main(), true));
    Files.copy(getRoot().resolve("a"), getRoot().resolve("a.orig"));

    switch (command) {
      case "discard" -> discardPaths("a");
      case "update" -> update(false);
      default -> {
        writeFile("a", "both\n");
        land(createResolution("a"));
      }
    }

    assertThatThrownBy(() -> land(createResolution())).hasMessageContainingAll("markers", "a.orig");
  }

  @Test
  void conflictOfALocalRenameStaysWhenTheFileMovesBack() throws IOException {
    checkOut(Map.of("a", "file:" + BINARY));
    moveFile("a", "b");
    writeFile("b", BINARY + "local\n");
    repository.replaceFiles(Map.of("a", "file:" + BINARY + "main\n"));
    update(true);
    moveFile("b", "a");

    assertLandNeedsReview();
  }

  @Test
  void resolvedLandOfTheConflictingPathsLandsTheDraft() throws IOException {
    createRebaseConflicts();
    deleteFile("b");
    finishRebase(createResolution("a", "b"));

    assertThatThrownBy(() -> land(createCommitOf("m", "typo"))).hasMessageContaining("typo");
    land(createResolution("a", "b"));

    assertThat(readMainFiles()).isEqualTo(readFiles());
  }

  @Test
  void fileThatIsRenamedAgainDuringItsResolutionKeepsItsSource() throws IOException {
    checkOut(Map.of("a", "file:" + BINARY));
    moveFile("a", "b");
    writeFile("b", BINARY + "local\n");
    runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));
    repository.replaceFiles(Map.of("a", "file:" + BINARY + "main\n"));
    runCommand(workspace -> createRebases(workspace).rebaseStack(Revision.main(), true));
    moveFile("b", "c");

    finishRebase(createResolution());

    Changeset draft = repository.readChangeset(runCommand(Workspace::getState).base().changeset());
    assertThat(
            draft
                .files()
                .iterateFiles(repository::readObject, RepositoryPath.of("c"))
                .next()
                .copySource())
        .extracting(FileChange.CopySource::path)
        .isEqualTo(RepositoryPath.of("a"));
  }

  /** Release 0.2.0 lists a conflicting file that the base lacks with the forced files. */
  @Test
  void markOfAnEarlierReleaseFollowsAFileThatMainDeleted() throws IOException {
    checkOut(Map.of("a", "file:1", "kept", "file:2"));
    writeFile("a", "edited");
    repository.landFiles(FileEdit.deleteFile("a"));
    update(true);
    moveFile(".piton/untracked-conflicts", ".piton/forced");

    moveFile("a", "b");

    assertThat(listUnresolved()).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"truncated", "lost", "reverted", "revived"})
  void fileThatIsDamagedWhileItsLandIsPendingNeedsReviewAfterTheRerun(String damagedPath)
      throws IOException {
    checkOut(Map.of("reverted", "file:old", "revived", "file:obsolete"));
    for (String path : List.of("truncated", "lost", "reverted", "intact")) {
      writeFile(path, "new");
    }
    deleteFile("revived");
    repository.interceptNextLand(land -> new LandResult.Unknown("lost " + land.get()));
    land(createCommit("m"));
    switch (damagedPath) {
      case "truncated" -> writeFile(damagedPath, "");
      case "lost" -> deleteFile(damagedPath);
      case "reverted" -> writeFile(damagedPath, "old");
      default -> writeFile(damagedPath, "obsolete");
    }

    BootId.bindCurrent("next")
        .call(() -> {
          assertThat(listUnresolved()).contains(damagedPath);
          assertThat(land(createCommit("m")).result()).isInstanceOf(LandResult.Landed.class);
          writeFile("intact", "edited");
          return assertThat(listUnresolved()).containsExactly(damagedPath);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvedConfirmsNoChangeOfARebootThatWasNeverReported(boolean isUpdatedFirst)
      throws IOException {
    checkOut(Map.of("truncated", "file:1", "edited", "file:2"));
    writeFile("truncated", "");
    writeFile("edited", "3");

    BootId.bindCurrent("next")
        .run(() -> {
          if (isUpdatedFirst) {
            repository.landFiles(FileEdit.writeText("other", "4"));
            update(false);
          }
          assertThatThrownBy(() -> land(createResolution("edited")))
              .hasMessageContaining("truncated");
          discardPaths("truncated");
          land(createResolution());
        });

    assertThat(readMainFiles())
        .containsEntry("truncated", "file:1")
        .containsEntry("edited", "file:3");
  }
}
