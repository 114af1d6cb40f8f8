package dev.piton.workspace;

import static dev.piton.testing.InMemoryRepository.ADMIN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.WorkspaceLander;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.BootId;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits after a land to which the workspace cannot move, since it cannot create a symlink. */
class UnmovedLandTest extends WorkspaceFixture {
  private static final List<String> PATHS = List.of("a", "b", "c", "d/e", "d/f");
  private static final SystemCalls FAILING_CALLS =
      (call, first, second, third, fourth, fifth) ->
          call == SystemCalls.Call.SYMLINKAT
              ? -Errno.EACCES
              : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);

  @BeforeEach
  void addSymlinkToMain() {
    Map<String, String> files =
        new TreeMap<>(
            Map.of("a", "file:0", "b", "file:0", "d/e", "file:1", "d/g", "file:unchanged"));
    checkOut(Map.copyOf(files));
    files.put("link", "symlink:a");
    repository.replaceFiles(files);
  }

  /** The model is a workspace that has moved: each draft adds the selected edits to its parent. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsEqualThoseOfAWorkspaceThatMoved(int seed) throws IOException {
    Random random = new Random(seed);
    if (random.nextBoolean()) {
      writeFile("b", "lower draft");
      commitPaths("lower", "b");
    }
    editFiles(random);
    writeFile("a", "landed");
    landPaths(random.nextBoolean() ? "a" : ".");
    ChangesetId top = repository.readMain().changeset();
    List<ChangesetId> drafts = new ArrayList<>();
    for (int step = 0; step < 6; step++) {
      editFiles(random);
      String selection = List.of(".", "a", "b", "c", "d", "d/e").get(random.nextInt(6));
      Map<String, String> expected = new TreeMap<>(repository.readFiles(top));
      for (String path : PATHS) {
        if (selection.equals(".") || path.startsWith(selection)) {
          String content = readFiles().get(path);
          expected.compute(path, (_, _) -> content);
        }
      }
      if (expected.equals(repository.readFiles(top))) {
        assertThatThrownBy(() -> commitPaths("m", selection))
            .hasMessageFindingMatch("has no changes|does not exist");
        continue;
      }
      if (random.nextInt(3) == 0) {
        repository.interceptNextDraft(creator -> {
          throw PitonException.unavailable("lost " + creator.get());
        });
        assertThatThrownBy(() -> commitPaths("m", selection)).hasMessageStartingWith("lost");
      }
      ChangesetId draft = commitPaths("m", selection);
      assertThat(repository.readChangeset(draft).parent()).isEqualTo(top);
      assertThat(repository.readFiles(draft)).isEqualTo(expected);
      top = draft;
      drafts.addFirst(draft);
      assertThat(listOpenDrafts()).isEqualTo(drafts);
    }
    editFiles(random);
    writeFile("last", "1");
    Map<String, String> expected = new TreeMap<>(readFiles());
    expected.put("link", "symlink:a");
    switch (random.nextInt(3)) {
      case 0 -> runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("last")));
      case 1 -> land(new CommitRequest(ADMIN, "author", null, List.of(), false));
      default -> {}
    }
    land(createCommit("last"));

    assertThat(readMainFiles()).isEqualTo(expected).isEqualTo(readFiles());
    assertThat(listOpenDrafts()).isEmpty();
    assertThat(listChanges()).isEmpty();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void guardFailsOnlyIfAnotherChangesetTouchedItsPath(boolean landsStack) throws IOException {
    if (landsStack) {
      writeFile("d/e", "lower draft");
      commitPaths("lower", "d");
    }
    writeFile("a", "landed");
    landPaths(".");
    writeFile("b", "edit");

    assertThatThrownBy(() -> runCommit(createGuardedCommit("link")))
        .hasMessageContainingAll("required", "link");
    assertThat(List.of(runCommit(createGuardedCommit("a", "d")))).isEqualTo(listOpenDrafts());
  }

  @Test
  void editOfAFileThatMainChangedBlocksOnlyItsOwnCommit() throws IOException {
    repository.landFiles(FileEdit.writeText("b", "main"));
    writeFile("a", "landed");
    landPaths("a");
    writeFile("b", "edit");
    writeFile("c", "edit");

    assertThatThrownBy(() -> commitPaths("m", "b")).hasMessageContaining("has changed");
    assertThat(repository.readFiles(commitPaths("m", "c"))).containsEntry("b", "file:main");
  }

  @Test
  void renameOfACommittedFileRecordsItsSource() throws IOException {
    writeFile("new", LINES);
    landPaths(".");
    String source = "new";
    for (String target : List.of("second", "third")) {
      moveFile(source, target);
      assertThat(
              repository
                  .readChangeset(commitPaths("m", "."))
                  .files()
                  .iterateFiles(repository::readObject))
          .toIterable()
          .filteredOn(file -> !file.isDeletion())
          .extracting(file -> requireNonNull(file.copySource()).path().toString())
          .containsExactly(source);
      source = target;
    }
  }

  @Test
  void resolvedCommitDoesNotConfirmAConflictOfItsOwnMove() throws IOException {
    repository.landFiles(FileEdit.writeText("b", "main\0"));
    writeFile("a", "landed");
    landPaths("a");
    writeFile("b", "local\0");

    assertThatThrownBy(
            () -> runCommand(workspace -> Drafts.commitChanges(workspace, createResolution())))
        .hasMessageContainingAll("conflict with main", "\"b\"");
    assertThat(listOpenDrafts()).isEmpty();
    assertThat(listUnresolved()).containsExactly("b");
  }

  /** Release 0.4.0 left only the keys of its commits, whose drafts superseded each other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitFollowsTheDraftOfAnEarlierRelease(boolean canMove) throws IOException {
    writeFile("a", "landed");
    landPaths(".");
    ChangesetId landed = repository.readMain().changeset();
    writeFile(".piton/commit-attempts", landed + ":first\n" + landed + ":second");
    ChangesetId first =
        repository.createDraft(
            ADMIN.withDraftKey(StoredDraftKeys.BASE_INDEPENDENT_PREFIX + landed + ":first"),
            Change.of(
                landed, InMemoryRepository.AUTHOR, "m", List.of(FileEdit.writeText("b", "first"))));
    ChangesetId second =
        repository
            .getDrafts()
            .stageDraft(
                ADMIN,
                Change.of(
                    landed,
                    InMemoryRepository.AUTHOR,
                    "m",
                    List.of(FileEdit.writeText("b", "second"))));
    repository
        .getDrafts()
        .updateDrafts(
            ADMIN, new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(first, second))));
    writeFile("b", "second");
    writeFile("c", "edit");
    ChangesetId draft =
        runCommand(
            canMove ? SystemCalls.getNative() : FAILING_CALLS,
            workspace -> Drafts.commitChanges(workspace, createCommit("n")));

    assertThat(repository.readChangeset(draft).parent()).isEqualTo(second);
    assertThat(repository.readChangeset(draft).files().getFileCount()).isEqualTo(1);
  }

  @Test
  void committedFileThatARebootLostNeedsReview() throws IOException {
    writeFile("a", "landed");
    landPaths("a");
    writeFile("c", "edit");
    commitPaths("m", "c");
    runCommand(workspace -> {
      WorkspaceState state = workspace.getState();
      workspace.writeState(
          new WorkspaceState(
              state.base(),
              state.paths(),
              state.generation(),
              new BootId("earlier"),
              List.of(),
              state.operation()));
      return state;
    });
    deleteFile("c");

    assertThatThrownBy(() -> commitPaths("n", ".")).hasMessageContaining("--resolved");
    assertThatThrownBy(() -> land(createCommit("n"))).hasMessageContaining("--resolved");
  }

  @Test
  void landThatIsKilledAfterItsMoveKeepsTheCommits() throws IOException {
    writeFile("a", "landed");
    landPaths(".");
    writeFile("b", "edit");
    ChangesetId draft = commitPaths("m", "b");
    assertThatThrownBy(() ->
            runCommand(workspace ->
                WorkspaceLander.landChanges(
                    workspace,
                    createCommit("first"),
                    null,
                    _ -> {},
                    _ -> {
                      throw new IllegalStateException("killed");
                    })))
        .hasMessage("killed");

    assertThat(land(createCommit("first")).warning()).contains("are not landed");
    assertThat(runCommand(Workspace::getState).base().changeset()).isEqualTo(draft);
    assertThat(readFiles()).isEqualTo(repository.readFiles(draft));
    assertThat(listOpenDrafts()).containsExactly(draft);
  }

  /** Few contents make edits undo each other, and look like renames. */
  private void editFiles(Random random) throws IOException {
    for (String path : PATHS) {
      int choice = random.nextInt(8);
      if (choice < 3) {
        writeFile(path, String.valueOf(choice));
      } else if (choice == 3) {
        Files.deleteIfExists(getRoot().resolve(path));
      }
    }
  }

  private void landPaths(String path) {
    assertThat(
            runCommand(
                    FAILING_CALLS,
                    workspace ->
                        WorkspaceLander.landChanges(workspace, createRequest("first", path)))
                .warning())
        .contains("was not moved");
  }

  /** Confirms each deletion whose content a new file outside {@code path} has by chance. */
  private ChangesetId commitPaths(String message, String path) {
    CommitRequest request = createRequest(message, path);
    try {
      return runCommit(request);
    } catch (PitonException e) {
      if (!String.valueOf(e.getMessage()).contains("may have moved")) {
        throw e;
      }
      return runCommit(
          new CommitRequest(ADMIN, request.author(), message, List.of(), true, request.paths()));
    }
  }

  private ChangesetId runCommit(CommitRequest request) {
    return runCommand(FAILING_CALLS, workspace -> Drafts.commitChanges(workspace, request));
  }

  private static CommitRequest createRequest(String message, String path) {
    return path.equals(".") ? createCommit(message) : createCommitOf(message, path);
  }

  private static CommitRequest createGuardedCommit(String... paths) {
    return new CommitRequest(ADMIN, "author", "m", toPaths(paths), false);
  }
}
