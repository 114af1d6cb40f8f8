package dev.piton.workspace;

import static dev.piton.testing.InMemoryRepository.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.piton.api.Caller;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectKind;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.workspace.commit.ClosedRevertException;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.LandRequests;
import dev.piton.workspace.commit.Rebases;
import dev.piton.workspace.commit.RevertDrafts;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.update.UpdateRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a commit or a revert lists when it runs again. */
class RepeatedDraftTest extends WorkspaceFixture {
  private final DraftRewriter rewrites = new DraftRewriter(repository);

  @BeforeEach
  void landRevertedChangeset() {
    repository.replaceFiles(Map.of("a", "file:1"));
    checkOut(Map.of("a", "file:2"));
  }

  @Test
  void rerunOfCommitDoesNotReopenAbandonedDraft() throws IOException {
    writeFile("a", "3");
    loseResponse(() -> commitChanges("m"));
    ChangesetId draft = abandonOpenDraft();

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThatThrownBy(() -> commitChanges("m"))
          .hasMessageContainingAll(draft.toString(), "abandoned");
    }
    assertThat(listOpenDrafts()).isEmpty();
    assertThat(List.of(commitChanges("another message"))).isEqualTo(listOpenDrafts());
  }

  @Test
  void rerunsOfCommitWithFurtherEditsKeepOneOpenDraft() throws IOException {
    for (String content : List.of("3", "4")) {
      writeFile("a", content);
      // The draft is listed, and the workspace cannot move to it.
      assertThatThrownBy(() ->
              runCommand(
                  createFailingCalls(),
                  workspace -> Drafts.commitChanges(workspace, createCommit("m"))))
          .isInstanceOf(SystemCallException.class);
      assertThat(listOpenDrafts())
          .map(repository::readFiles)
          .containsExactly(Map.of("a", "file:" + content));
    }
    writeFile("a", "3");
    ChangesetId draft = commitChanges("m");

    assertThat(listOpenDrafts()).containsExactly(draft);
    assertThat(repository.readFiles(draft)).isEqualTo(Map.of("a", "file:3"));
    assertThat(listChanges()).isEmpty();
    abandonOpenDraft();
    assertThat(repository.getDrafts().listDrafts(DraftQuery.of(DraftState.SUPERSEDED)).drafts())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunOfCommitWithFurtherEditsNamesItsClosedDraft(boolean hasLanded) throws IOException {
    writeFile("a", "3");
    loseResponse(() -> commitChanges("m"));
    ChangesetId draft = hasLanded ? landDraft(listOpenDrafts().getFirst()) : abandonOpenDraft();
    long eventId = repository.getDrafts().readLastEventId();
    writeFile("a", "4");

    assertThatThrownBy(() -> commitChanges("m")).hasMessageContaining(draft.toString());
    assertThat(repository.getDrafts().readLastEventId()).isEqualTo(eventId);
    assertThat(listChanges()).containsExactly("M a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedRequestOfCommitListsNoDraftAfterTheRerun(boolean movesBase) throws IOException {
    writeFile("a", "3");
    Runnable request = delayDraft(() -> commitChanges("m"));
    writeFile("a", "4");
    if (movesBase) {
      repository.landFiles(FileEdit.writeText("c", "1"));
      update(false);
    }
    ChangesetId draft = commitChanges("m");
    request.run();

    assertThat(listOpenDrafts()).containsExactly(draft);
    assertThat(repository.readFiles(draft)).containsEntry("a", "file:4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "4", "5"})
  void delayedReplacementKeepsTheDraftOfTheLastCommit(String content) throws IOException {
    writeFile("a", "3");
    loseResponse(() -> commitChanges("m"));
    writeFile("a", "4");
    Runnable publication = repository.delayNextPublication();
    assertThatThrownBy(() -> commitChanges("m")).hasMessage("delayed");
    writeFile("a", content);
    ChangesetId draft = commitChanges("m");

    assertThatThrownBy(publication::run).hasMessageContaining("another open draft");
    assertThat(listOpenDrafts()).containsExactly(draft);
    assertThat(repository.readFiles(draft)).containsEntry("a", "file:" + content);
  }

  @Test
  void delayedReplacementKeepsTheDraftOfTheLastRevert() {
    revertOnMain();
    repository.replaceFiles(Map.of("a", "executable:2"));
    Runnable publication = repository.delayNextPublication();
    assertThatThrownBy(this::revertOnMain).hasMessage("delayed");
    repository.replaceFiles(Map.of("a", "file:2"));
    ChangesetId draft = revertOnMain();

    assertThatThrownBy(publication::run).hasMessageContaining("another open draft");
    assertThat(listOpenDrafts()).containsExactly(draft);
  }

  /** Without the record, the workspace equals a copy from before the first run. */
  @Test
  void commitWhoseKeyHoldsOtherFilesListsItsOwnFiles() throws IOException {
    writeFile("a", "3");
    delayDraft(() -> commitChanges("m"));
    writeFile("a", "4");
    loseResponse(() -> commitChanges("m"));
    deleteFile(".piton/commit-attempts");
    writeFile("a", "3");
    ChangesetId draft = commitChanges("m");

    assertThat(listOpenDrafts()).containsExactly(draft);
    assertThat(repository.readFiles(draft)).containsEntry("a", "file:3");
  }

  /** Each run but the last has a request that is lost, unanswered or delivered at a random time. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void anyOrderOfRequestsLeavesOnlyTheLastCommitOpen(int seed) throws IOException {
    Random random = new Random(seed);
    List<Runnable> requests = new ArrayList<>();
    for (int runIndex = 0; runIndex < 4; runIndex++) {
      writeFile("a", "edit " + random.nextInt(3));
      if (random.nextInt(4) == 0) {
        repository.landFiles(FileEdit.writeText("c", "run " + runIndex));
        update(false);
      }
      requests.add(repository.delayNextPublication());
      repository.interceptNextDraft(creator -> {
        requests.set(requests.size() - 1, () -> assertThat(creator.get()).isNotNull());
        throw PitonException.unavailable("delayed");
      });
      if (catchThrowable(() -> commitChanges("m")) == null) {
        requests.removeLast();
        break;
      }
      Collections.shuffle(requests, random);
      if (random.nextBoolean()) {
        deliverRequest(requests.getFirst());
      }
    }
    repository.removeInterceptors();
    if (!listChanges().isEmpty()) {
      writeFile("a", "edit " + random.nextInt(3));
      commitChanges("m");
    }
    requests.forEach(RepeatedDraftTest::deliverRequest);

    assertThat(listOpenDrafts())
        .containsExactly(runCommand(Workspace::getState).base().changeset());
    assertThat(repository.readFiles(listOpenDrafts().getFirst())).isEqualTo(readFiles());
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  private static void deliverRequest(Runnable request) {
    try {
      request.run();
    } catch (PitonException e) {
      assertThat(e).hasMessageContaining("another open draft");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedResolutionKeepsTheDraftOfItsRerun(boolean isSuperseded) throws IOException {
    writeFile("a", "draft");
    ChangesetId draft = commitChanges("m");
    if (isSuperseded) {
      repository.landFiles(FileEdit.writeText("b", "main"));
      rewrites.rebaseDraft(new Caller("queue", Scope.ADMIN, ""), draft, Revision.main());
    }
    repository.landFiles(FileEdit.writeText("a", "main"));
    runCommand(
        workspace -> new Rebases(workspace, rewrites, ADMIN).rebaseStack(Revision.main(), true));
    // A node reads the states when the request arrives, so it cannot tell that one is late.
    DraftRewriter absentNode = new DraftRewriter(new TestRepository());
    Runnable commit =
        () ->
            runCommand(workspace ->
                new Rebases(workspace, absentNode, ADMIN).finishRebase(createResolution()));
    writeFile("a", "wrong");
    Runnable publication = repository.delayNextPublication();
    assertThatThrownBy(commit::run).hasMessage("delayed");
    writeFile("a", "corrected");
    commit.run();

    assertThatThrownBy(publication::run).hasMessageContaining("another open draft");
    assertThat(listOpenDrafts())
        .map(id -> repository.readFiles(id).get("a"))
        .containsExactly("file:corrected");
  }

  @Test
  void rebaseMovesToMainIfAQueueHasLandedEveryDraft() throws IOException {
    writeFile("a", "draft");
    repository.land(ADMIN, LandRequests.createDraftRequest(commitChanges("m")));
    writeFile("b", "local");

    runCommand(workspace -> {
      var result = new Rebases(workspace, rewrites, ADMIN).rebaseStack(Revision.main(), false);
      assertThat(workspace.getState().base().changeset())
          .isEqualTo(repository.readMain().changeset());
      return result;
    });
    assertThat(repository.readFiles(commitChanges("next")))
        .containsEntry("a", "file:draft")
        .containsEntry("b", "file:local");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardNamesTheLandOfAnEarlierResolution(boolean isReverted) throws IOException {
    writeFile("a", "draft");
    ChangesetId draft = commitChanges("m");
    repository.landFiles(FileEdit.writeText("a", "main"));
    runCommand(
        workspace -> new Rebases(workspace, rewrites, ADMIN).rebaseStack(Revision.main(), true));
    ChangesetId resolved =
        rewrites.rebaseDraft(
            ADMIN,
            draft,
            new Revision.Id(repository.readMain().changeset()),
            List.of(FileEdit.writeText("a", "wrong")));
    repository.land(ADMIN, LandRequests.createDraftRequest(resolved));
    writeFile("a", "main");

    Runnable commit =
        () ->
            runCommand(workspace ->
                new Rebases(workspace, rewrites, ADMIN).finishRebase(createResolution()));
    if (isReverted) {
      repository.landFiles(FileEdit.writeText("a", "main"));
      commit.run();
      return;
    }
    assertThatThrownBy(commit::run)
        .hasMessageContaining("has already landed as " + repository.readMain().changeset());
  }

  @Test
  void resolvedCommitIsValidatedBeforeItsRebaseIsListed() throws IOException {
    writeFile("a", "draft");
    ChangesetId draft = commitChanges("m");
    repository.landFiles(FileEdit.writeText("a", "main"));
    runCommand(
        workspace -> new Rebases(workspace, rewrites, ADMIN).rebaseStack(Revision.main(), true));
    writeFile("a", "resolved");
    writeFile("b", "moved from a");

    Map.of(
            "need a message",
            new CommitRequest(ADMIN, "author", null, List.of(), true),
            "does not exist",
            createResolution("a", "absent"))
        .forEach((message, request) ->
            assertThatThrownBy(() ->
                    runCommand(
                        workspace -> new Rebases(workspace, rewrites, ADMIN).finishRebase(request)))
                .hasMessageContaining(message));
    assertThat(listOpenDrafts()).containsExactly(draft);
  }

  @Test
  void rerunOfCommitFindsItsDraftAfterADiscardAndAnUpdate() throws IOException {
    writeFile("a", "3");
    writeFile("b", "discarded");
    loseResponse(() -> commitChanges("m"));
    discardPaths("b");
    repository.landFiles(FileEdit.writeText("c", "1"));
    update(false);
    ChangesetId draft = commitChanges("m");
    assertThat(listOpenDrafts()).containsExactly(draft);

    update(false);
    writeFile("a", "4");
    assertThat(List.of(commitChanges("m"), draft)).isEqualTo(listOpenDrafts());
  }

  @Test
  void commitOnTheDraftOfAFailedRunKeepsThatOpen() throws IOException {
    writeFile("a", "3");
    loseResponse(() -> commitChanges("m"));
    ChangesetId lower = listOpenDrafts().getFirst();
    runCommand(workspace -> workspace.update(UpdateRequest.of(new Revision.Id(lower), false)));
    writeFile("a", "4");

    assertThat(List.of(commitChanges("m"), lower)).isEqualTo(listOpenDrafts());
  }

  @Test
  void rerunOfLandDoesNotLandAbandonedDraft() throws IOException {
    writeFile("b", "1");
    commitChanges("lower");
    writeFile("a", "3");
    loseResponse(() -> land(createCommit("m")));
    abandonOpenDraft();

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining("abandoned");
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "file:2"));
  }

  @Test
  void rerunOfRevertDoesNotReopenAbandonedDraft() {
    loseResponse(this::revertOnMain);
    ChangesetId draft = abandonOpenDraft();
    repository.replaceFiles(Map.of("a", "file:2", "b", "file:1"));

    assertThatThrownBy(this::revertOnMain).hasMessageContainingAll(draft.toString(), "abandoned");
    assertThat(listOpenDrafts()).isEmpty();
    assertThat(List.of(revertOnMain())).isEqualTo(listOpenDrafts());
  }

  @Test
  void rerunOfRevertWithoutItsRecordDoesNotReopenAbandonedDraft() throws IOException {
    for (int changeIndex = 0; changeIndex < 2; changeIndex++) {
      repository.interceptNextDraft(this::loseResponseOfNewDraft);
      assertThatThrownBy(this::revertOnMain).hasMessageStartingWith("lost");
      ChangesetId draft = abandonOpenDraft();
      TestFiles.deleteTree(parent.resolve("state"));

      assertThatThrownBy(this::revertOnMain).hasMessageContainingAll(draft.toString(), "abandoned");
      assertThat(listOpenDrafts()).isEmpty();
    }
    assertThat(List.of(revertOnMain())).isEqualTo(listOpenDrafts());
  }

  @Test
  void revertNeedsNoReceiptOfAChangeWithASuccessor() {
    ChangesetId first = revertOnMain();
    abandonOpenDraft();
    ChangesetId second = revertOnMain();
    repository.hideObject(
        StoredObject.create(
                ObjectKind.BLOB, ("piton revert reported change=" + first).getBytes(UTF_8))
            .id());

    assertThat(revertOnMain()).isEqualTo(second);
    abandonOpenDraft();
    assertThat(List.of(revertOnMain())).isEqualTo(listOpenDrafts());
  }

  /** Lets the requests for abandoned drafts pass. */
  private ChangesetId loseResponseOfNewDraft(Supplier<ChangesetId> creator) {
    repository.interceptNextDraft(this::loseResponseOfNewDraft);
    ChangesetId draft = creator.get();
    repository.removeInterceptors();
    throw PitonException.unavailable("lost " + draft);
  }

  @Test
  void retryWithinOneRevertDoesNotReopenAbandonedDraft() {
    repository.interceptNextDraft(creator -> {
      var _ = creator.get();
      abandonOpenDraft();
      return creator.get();
    });

    assertThatThrownBy(this::revertOnMain).hasMessageContaining("abandoned");
    assertThat(listOpenDrafts()).isEmpty();
  }

  @Test
  void reportedRevertCanBeRequestedAgainAfterAbandonOrLand() {
    revertOnMain();
    abandonOpenDraft();
    landDraft(revertOnMain());
    repository.landFiles(FileEdit.writeText("a", "2"));

    assertThat(List.of(revertOnMain())).isEqualTo(listOpenDrafts());
    assertThat(parent.resolve("state")).isEmptyDirectory();
  }

  @Test
  void revertThatLandsAtOnceSucceeds() {
    repository.interceptNextDraft(creator -> landDraft(creator.get()));

    assertThat(repository.readFiles(revertOnMain())).isEqualTo(readMainFiles());
    assertThat(listOpenDrafts()).isEmpty();
  }

  @Test
  void repeatedRevertReturnsItsDraftUnlessThatCannotLand() {
    ChangesetId first = revertOnMain();
    repository.replaceFiles(Map.of("a", "file:2", "b", "file:1"));
    assertThat(revertOnMain()).isEqualTo(first);

    repository.replaceFiles(Map.of("a", "executable:2"));
    ChangesetId second = revertOnMain();
    assertThat(listOpenDrafts()).containsExactly(second);
    landDraft(second);
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "executable:1"));
  }

  @Test
  void repeatedRevertCoversAFileThatTheFirstOneFoundRestored() {
    repository.replaceFiles(Map.of("a", "file:1", "b", "file:1"));
    ChangesetId reverted =
        repository.replaceFiles(Map.of("a", "file:2", "b", "file:2")).changeset();
    for (String content : List.of("file:1", "file:2")) {
      repository.replaceFiles(Map.of("a", "file:2", "b", content));
      ChangesetId draft =
          new RevertDrafts(repository, rewrites, ADMIN, reverted, null, null).revertOnMain();
      assertThat(listOpenDrafts()).containsExactly(draft);
    }

    landDraft(listOpenDrafts().getFirst());
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "file:1", "b", "file:1"));
  }

  @Test
  void repeatedRevertWithConflictsKeepsOneOpenDraft() {
    revertOnMain();
    repository.replaceFiles(Map.of("a", "file:3"));

    assertThat(
            runCommand(workspace -> createRevert().moveToRevert(workspace, true)).conflictPaths())
        .isEqualTo(toPaths("a"));
    assertThat(listOpenDrafts()).hasSize(1);
  }

  @Test
  void secondRevertWithConflictsIsNotTheLandedOne() throws IOException {
    for (String content : List.of("3", "4")) {
      repository.landFiles(FileEdit.writeText("a", content));
      RevertDrafts revert = createRevert();
      assertThat(runCommand(workspace -> revert.moveToRevert(workspace, true)).conflictPaths())
          .isEqualTo(toPaths("a"));
      revert.confirmResult();
      writeFile("a", "resolved");
      runCommand(
          workspace -> new Rebases(workspace, rewrites, ADMIN).finishRebase(createResolution()));
      land(createResolution());
      assertThat(readMainFiles()).isEqualTo(Map.of("a", "file:resolved"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertWhoseUpdateFailsNamesItsDraft(boolean keepsConflicts) {
    SystemCalls calls = createFailingCalls();

    assertThatThrownBy(() ->
            runCommand(calls, workspace -> createRevert().moveToRevert(workspace, keepsConflicts)))
        .hasMessageContaining("draft=" + listOpenDrafts().getFirst() + " was created");
  }

  @Test
  void repeatedRevertOmitsTheStackOntoWhichItWasRebased() throws IOException {
    writeFile("b", "unreviewed");
    rewrites.rebaseDraft(ADMIN, revertOnMain(), new Revision.Id(commitChanges("lower")));
    repository.replaceFiles(Map.of("a", "file:2", "c", "file:1"));

    landDraft(revertOnMain());
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "file:1", "c", "file:1"));
  }

  private SystemCalls createFailingCalls() {
    return (call, first, second, third, fourth, fifth) ->
        call == SystemCalls.Call.MKDIRAT && !listOpenDrafts().isEmpty()
            ? -Errno.ENOSPC
            : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
  }

  private void loseResponse(Runnable command) {
    repository.interceptNextDraft(creator -> {
      throw PitonException.unavailable("lost " + creator.get());
    });
    assertThatThrownBy(command::run).hasMessageStartingWith("lost");
  }

  /** Returns the request that {@code command} sent, and that has not arrived. */
  private Runnable delayDraft(Runnable command) {
    List<Runnable> requests = new ArrayList<>();
    repository.interceptNextDraft(creator -> {
      requests.add(() -> assertThat(creator.get()).isNotNull());
      throw PitonException.unavailable("delayed");
    });
    assertThatThrownBy(command::run).hasMessage("delayed");
    return requests.getFirst();
  }

  private ChangesetId commitChanges(String message) {
    return runCommand(workspace -> Drafts.commitChanges(workspace, createCommit(message)));
  }

  private RevertDrafts createRevert() {
    return new RevertDrafts(
        repository, rewrites, ADMIN, repository.resolveSequence(2), null, parent.resolve("state"));
  }

  private ChangesetId revertOnMain() {
    RevertDrafts revert = createRevert();
    try {
      ChangesetId draft = revert.revertOnMain();
      revert.confirmResult();
      return draft;
    } catch (ClosedRevertException e) {
      revert.confirmResult();
      throw e;
    }
  }

  private ChangesetId landDraft(ChangesetId draft) {
    assertThat(repository.land(ADMIN, LandRequests.createDraftRequest(draft)))
        .isInstanceOf(LandResult.Landed.class);
    return draft;
  }

  private ChangesetId abandonOpenDraft() {
    ChangesetId draft = listOpenDrafts().getFirst();
    repository.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(draft));
    return draft;
  }
}
