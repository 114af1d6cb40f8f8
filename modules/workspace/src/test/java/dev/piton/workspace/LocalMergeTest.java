package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.PageRequest;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.RepositoryQueries;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.Rebases;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merges whose result depends on what is on disk, or on the checked-out paths. */
class LocalMergeTest extends WorkspaceFixture {
  private static final String FILE = "file:" + LINES;
  private static final CommitRequest RESOLVED =
      new CommitRequest(InMemoryRepository.ADMIN, InMemoryRepository.AUTHOR, "m", List.of(), true);

  @Test
  void editFollowsItsFileOutOfTheCheckedOutPaths() throws IOException {
    checkOut(Map.of("a/x", FILE, "a/y", "file:y", "b/z", "file:z"), "a");
    writeFile("a/x", "0\n" + LINES);
    repository.replaceFiles(Map.of("b/x", FILE + "8\n", "a/y", "file:y", "b/z", "file:z"));

    update(false);

    assertThat(readFiles()).isEqualTo(Map.of("a/y", "file:y", "b/x", "file:0\n" + LINES + "8\n"));
    assertThat(listChanges()).containsExactly("M b/x");
  }

  @Test
  void editStaysWhereItIsIfAnIgnoredFileIsInTheWay() throws IOException {
    checkOut(Map.of("x", FILE, ".gitignore", "file:out\n"));
    writeFile("x", "0\n" + LINES);
    writeFile("out", "ignored");
    repository.replaceFiles(Map.of("out/x", FILE, ".gitignore", "file:out\n"));

    assertThat(update(true).conflictPaths()).map(Object::toString).containsExactly("out/x", "x");
    assertThat(readFiles())
        .containsEntry("x", "file:0\n" + LINES)
        .containsEntry("out", "file:ignored");
  }

  @Test
  void additionToAMovedDirectoryConflictsOnEitherSide() throws IOException {
    checkOut(Map.of("old/x", FILE));
    writeFile("old/new", "local");
    repository.replaceFiles(Map.of("moved/x", FILE));
    assertThat(update(true).conflictPaths()).map(Object::toString).containsExactly("old/new");

    checkOut(Map.of("old/x", FILE));
    Files.move(getRoot().resolve("old"), getRoot().resolve("moved"));
    repository.replaceFiles(Map.of("old/x", FILE, "old/new", "file:main"));
    assertThat(update(true).conflictPaths()).map(Object::toString).containsExactly("old/new");
    assertThat(readFiles()).isEqualTo(Map.of("moved/x", FILE, "old/new", "file:main"));
  }

  @Test
  void additionDeepInADirectoryThatMainMovedConflicts() throws IOException {
    checkOut(Map.of("old/a/x", FILE));
    writeFile("old/b/new", "local");
    repository.replaceFiles(Map.of("moved/a/x", FILE));

    assertThat(update(true).conflictPaths()).isEqualTo(toPaths("old/b/new"));
  }

  @Test
  void ignoredFileDoesNotHideTheMoveOfItsDirectory() throws IOException {
    checkOut(Map.of("old/a/x", FILE, ".gitignore", "file:*.o\n"));
    moveFile("old/a/x", "moved/a/x");
    writeFile("old/a/x.o", "output");
    repository.replaceFiles(
        Map.of("old/a/x", FILE, "old/new", "file:main", ".gitignore", "file:*.o\n"));

    assertThat(update(true).conflictPaths()).isEqualTo(toPaths("old/new"));
  }

  @Test
  @SuppressWarnings("restricted")
  void updateDoesNotNeedAnUnreadableSiblingOfANewFile() throws IOException {
    checkOut(Map.of("s/billing/x", FILE, "s/web/x", FILE));
    repository.replaceFiles(Map.of("s/billing/x", FILE, "s/web/x", FILE, "s/web/new", FILE));
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) ->
            call == SystemCalls.Call.OPENAT
                    && MemorySegment.ofAddress(second)
                        .reinterpret(Integer.MAX_VALUE)
                        .getString(0)
                        .equals("billing")
                ? -Errno.EACCES
                : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);

    try (Workspace workspace = Workspace.open(getRoot(), () -> repository, calls)) {
      workspace.update(UpdateRequest.of(Revision.main(), false));
    }

    assertThat(readFiles()).containsKey("s/web/new");
  }

  @Test
  void mainsChangeOfASubmoduleConflictsOnlyWithItsRemoval() throws IOException {
    checkOut(Map.of("kept", "submodule:", "removed", "submodule:"));
    deleteFile("removed");
    var submodule = new TreeValue.Submodule(new GitCommitId("2".repeat(40)));
    repository.landFiles(
        FileEdit.of(RepositoryPath.of("kept"), submodule, null),
        FileEdit.of(RepositoryPath.of("removed"), submodule, null));

    assertThatThrownBy(() -> update(false)).hasMessageContaining("conflict");
    assertThat(update(true).conflictPaths()).isEqualTo(toPaths("removed"));
  }

  @Test
  void largeFileTakesMainsEditToItsLocalPath() throws IOException {
    String content = "file:" + LINES.repeat(100_000);
    checkOut(Map.of("x", content));
    Files.move(getRoot().resolve("x"), getRoot().resolve("y"));
    repository.replaceFiles(Map.of("x", content + "main\n"));

    update(false);

    assertThat(readFiles().equals(Map.of("y", content + "main\n"))).isTrue();
  }

  @Test
  void markersThatAFileAlreadyHadAreContent() throws IOException {
    String data = "<<<<<<< local\n" + LINES;
    checkOut(Map.of("x", "file:" + data + "base\n"));
    writeFile("x", data + "local\n");
    repository.replaceFiles(Map.of("x", "file:" + data + "main\n"));
    update(true);
    writeFile("x", data + "both\n");

    land(RESOLVED);

    assertThat(readMainFiles()).isEqualTo(Map.of("x", "file:" + data + "both\n"));
  }

  @Test
  void renamesOfALargeDirectoryPairIdenticalAndEditedFiles() throws IOException {
    Map<String, String> files = new HashMap<>();
    for (int index = 0; index < 300; index++) {
      files.put("old/p" + index + "/LICENSE", FILE);
      files.put("old/p" + index + "/Main", "file:" + (index + "\n").repeat(20));
    }
    checkOut(files);
    Files.move(getRoot().resolve("old"), getRoot().resolve("new"));
    for (int index = 0; index < 300; index++) {
      writeFile("new/p" + index + "/Main", (index + "\n").repeat(21));
    }

    assertThat(runCommand(Workspace::getStatus).renameSources())
        .hasSize(600)
        .allSatisfy((target, source) ->
            assertThat(source.path()).hasToString(target.toString().replace("new/", "old/")));
  }

  @Test
  void movedConflictIsResolvedInItsDraft() throws IOException {
    checkOut(Map.of("e/keep", "file:keep"));
    writeFile("d", LINES);
    commitChanges();
    repository.replaceFiles(Map.of("e/keep", "file:keep", "d/x", "file:main"));
    assertThat(rebaseStack().conflictPaths()).map(Object::toString).containsExactly("d", "d/x");
    Files.move(getRoot().resolve("d"), getRoot().resolve("e/d"));

    finishRebase();

    assertThat(listChanges()).isEmpty();
    assertThat(readFiles())
        .isEqualTo(Map.of("e/keep", "file:keep", "d/x", "file:main", "e/d", FILE));
  }

  @ParameterizedTest
  @CsvSource({"a/d, a/d/x", "a/d/x, a/d"})
  void rebaseNamesTheFilesOfMainThatItsPreviewDisplaces(String draftPath, String mainPath)
      throws IOException {
    checkOut(Map.of("a/keep", "file:keep", "a/deleted", "file:deleted"));
    writeFile(draftPath, "draft");
    deleteFile("a/deleted");
    commitChanges();
    repository.landFiles(FileEdit.writeText(mainPath, "main"));

    assertThat(rebaseStack().conflictPaths()).map(Object::toString).containsExactly("a/d", "a/d/x");
    assertThat(runCommand(Workspace::getStatus).unresolvedPaths())
        .map(Object::toString)
        .containsExactly("a/d", "a/d/x");

    finishRebase();
    assertThat(readFiles()).isEqualTo(Map.of("a/keep", "file:keep", draftPath, "file:draft"));
    assertThat(runCommand(Workspace::getStatus).unresolvedPaths()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"d/x, d, true", "d, d/x, true", "d, d/x, false"})
  void freedPathOfADisplacedConflictIsNotDeletedUnseen(
      String draftPath, String mainPath, boolean writesResolution) throws IOException {
    checkOut(Map.of("notes", FILE));
    writeFile("notes", LINES + "draft\n");
    writeFile(draftPath, "new");
    commitChanges();
    repository.replaceFiles(Map.of(mainPath, FILE + "main\n"));
    rebaseStack();
    Files.move(getRoot().resolve(draftPath), getRoot().resolve("moved"));
    Files.deleteIfExists(getRoot().resolve("d"));

    assertThatThrownBy(this::finishRebase).hasMessageContainingAll(mainPath, "piton cat");

    Map<String, String> expected = new HashMap<>(Map.of("moved", "file:new"));
    if (writesResolution) {
      writeFile(mainPath, "both");
      expected.put(mainPath, "file:both");
    }
    finishRebase();
    assertThat(listChanges()).isEmpty();
    assertThat(readFiles()).isEqualTo(expected);
  }

  @Test
  void resolutionDoesNotConfirmAConflictOfItsOwnUpdate() throws IOException {
    checkOut(Map.of("keep", "file:keep"));
    writeFile("d", "draft");
    commitChanges();
    repository.landFiles(FileEdit.writeText("d/x", "main\0"));
    rebaseStack();
    deleteFile("d");
    writeFile("d/x", "local\0");

    assertThatThrownBy(this::finishRebase).hasMessageContainingAll("d/x", "nothing else");

    assertThat(runCommand(Workspace::getStatus).unresolvedPaths())
        .map(Object::toString)
        .containsExactly("d/x");
    land(RESOLVED);
    assertThat(readMainFiles()).isEqualTo(Map.of("keep", "file:keep", "d/x", "file:local\0"));
  }

  @Test
  void rebaseCanBeAbandonedOrResolvedToMainsVersion() throws IOException {
    checkOut(Map.of("x", "file:base\n"));
    writeFile("x", "draft\n");
    ChangesetId draft = commitChanges();
    ChangesetId tip = repository.replaceFiles(Map.of("x", "file:main\n")).changeset();
    rebaseStack();
    runCommand(workspace -> workspace.update(UpdateRequest.of(new Revision.Id(draft), false)));
    assertThat(readFiles()).isEqualTo(Map.of("x", "file:draft\n"));
    assertThat(runCommand(Workspace::getStatus).unresolvedPaths()).isEmpty();

    rebaseStack();
    writeFile("x", "main\n");
    finishRebase();

    assertThat(runCommand(Workspace::getState).base().changeset()).isEqualTo(tip);
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void rebaseThatConflictsWithALocalEditListsNothing() throws IOException {
    checkOut(Map.of("x", "file:base\n"));
    writeFile("y", "draft\n");
    commitChanges();
    writeFile("x", "local\n");
    repository.replaceFiles(Map.of("x", "file:main\n"));
    long eventId = repository.getDrafts().readLastEventId();

    assertThatThrownBy(() ->
            runCommand(workspace -> createRebases(workspace).rebaseStack(Revision.main(), false)))
        .hasMessageContaining("nothing was changed");
    assertThat(repository.getDrafts().readLastEventId()).isEqualTo(eventId);
  }

  @Test
  void resolvedRebaseRecordsTheRequiredPaths() throws IOException {
    checkOut(Map.of("x", "file:base\n"));
    writeFile("x", "draft\n");
    commitChanges();
    repository.replaceFiles(Map.of("x", "file:main\n"));
    rebaseStack();
    writeFile("x", "both\n");
    List<RepositoryPath> paths = List.of(RepositoryPath.of("interface"));
    CommitRequest request =
        new CommitRequest(InMemoryRepository.ADMIN, InMemoryRepository.AUTHOR, "m", paths, true);

    boolean wasPending = runCommand(workspace -> createRebases(workspace).finishRebase(request));

    assertThat(wasPending).isTrue();
    Revision draft = new Revision.Id(runCommand(Workspace::getState).base().changeset());
    assertThat(
            new RepositoryQueries(repository, "epoch")
                .showChangeset(draft, PageRequest.FIRST)
                .requireUnchanged())
        .isEqualTo(paths);
  }

  private ChangesetId commitChanges() {
    return runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));
  }

  private UpdateResult rebaseStack() {
    return runCommand(workspace -> createRebases(workspace).rebaseStack(Revision.main(), true));
  }

  private void finishRebase() {
    boolean wasPending = runCommand(workspace -> createRebases(workspace).finishRebase(RESOLVED));
    assertThat(wasPending).isTrue();
  }

  private Rebases createRebases(Workspace workspace) {
    return new Rebases(workspace, new DraftRewriter(repository), InMemoryRepository.ADMIN);
  }
}
