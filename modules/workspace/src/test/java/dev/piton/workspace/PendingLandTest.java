package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.LandResult;
import dev.piton.api.Scope;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.WorkspaceLander;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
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
                    _ -> {
                      throw new IllegalStateException("killed");
                    })))
        .hasMessage("killed");
    writeFile("a", "3");

    assertThat(land(createCommit("m")).result()).isEqualTo(createReplay());
    assertThat(readMainFiles()).containsEntry("a", "file:2");
    land(createCommit("m"));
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
        WorkspaceLander.createDraftRequest(draft, List.of(RepositoryPath.of("b"))));

    assertThat(repository.land(InMemoryRepository.ADMIN, WorkspaceLander.createDraftRequest(draft)))
        .isInstanceOf(LandResult.Conflict.class);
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
