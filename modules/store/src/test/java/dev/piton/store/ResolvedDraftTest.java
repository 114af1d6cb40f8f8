package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.writeFile;
import static dev.piton.testing.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.Resolution;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a change's owner can restore the content that a resolution replaced or discarded. */
class ResolvedDraftTest extends ClusterTestBase {
  private static final Caller QUEUE = new Caller("queue", Scope.ADMIN, "");
  private static final FileEdit MAIN_FILE = writeText("f", "main");
  private static final FileEdit RESOLVED_FILE = writeText("f", "resolved");

  @Test
  void discardedRevertedDraftReturnsOnlyByItsOwnRebase() {
    ChangesetId lower = createDraft(GENESIS, "f");
    ChangesetId upper = createDraft(lower, "g");
    landDraft(store, lower);
    landOnTip(store, deleteFile("f"));
    ChangesetId onto = landOnTip(store, MAIN_FILE);
    discardDraft(lower, onto);
    discardDraft(lower, onto);
    assertThat(listIds(DraftState.OPEN)).containsExactly(upper);
    assertThat(listIds(DraftState.SUPERSEDED)).isEmpty();

    ChangesetId restored = landOnTip(store, deleteFile("f"));
    assertThatThrownBy(() -> rebaseDraft(ADMIN, upper, restored)).hasMessageContaining("is closed");
    assertThatThrownBy(() -> rebaseDraft(QUEUE, lower, restored)).hasMessageContaining("is closed");

    assertThatThrownBy(() -> rebaseDraft(ADMIN, lower, restored)).hasMessageContaining("is closed");
    landDraft(store, restoreDraft(lower, restored));
    ChangesetId top = rebaseDraft(QUEUE, upper, landOnTip(store, deleteFile("f")));
    assertThat(listIds(DraftState.OPEN)).containsExactly(top, readParent(top));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertedDraftThatAStackDiscardsDoesNotReturnWithASibling(boolean isUpperReverted) {
    ChangesetId lower = createDraft(GENESIS, "f");
    ChangesetId upper = createDraft(lower, "g");
    ChangesetId sibling = createDraft(lower, "h");
    landDraft(store, isUpperReverted ? upper : lower);
    landOnTip(store, deleteFile("f"));
    if (isUpperReverted) {
      landOnTip(store, deleteFile("g"));
    }
    ChangesetId top = rebaseDraft(ADMIN, upper, landOnTip(store, MAIN_FILE), MAIN_FILE);
    assertThat(listIds(DraftState.OPEN)).containsExactly(top, sibling);

    ChangesetId restored = landOnTip(store, deleteFile("f"));
    assertThatThrownBy(() -> rebaseDraft(ADMIN, sibling, restored))
        .hasMessageContaining("is closed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queueDoesNotRestoreASupersededStack(boolean hasUpperDraft) {
    ChangesetId lower = createDraft(GENESIS, "f");
    ChangesetId top = hasUpperDraft ? createDraft(lower, "g") : lower;
    rebaseDraft(ADMIN, top, landOnTip(store, MAIN_FILE), RESOLVED_FILE);
    List<ChangesetId> resolvedDrafts = listIds(DraftState.OPEN);
    ChangesetId restored = landOnTip(store, deleteFile("f"));

    // A queue may have the author's subject.
    for (Caller queue : List.of(QUEUE, ADMIN)) {
      assertThatThrownBy(() -> rebaseDraft(queue, top, restored))
          .hasMessageContaining("has other content");
    }
    assertThat(listIds(DraftState.OPEN)).isEqualTo(resolvedDrafts);
  }

  @Test
  void authorMayReplaceTheResolutionOfAnotherSubject() {
    ChangesetId draft = createDraft(GENESIS, "f");
    rebaseDraft(QUEUE, draft, landOnTip(store, MAIN_FILE), RESOLVED_FILE);

    ChangesetId onto = landOnTip(store, deleteFile("f"));
    assertThatThrownBy(() -> rebaseDraft(ADMIN, draft, onto))
        .hasMessageContaining("has other content");
    ChangesetId requested = restoreDraft(draft, onto);
    assertThat(listIds(DraftState.OPEN)).containsExactly(requested);
  }

  @Test
  void queueDoesNotReopenADiscardedDraft() {
    ChangesetId draft = createDraft(GENESIS, "f");
    discardDraft(draft, landOnTip(store, MAIN_FILE));
    ChangesetId restored = landOnTip(store, deleteFile("f"));

    // A queue may have the author's subject.
    for (Caller queue : List.of(QUEUE, ADMIN)) {
      assertThatThrownBy(() -> rebaseDraft(queue, draft, restored))
          .hasMessageContaining("is closed");
    }
    assertThat(listIds(DraftState.OPEN)).isEmpty();
    ChangesetId reopened = restoreDraft(draft, restored);
    assertThat(listIds(DraftState.OPEN)).containsExactly(reopened);
  }

  @Test
  void discardAfterAnAbandonedRebaseIsFinal() {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId onto = landOnTip(store, writeText("other", "1"));
    store.getDrafts().updateDrafts(QUEUE, new DraftUpdate.Abandon(rebaseDraft(QUEUE, draft, onto)));
    discardDraft(draft, landOnTip(store, MAIN_FILE));
    ChangesetId restored = landOnTip(store, deleteFile("f"));

    assertThatThrownBy(() -> rebaseDraft(QUEUE, draft, restored)).hasMessageContaining("is closed");
  }

  @Test
  void queueRebasesADraftAgainAfterItAbandonedItsRebase() {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId onto = landOnTip(store, writeText("other", "1"));
    store.getDrafts().updateDrafts(QUEUE, new DraftUpdate.Abandon(rebaseDraft(QUEUE, draft, onto)));

    ChangesetId rebased = rebaseDraft(QUEUE, draft, onto);
    assertThat(listIds(DraftState.OPEN)).containsExactly(rebased);
  }

  @Test
  void repeatedRebaseReturnsItsDraftAfterAResolution() {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId onto = landOnTip(store, writeText("other", "1"));
    ChangesetId rebased = rebaseDraft(QUEUE.withDraftKey("key"), draft, onto);
    ChangesetId resolved = rebaseDraft(ADMIN, draft, landOnTip(store, MAIN_FILE), RESOLVED_FILE);

    assertThat(rebaseDraft(QUEUE.withDraftKey("key"), draft, onto)).isEqualTo(rebased);
    assertThat(listIds(DraftState.OPEN)).containsExactly(resolved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolutionThatIsInFlightFailsTheRebaseOfItsSource(boolean isAuthor) {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId onto = landOnTip(store, writeText("other", "1"));
    ChangesetId resolved =
        store
            .getDrafts()
            .stageDraft(ADMIN, createChange(landOnTip(store, MAIN_FILE), RESOLVED_FILE));
    DraftUpdate publish =
        new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(draft, resolved)));
    cluster.holdProposals();
    CompletableFuture<Void> resolution =
        CompletableFuture.runAsync(
            () -> store.getDrafts().updateDrafts(ADMIN, publish), Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() == 1);
    CompletableFuture<ChangesetId> rebase =
        CompletableFuture.supplyAsync(
            () -> rebaseDraft(isAuthor ? ADMIN : QUEUE, draft, onto), Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() == 2);
    cluster.releaseProposals();

    resolution.join();
    assertThatThrownBy(rebase::join).hasMessageContaining("has other content");
    assertThat(listIds(DraftState.OPEN)).containsExactly(resolved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amendedDraftKeepsItsEditsAfterItsOlderVersionLanded(boolean landsAsRebase) {
    ChangesetId first = createDraft(GENESIS, "f");
    ChangesetId older =
        landsAsRebase
            ? rebaseDraft(QUEUE, first, landOnTip(store, writeText("other", "1")))
            : first;
    ChangesetId upper =
        createDraft(amendDraft(first, writeText("f", "draft"), writeText("g", "1")), "h");
    landDraft(store, older);

    ChangesetId top = rebaseDraft(QUEUE, upper, store.readMain().changeset());
    assertThat(listPaths(readParent(top))).containsExactly("g");
    landDraft(store, readParent(top));
    assertThat(readParent(rebaseDraft(QUEUE, upper, landOnTip(store, deleteFile("f")))))
        .isEqualTo(store.readMain().changeset());
  }

  @Test
  void amendedDraftDoesNotRestoreAnUndoneEditOfItsOlderVersion() {
    FileEdit[] edits = {writeText("f", "1"), writeText("g", "1")};
    ChangesetId first = store.createDraft(ADMIN, createChange(GENESIS, edits));
    ChangesetId amended = amendDraft(first, edits[0], edits[1], writeText("h", "1"));
    landDraft(store, first);

    assertThat(listPaths(rebaseDraft(ADMIN, amended, landOnTip(store, deleteFile("f")))))
        .containsExactly("h");
  }

  @Test
  void authorMayRepeatTheRebaseOfAnAmendment() {
    ChangesetId first = createDraft(GENESIS, "f");
    ChangesetId amended = amendDraft(first, writeText("f", "amended"));
    landDraft(store, first);
    rebaseDraft(ADMIN, amended, store.readMain().changeset());

    ChangesetId second = rebaseDraft(ADMIN, amended, store.readMain().changeset());
    assertThat(listIds(DraftState.OPEN)).containsExactly(second);
  }

  @Test
  void revertedAmendmentIsNotAppliedOverItsOlderVersion() {
    ChangesetId first = createDraft(GENESIS, "f");
    ChangesetId amended = amendDraft(first, writeText("g", "draft"));
    landDraft(store, first);
    ChangesetId rebased = rebaseDraft(ADMIN, amended, store.readMain().changeset());
    landDraft(store, rebased);
    ChangesetId onto = landOnTip(store, writeText("f", "draft"), deleteFile("g"));

    for (ChangesetId draft : List.of(amended, rebased)) {
      assertThat(store.readChangeset(rebaseDraft(ADMIN, draft, onto)).root())
          .isEqualTo(store.readChangeset(amended).root());
    }
  }

  /** Each version keeps, edits, deletes or moves each of four files, and may add others. */
  @Test
  void rebaseOfAnAmendmentOntoItsLandedVersionHasTheAmendedTree() {
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      String prefix = "round" + round + "/";
      ChangesetId base =
          landOnTip(
              store,
              IntStream.range(0, 4)
                  .mapToObj(index -> writeText(prefix + index, "base " + index))
                  .toArray(FileEdit[]::new));
      ChangesetId first =
          store.createDraft(ADMIN, createChange(base, createEdits(random, prefix, "first")));
      ChangesetId amended = amendDraft(first, createEdits(random, prefix, "second"));
      ChangesetId top = createDraft(amended, prefix + "upper");
      landDraft(store, first);

      ChangesetId rebased = rebaseDraft(ADMIN, top, store.readMain().changeset());
      assertThat(store.readChangeset(readParent(rebased)).root())
          .as(prefix)
          .isEqualTo(store.readChangeset(amended).root());
      assertThat(store.readChangeset(rebased).root()).isEqualTo(store.readChangeset(top).root());
    }
  }

  private static FileEdit[] createEdits(Random random, String prefix, String version) {
    List<FileEdit> edits = new ArrayList<>(List.of(writeText(prefix + version, version)));
    for (int index = 0; index < 4; index++) {
      String path = prefix + index;
      String content = List.of("base ", "common ", version).get(random.nextInt(3)) + index;
      int operation = random.nextInt(4);
      edits.add(operation < 2 ? writeText(path, content) : deleteFile(path));
      if (operation == 3) {
        edits.add(writeFile(path + "-moved" + random.nextInt(2), content, null, path));
      }
    }
    return edits.toArray(FileEdit[]::new);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolutionOfAnOlderVersionDoesNotReplaceAnAmendment(boolean addsFile) {
    ChangesetId first = createDraft(GENESIS, "f");
    ChangesetId upper = createDraft(first, "h");
    ChangesetId amended =
        addsFile
            ? amendDraft(first, writeText("f", "draft"), writeText("g", "1"))
            : amendDraft(first, writeText("f", "amended"));
    ChangesetId queued = rebaseDraft(QUEUE, amended, landOnTip(store, writeText("other", "1")));
    ChangesetId onto = landOnTip(store, MAIN_FILE);

    for (ChangesetId top : List.of(first, upper)) {
      assertThatThrownBy(() -> rebaseDraft(QUEUE, top, onto, RESOLVED_FILE))
          .hasMessageContaining("has other content");
    }
    assertThat(listIds(DraftState.OPEN)).containsExactly(queued, upper);
  }

  @Test
  void subjectMayReplaceItsOwnResolution() {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId onto = landOnTip(store, MAIN_FILE);
    ChangesetId first = rebaseDraft(QUEUE, draft, onto, RESOLVED_FILE);
    waitForNextMillisecond();
    rebaseDraft(ADMIN, first, landOnTip(store, writeText("other", "1")));

    ChangesetId second = rebaseDraft(QUEUE, draft, onto, writeText("f", "second"));
    assertThat(listIds(DraftState.OPEN)).containsExactly(second);
  }

  @Test
  void rebaseThatIsNotAsAuthorRestoresNothing() {
    ChangesetId discarded = createDraft(GENESIS, "f");
    waitForNextMillisecond();
    ChangesetId replaced = createDraft(GENESIS, "f");
    ChangesetId guarded =
        store.createDraft(
            ADMIN,
            new Change(
                GENESIS,
                "author",
                "Guarded",
                List.of(writeText("g", "1")),
                List.of(RepositoryPath.of("f"))));
    ChangesetId onto = landOnTip(store, MAIN_FILE);
    discardDraft(discarded, onto);
    ChangesetId resolved = rebaseDraft(QUEUE, replaced, onto, RESOLVED_FILE);
    ChangesetId restored = landOnTip(store, deleteFile("f"));

    assertThatThrownBy(() -> rebaseNotAsAuthor(discarded, restored))
        .hasMessageContaining("is closed");
    assertThatThrownBy(() -> rebaseNotAsAuthor(replaced, restored))
        .hasMessageContaining("has other content");
    assertThatThrownBy(() -> rebaseNotAsAuthor(guarded, restored))
        .hasMessageContaining("require_unchanged");
    assertThat(listIds(DraftState.OPEN)).containsExactly(resolved, guarded);
  }

  @Test
  void rebaseOfAnAmendmentDoesNotReplaceItsResolution() {
    ChangesetId first = createDraft(GENESIS, "f");
    ChangesetId amended = amendDraft(first, writeText("f", "amended"));
    landDraft(store, first);
    rebaseDraft(ADMIN, amended, store.readMain().changeset());
    rebaseDraft(QUEUE, amended, store.readMain().changeset());
    ChangesetId onto = landOnTip(store, MAIN_FILE);
    rebaseDraft(ADMIN, amended, onto, writeText("f", "first resolution"));
    ChangesetId resolved = rebaseDraft(ADMIN, amended, onto, RESOLVED_FILE);
    ChangesetId restored = landOnTip(store, writeText("f", "draft"));

    assertThatThrownBy(() -> rebaseDraft(ADMIN, amended, restored))
        .hasMessageContaining("has other content");
    assertThat(listIds(DraftState.OPEN)).containsExactly(resolved);
  }

  @Test
  void delayedRebaseOfTheAuthorDoesNotReopenADiscardedDraft() {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId earlierTip = landOnTip(store, writeText("other", "1"));
    discardDraft(draft, landOnTip(store, MAIN_FILE));

    assertThatThrownBy(() -> rebaseDraft(ADMIN, draft, earlierTip))
        .hasMessageContaining("is closed");
    assertThat(listIds(DraftState.OPEN)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheAuthorsResolutionReopensADiscardedDraft(boolean hasUpperDraft) {
    ChangesetId lower = createDraft(GENESIS, "f");
    ChangesetId top = hasUpperDraft ? createDraft(lower, "g") : lower;
    ChangesetId onto = landOnTip(store, MAIN_FILE);
    discardDraft(lower, onto);

    assertThatThrownBy(() -> rebaseDraft(QUEUE, top, onto, RESOLVED_FILE))
        .hasMessageContaining("is closed");
    if (hasUpperDraft) {
      assertThat(readParent(rebaseDraft(QUEUE, top, onto, MAIN_FILE))).isEqualTo(onto);
    }
    ChangesetId reopened = restoreDraft(lower, onto, RESOLVED_FILE);
    assertThat(listIds(DraftState.OPEN)).contains(reopened);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardReplacesAnEarlierResolution(boolean hasUpperDraft) {
    ChangesetId lower = createDraft(GENESIS, "f");
    ChangesetId top = hasUpperDraft ? createDraft(lower, "g") : lower;
    ChangesetId onto = landOnTip(store, MAIN_FILE);
    ChangesetId resolved = rebaseDraft(ADMIN, top, onto, RESOLVED_FILE);
    assertThatThrownBy(() -> rebaseDraft(QUEUE, top, onto, MAIN_FILE))
        .hasMessageContaining("has other content");

    if (hasUpperDraft) {
      ChangesetId upper = rebaseDraft(ADMIN, top, onto, MAIN_FILE);
      assertThat(listIds(DraftState.OPEN)).containsExactly(upper);
    } else {
      rebaseDraft(QUEUE, resolved, landOnTip(store, writeText("other", "1")));
      discardDraft(top, onto);
      assertThat(listIds(DraftState.OPEN)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void authorMayReplaceAResolutionAtAPathThatTheDraftFrees(boolean isCorrected) {
    ChangesetId base = landOnTip(store, writeText("f", "base"), writeText("freed", "obsolete"));
    ChangesetId draft =
        store.createDraft(ADMIN, createChange(base, writeText("f", "draft"), deleteFile("freed")));
    ChangesetId onto = landOnTip(store, MAIN_FILE);
    FileEdit[] move = {deleteFile("f"), writeFile("freed", "resolved", null, "f")};
    rebaseDraft(ADMIN, draft, onto, move);

    ChangesetId second =
        isCorrected
            ? rebaseDraft(ADMIN, draft, onto, RESOLVED_FILE)
            : rebaseDraft(ADMIN, draft, onto, move);
    assertThat(listIds(DraftState.OPEN)).containsExactly(second);
  }

  @Test
  void resolutionWithRequiredPathsDoesNotReplaceThatOfTheAuthor() {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId onto = landOnTip(store, MAIN_FILE);
    rebaseDraft(ADMIN, draft, onto, RESOLVED_FILE);

    assertThatThrownBy(() ->
            new DraftRewriter(store)
                .rebaseDraft(
                    QUEUE,
                    draft,
                    new Revision.Id(onto),
                    Resolution.ofEdits(null, List.of(writeText("f", "other"))),
                    List.of(RepositoryPath.of("lib")),
                    AuthorRights.DEFAULT))
        .hasMessageContaining("has other content");
  }

  @Test
  void earlierAbandonOfARebaseDoesNotPermitReopeningADiscardedDraft() {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId onto = landOnTip(store, writeText("other", "1"));
    store.getDrafts().updateDrafts(QUEUE, new DraftUpdate.Abandon(rebaseDraft(QUEUE, draft, onto)));
    waitForNextMillisecond();
    ChangesetId rebased = rebaseDraft(QUEUE, draft, onto);
    discardDraft(rebased, landOnTip(store, MAIN_FILE));
    ChangesetId restored = landOnTip(store, deleteFile("f"));

    assertThatThrownBy(() -> rebaseDraft(QUEUE, draft, restored)).hasMessageContaining("is closed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderProtectsADropFromANodeThatIgnoresIt(boolean isAuthor) {
    ChangesetId lower = createDraft(GENESIS, "f");
    ChangesetId upper = createDraft(lower, "g");
    landDraft(store, lower);
    landOnTip(store, deleteFile("f"));
    discardDraft(lower, landOnTip(store, MAIN_FILE));
    Caller caller = isAuthor ? ADMIN : QUEUE;
    DraftUpdate publish = stageAsRelease6(caller, lower, upper, landOnTip(store, deleteFile("f")));

    assertThatThrownBy(() -> store.getDrafts().updateDrafts(caller, publish))
        .hasMessageContaining("is closed");
    assertThat(listIds(DraftState.OPEN)).containsExactly(upper);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnEarlierReleaseRecordsADropInAMessage(boolean isEarlierRelease) {
    ChangesetId draft = createDraft(GENESIS, "f");
    landDraft(store, draft);
    String message = "Dropped by a rebase after it landed as " + store.readMain().changeset();
    ChangesetId restored = landOnTip(store, deleteFile("f"));
    Change change = Change.of(GENESIS, "author", message, List.of(writeText("f", "draft")));
    ChangesetId marker =
        store.getDrafts().stageDraft(ADMIN, isEarlierRelease ? change.withLineage(null) : change);
    long afterId = store.getDrafts().readLastEventId();

    store
        .getDrafts()
        .updateDrafts(
            ADMIN, new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(draft, marker))));

    assertThat(
            store
                .getDrafts()
                .readEvents(new DraftEvents.Query(afterId, List.of(), DraftEvents.Mode.BULK))
                .events())
        .extracting(event -> event.draft().state())
        .containsExactly(DraftState.SUPERSEDED);
    assertThatThrownBy(() -> rebaseDraft(QUEUE, draft, restored))
        .hasMessageContaining(isEarlierRelease ? "is closed" : "has other content");
  }

  @Test
  void dropThatIsInFlightFailsARebaseThatSawTheSameOpenDraft() {
    ChangesetId draft = createDraft(GENESIS, "f");
    landDraft(store, draft);
    ChangesetId restored = landOnTip(store, deleteFile("f"));
    ChangeRecord record = ChangeRecord.READ.call(store, List.of(draft)).getFirst();
    ChangesetId staged =
        store.getDrafts().stageDraft(ADMIN, createChange(restored, writeText("f", "draft")));
    List<DraftUpdate.Expectation> expectations = List.of(record.toExpectation());
    cluster.holdProposals();
    CompletableFuture<Void> drop =
        startUpdate(
            new DraftUpdate.Publish(
                List.of(), List.of(new DraftUpdate.DroppedDraft(draft, 2)), expectations));
    waitUntil(() -> cluster.getPendingCount() == 1);
    CompletableFuture<Void> rebase =
        startUpdate(
            new DraftUpdate.Publish(
                List.of(new DraftUpdate.Replacement(draft, staged)), List.of(), expectations));
    waitUntil(() -> cluster.getPendingCount() == 2);

    cluster.releaseProposals();

    drop.join();
    assertThatThrownBy(rebase::join).hasMessageContaining("was closed");
    for (int index = 0; index < 3; index++) {
      assertThat(ChangeRecord.READ.call(cluster.getStore(index), List.of(draft)).getFirst())
          .extracting(ChangeRecord::isDiscarded, ChangeRecord::revision)
          .containsExactly(true, record.revision() + 1);
    }
  }

  @Test
  void clusterWithAnEarlierStoreRebasesButRefusesADropThatItCannotRecord() {
    cluster.setLastVoterRelease(6);
    ChangesetId draft = createDraft(GENESIS, "f");
    store = cluster.getStore(1);
    rebaseDraft(QUEUE, draft, landOnTip(store, writeText("other", "1")));
    landDraft(store, rebaseDraft(QUEUE, draft, landOnTip(store, writeText("other", "2"))));
    landOnTip(store, deleteFile("f"));
    ChangesetId onto = landOnTip(store, MAIN_FILE);

    assertThatThrownBy(() -> rebaseDraft(ADMIN, draft, onto, MAIN_FILE))
        .hasMessageContaining("the drop of a draft that is not open");
  }

  @Test
  void landNamesTheSubjectThatResolvedItsDraftAndNotOneThatRebasedIt() {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId resolved = rebaseDraft(QUEUE, draft, landOnTip(store, MAIN_FILE), RESOLVED_FILE);
    ChangesetId rebased =
        rebaseDraft(
            new Caller("other", Scope.ADMIN, ""), resolved, landOnTip(store, writeText("g", "1")));
    landDraft(store, rebased);

    assertThat(Lineage.listEditors(store.readChangeset(store.readMain().changeset())))
        .containsExactly("queue");
  }

  @Test
  void replacementThatIsInFlightFailsALandThatRequiresItsSourceOpen() {
    ChangesetId draft = createDraft(GENESIS, "f");
    DraftUpdate publish = stageResolution(draft);
    cluster.holdProposals();
    CompletableFuture<Void> replacement = startUpdate(publish);
    waitUntil(() -> cluster.getPendingCount() == 1);
    CompletableFuture<LandResult> land = Lands.startLand(store, createGuardedLand(draft));
    waitUntil(() -> store.getStatus().queueDepth() == 2);
    cluster.releaseProposals();

    replacement.join();
    assertThat(land.join()).isEqualTo(new LandResult.Conflict(List.of()));
    assertThat(store.readMain().changeset()).isEqualTo(GENESIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closureThatIsInFlightFailsALandThatRequiresThatDraftOpen(boolean isAbandon) {
    ChangesetId draft = createDraft(GENESIS, "f");
    ChangesetId required = createDraft(GENESIS, "g");
    cluster.holdProposals();
    CompletableFuture<?> closure =
        isAbandon
            ? startUpdate(new DraftUpdate.Abandon(required))
            : Lands.startLand(store, new LandRequest.OfDraft("first", required));
    waitUntil(() -> cluster.getPendingCount() == 1);
    FutureTask<LandResult> land =
        new FutureTask<>(() ->
            store.land(ADMIN, new LandRequest.OfDraft("key", draft, List.of(), List.of(required))));
    Thread thread = Thread.ofPlatform().start(land);
    waitUntil(() ->
        cluster.getPendingCount() == 2
            || Stream.of(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("acquireLock")));
    cluster.releaseProposals();

    closure.join();
    assertThat(land)
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo(new LandResult.Conflict(List.of()));
  }

  @Test
  void delayedRebaseDoesNotReopenADraftWhoseFileMainRenamed() {
    ChangesetId base = landOnTip(store, writeText("old", "base"));
    ChangesetId draft = createDraft(base, "old");
    ChangesetId earlierTip =
        landOnTip(store, deleteFile("old"), writeFile("f", "base", null, "old"));
    discardDraft(draft, landOnTip(store, MAIN_FILE));

    assertThatThrownBy(() -> rebaseDraft(ADMIN, draft, earlierTip))
        .hasMessageContaining("is closed");
  }

  @Test
  void landThatRequiresAnOpenDraftPrecedesALaterReplacementAndReplays() {
    ChangesetId draft = createDraft(GENESIS, "f");
    DraftUpdate publish = stageResolution(draft);
    CompletableFuture<LandResult> land = startHeldLand(createGuardedLand(draft));
    CompletableFuture<Void> replacement = startUpdate(publish);
    waitUntil(() -> store.getStatus().queueDepth() == 2);
    cluster.releaseProposals();

    LandResult.Landed landed = (LandResult.Landed) land.join();
    assertThatThrownBy(replacement::join).hasMessageContaining("another open draft");
    assertThat(store.land(ADMIN, createGuardedLand(draft))).isEqualTo(landed.toReplay());
  }

  private static LandRequest createGuardedLand(ChangesetId draft) {
    return new LandRequest.OfDraft("key", draft, List.of(), List.of(draft));
  }

  private DraftUpdate stageResolution(ChangesetId draft) {
    return DraftUpdate.Publish.ofReplacement(
        store.getDrafts().readStatuses(List.of(draft)).getFirst(),
        store.getDrafts().stageDraft(ADMIN, createChange(GENESIS, RESOLVED_FILE)));
  }

  private CompletableFuture<Void> startUpdate(DraftUpdate update) {
    return CompletableFuture.runAsync(
        () -> store.getDrafts().updateDrafts(ADMIN, update), Thread::startVirtualThread);
  }

  /** Returns what a node of 0.6.0 publishes for a stack of "f", which is not open, and "g". */
  private DraftUpdate stageAsRelease6(
      Caller caller, ChangesetId lower, ChangesetId upper, ChangesetId onto) {
    ChangesetId newLower =
        store.getDrafts().stageDraft(caller, createChange(onto, writeText("f", "draft")));
    ChangesetId newUpper =
        store.getDrafts().stageDraft(caller, createChange(newLower, writeText("g", "draft")));
    return new DraftUpdate.Publish(
        List.of(
            new DraftUpdate.Replacement(lower, newLower),
            new DraftUpdate.Replacement(upper, newUpper)),
        List.of(),
        List.of(
            new DraftUpdate.Expectation(lower, null), new DraftUpdate.Expectation(upper, upper)));
  }

  private ChangesetId rebaseNotAsAuthor(ChangesetId draft, ChangesetId onto) {
    return new DraftRewriter(store)
        .rebaseDraft(
            ADMIN,
            draft,
            new Revision.Id(onto),
            Resolution.ofEdits(null, List.of()),
            List.of(),
            AuthorRights.NONE);
  }

  private ChangesetId restoreDraft(ChangesetId draft, ChangesetId onto, FileEdit... resolutions) {
    return new DraftRewriter(store)
        .rebaseDraft(
            ADMIN,
            draft,
            new Revision.Id(onto),
            Resolution.ofEdits(null, List.of(resolutions)),
            List.of(),
            AuthorRights.RESTORE);
  }

  /** Replaces {@code draft} as the rerun of a failed commit does. */
  private ChangesetId amendDraft(ChangesetId draft, FileEdit... edits) {
    waitForNextMillisecond();
    ChangesetId amended =
        store.getDrafts().stageDraft(ADMIN, createChange(readParent(draft), edits));
    store
        .getDrafts()
        .updateDrafts(
            ADMIN, new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(draft, amended))));
    return amended;
  }

  private List<String> listPaths(ChangesetId draft) {
    return store.readChangeset(draft).files().files().stream()
        .map(file -> file.path().toString())
        .toList();
  }

  private ChangesetId createDraft(ChangesetId parent, String path) {
    return store.createDraft(ADMIN, createChange(parent, writeText(path, "draft")));
  }

  private void discardDraft(ChangesetId draft, ChangesetId onto) {
    assertThatThrownBy(() -> rebaseDraft(ADMIN, draft, onto, MAIN_FILE))
        .hasMessageContaining("changes nothing");
  }

  private ChangesetId rebaseDraft(
      Caller caller, ChangesetId draft, ChangesetId onto, FileEdit... resolutions) {
    return new DraftRewriter(store)
        .rebaseDraft(caller, draft, new Revision.Id(onto), List.of(resolutions));
  }

  private ChangesetId readParent(ChangesetId draft) {
    return requireNonNull(store.readChangeset(draft).parent());
  }

  private List<ChangesetId> listIds(DraftState state) {
    return store.getDrafts().listDrafts(DraftQuery.of(state)).drafts().stream()
        .map(DraftEntry::changeset)
        .toList();
  }
}
