package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.api.Scope;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.LandOutcome;
import dev.piton.workspace.commit.LandRequests;
import dev.piton.workspace.commit.WorkspaceLander;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.LandRecord;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a land reports when an earlier command has left a land behind. */
class PendingLandTest extends WorkspaceFixture {
  @BeforeEach
  void editFile() throws IOException {
    checkOut(Map.of(".gitignore", "file:ignored", "a", "file:1", "b", "file:1"));
    writeFile("a", "2");
  }

  @Test
  void sameMessageWithOtherPathsIsNoRerun() throws IOException {
    land(createRequest("token", "a"));
    writeFile("ignored", "1");

    assertThatThrownBy(() -> land(createRequest("token", "ignored")))
        .isInstanceOf(WorkspaceException.class);
    assertThatThrownBy(() -> land(createRequest("token", "absent"))).hasMessageContaining("absent");
    assertThat(land(createRequest("token", "a")).result()).isEqualTo(createReplay());
  }

  @Test
  void otherCommandSettlesThePendingLandAndReportsItsOwnResult() throws IOException {
    loseResponse(createRequest("token", "a"));
    writeFile("b", "2");

    assertThat(land(createRequest("token", "b")).result())
        .isEqualTo(new LandResult.Landed(repository.readMain().changeset(), 3));
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void otherCommandReportsThePendingLandBeforeItsOwnFailure() {
    loseResponse(createRequest("token", "a"));
    List<LandResult> reported = new ArrayList<>();

    assertThatThrownBy(() ->
            runCommand(workspace ->
                WorkspaceLander.landChanges(
                    workspace,
                    createRequest("token", "absent"),
                    null,
                    earlier -> {
                      assertThat(workspace.getState().pendingLand()).isNotNull();
                      reported.add(earlier);
                    },
                    _ -> {})))
        .hasMessageContaining("absent");
    assertThat(reported).containsExactly(createReplay());
  }

  @Test
  void rerunDoesNotReportAChangesetThatMainHasLost() {
    land(createCommit("m"));

    assertThatThrownBy(
            () -> {
              try (Workspace workspace =
                  Workspace.open(getRoot(), TestRepository::new, SystemCalls.getNative())) {
                WorkspaceLander.landChanges(workspace, createCommit("m"));
              }
            })
        .hasMessageContaining("no longer on main");
  }

  @Test
  void landStaysPendingUntilItsResultIsDelivered() throws IOException {
    assertThatThrownBy(() ->
            runCommand(workspace ->
                WorkspaceLander.landChanges(
                    workspace,
                    createCommit("m"),
                    null,
                    _ -> {},
                    _ -> {
                      throw new IllegalStateException("killed");
                    })))
        .hasMessage("killed");
    writeFile("a", "3");

    assertThat(land(createCommit("m")).result()).isEqualTo(createReplay());
    assertThat(readMainFiles()).containsEntry("a", "file:2");
    assertThat(land(createCommit("m")).warning())
        .contains("an earlier run with these arguments landed as " + repository.resolveSequence(2));
    assertThat(readMainFiles()).containsEntry("a", "file:3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunByAnotherSubjectFindsTheLand(boolean isDraft) {
    if (isDraft) {
      runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));
    }
    loseResponse(createRequest("first", "."));

    assertThat(land(createRequest("second", ".")).result()).isEqualTo(createReplay());
    assertThat(listChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"FORBIDDEN, first, true", "NOT_FOUND, second, true", "FORBIDDEN, second, false"})
  void permanentRejectionSettlesALandUnlessAnotherTokenMayHaveCompletedIt(
      ErrorCode code, String token, boolean isSettled) {
    repository.interceptNextLand(_ -> new LandResult.Unknown("timeout"));
    land(createRequest("first", "a"));

    for (String attemptToken : isSettled ? List.of(token) : List.of(token, "first")) {
      repository.interceptNextLand(_ -> {
        throw new PitonException(code, "rejected");
      });
      if (isSettled) {
        assertThatThrownBy(() -> land(createRequest(attemptToken, "a"))).hasMessage("rejected");
      } else {
        assertThat(land(createRequest(attemptToken, "a")).result())
            .isInstanceOf(LandResult.Unknown.class);
      }
    }

    assertThat(hasPendingLand()).isEqualTo(!isSettled);
    assertThat(listChanges()).containsExactly("M a");
  }

  @Test
  void landIsSettledEvenIfTheWorkspaceCannotMoveToIt() {
    repository.interceptNextLand(land ->
        new LandResult.Landed(
            ChangesetId.parse("1".repeat(64)), ((LandResult.Landed) land.get()).sequence()));

    assertThat(land(createCommit("m")).warning()).contains("stays at its base");
    assertThat(hasPendingLand()).isFalse();
    assertThat(land(createCommit("m")).result()).isEqualTo(createReplay());
  }

  @Test
  void landOfALandedDraftWithOtherGuardsConflicts() {
    ChangesetId draft = runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));
    repository.land(
        InMemoryRepository.ADMIN,
        LandRequests.createDraftRequest(draft, List.of(RepositoryPath.of("b")), List.of(), null));

    assertThat(repository.land(InMemoryRepository.ADMIN, LandRequests.createDraftRequest(draft)))
        .isInstanceOf(LandResult.Conflict.class);
  }

  @Test
  void commitWorksWhileTheUpdateAfterALandFails() throws IOException {
    SystemCalls calls = landWithFailingUpdate();
    writeFile("a", "1");
    writeFile("c", "1");
    ChangesetId undo =
        runCommand(calls, workspace -> Drafts.commitChanges(workspace, createCommit("n")));
    assertThat(repository.readChangeset(undo).parent())
        .isEqualTo(repository.readMain().changeset());
    assertThat(repository.readFiles(undo))
        .containsEntry("a", "file:1")
        .containsEntry("c", "file:1");

    writeFile("a", "2");
    ChangesetId draft =
        runCommand(calls, workspace -> Drafts.commitChanges(workspace, createCommit("o")));
    assertThat(repository.readChangeset(draft).files().getFileCount()).isEqualTo(1);
    assertThat(repository.readFiles(draft)).containsAllEntriesOf(readMainFiles());

    writeFile("c", "unrelated");
    ChangesetId last = runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("o")));
    assertThat(repository.readChangeset(draft).parent()).isEqualTo(undo);
    assertThat(repository.readChangeset(last).parent()).isEqualTo(draft);
    assertThat(repository.readChangeset(last).files().getFileCount()).isEqualTo(1);
  }

  @Test
  void commitDoesNotDeleteALandedFileThatIsNowIgnored() throws IOException {
    writeFile("new", "1");
    SystemCalls calls = landWithFailingUpdate();
    writeFile(".gitignore", "new");

    assertThatThrownBy(() ->
            runCommand(calls, workspace -> Drafts.commitChanges(workspace, createCommit("n"))))
        .hasMessageContaining("tracks the ignored");
  }

  @Test
  void commitAfterAnUpdateThatIsTooLargeOmitsTheLandedEdit() throws IOException {
    repository.replaceFiles(Map.of(".gitignore", "file:ignored", "a", "file:1", "b", "symlink:a"));
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) -> {
          if (call == SystemCalls.Call.SYMLINKAT) {
            throw new PitonException(ErrorCode.TOO_LARGE, "injected into the update");
          }
          return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
        };
    assertThat(
            runCommand(
                    calls, workspace -> WorkspaceLander.landChanges(workspace, createCommit("m")))
                .warning())
        .contains("injected");
    writeFile("c", "1");

    ChangesetId draft =
        runCommand(calls, workspace -> Drafts.commitChanges(workspace, createCommit("n")));
    assertThat(repository.readChangeset(draft).parent())
        .isEqualTo(repository.readMain().changeset());
    assertThat(repository.readChangeset(draft).files().getFileCount()).isEqualTo(1);
  }

  @Test
  void editThatUndoesALandSurvivesItsFailedUpdate() throws IOException {
    landWithFailingUpdate();
    writeFile("a", "1");

    assertThatThrownBy(() -> update(false)).hasMessageContaining("run piton land again");
    ChangesetId draft = runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("n")));
    assertThat(repository.readChangeset(draft).parent())
        .isEqualTo(repository.readMain().changeset());
    assertThat(repository.readFiles(draft)).containsEntry("a", "file:1");
  }

  /** Returns the system calls with which that update fails. */
  private SystemCalls landWithFailingUpdate() {
    repository.replaceFiles(Map.of(".gitignore", "file:ignored", "a", "file:1", "b", "symlink:a"));
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) ->
            call == SystemCalls.Call.SYMLINKAT
                ? -Errno.EACCES
                : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
    assertThat(
            runCommand(
                    calls, workspace -> WorkspaceLander.landChanges(workspace, createCommit("m")))
                .warning())
        .contains("was not moved");
    return calls;
  }

  @Test
  void rerunReportsTheLandAlthoughItsScanFails() {
    loseResponse(createCommit("m"));
    // The workspace moves, and the record stays.
    assertThatThrownBy(() ->
            runCommand(workspace ->
                WorkspaceLander.landChanges(
                    workspace,
                    createCommit("m"),
                    null,
                    _ -> {},
                    _ -> {
                      throw new IllegalStateException("killed");
                    })))
        .hasMessage("killed");
    AtomicBoolean hasLanded = new AtomicBoolean();
    repository.interceptNextLand(land -> {
      hasLanded.set(true);
      return land.get();
    });
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) ->
            call == SystemCalls.Call.GETDENTS64 && hasLanded.get()
                ? -Errno.EIO
                : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);

    LandOutcome outcome =
        runCommand(calls, workspace -> WorkspaceLander.landChanges(workspace, createCommit("m")));
    assertThat(outcome.result()).isEqualTo(createReplay());
    assertThat(outcome.warning()).contains("the scan for edits failed");
  }

  @Test
  void rerunDoesNotReportAChangesetWhoseSequenceWasReused() {
    land(createCommit("m"));
    TestRepository restored = new TestRepository();
    List.of("1", "other").forEach(content -> restored.landFiles(FileEdit.writeText("a", content)));

    try (Workspace workspace = Workspace.open(getRoot(), () -> restored, SystemCalls.getNative())) {
      assertThatThrownBy(() -> WorkspaceLander.landChanges(workspace, createCommit("m")))
          .hasMessageContaining("no longer on main");
    }
  }

  @Test
  void failureOfAnyCallAfterTheLandLeavesNoFalseChange() throws IOException {
    AtomicInteger remainingCallCount = new AtomicInteger(-1);
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) ->
            Set.of(SystemCalls.Call.MKDIRAT, SystemCalls.Call.RENAMEAT2, SystemCalls.Call.UNLINKAT)
                        .contains(call)
                    && remainingCallCount.getAndDecrement() == 0
                ? -Errno.EACCES
                : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
    for (int index = 0; remainingCallCount.get() < 0; index++) {
      int callIndex = index;
      repository.landFiles(FileEdit.writeText("b", "main " + index));
      writeFile("a", "local " + index);
      repository.interceptNextLand(land -> {
        remainingCallCount.set(callIndex);
        return land.get();
      });
      CommitRequest request = createCommit("m" + index);
      runCommand(calls, workspace -> WorkspaceLander.landChanges(workspace, request));
      Tip tip = repository.readMain();

      assertThat(land(request).result())
          .isEqualTo(new LandResult.Landed(tip.changeset(), tip.sequence(), true));
      assertThat(listChanges()).isEmpty();
      assertThat(readFiles()).isEqualTo(readMainFiles());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingLandWithOnlyAMessageIsNoRerunOfOtherPaths(boolean isDraft) throws IOException {
    if (isDraft) {
      writeFile("c", "1");
      runCommand(workspace -> Drafts.commitChanges(workspace, createCommitOf("lower", "c")));
    }
    loseResponse(createRequest("token", "a"));
    runCommand(workspace -> {
      LandRecord record =
          new LandRecord(Objects.requireNonNull(workspace.getState().pendingLand()).request(), "m");
      workspace.writeState(workspace.getState().withPendingLand(record));
      return record;
    });
    writeFile("b", "2");

    land(createRequest("token", "b"));
    assertThat(readMainFiles()).containsEntry("a", "file:2").containsEntry("b", "file:2");
  }

  private boolean hasPendingLand() {
    return runCommand(workspace -> workspace.getState().pendingLand() != null);
  }

  private void loseResponse(CommitRequest request) {
    repository.interceptNextLand(land -> new LandResult.Unknown("lost " + land.get()));
    land(request);
  }

  private LandResult createReplay() {
    return new LandResult.Landed(repository.resolveSequence(2), 2, true);
  }

  private static CommitRequest createRequest(String token, String path) {
    return new CommitRequest(
        new Caller(token, Scope.ADMIN, token),
        InMemoryRepository.AUTHOR,
        "m",
        List.of(),
        false,
        List.of(RepositoryPath.parseSelector(path)));
  }
}
