package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftService;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SquashTest extends ClusterTestBase {
  @Test
  void everyReplicaMarksTheWholeStackAsLanded() {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("secret", "1")));
    ChangesetId upper =
        store.createDraft(ADMIN, createChange(lower, deleteFile("secret"), writeText("f", "1")));

    LandResult.Landed landed =
        (LandResult.Landed) cluster.getStore(1).land(ADMIN, createSquash(upper));

    assertThat(landed.sequence()).isEqualTo(1);
    assertThat(store.readChangeset(landed.changeset()).files().files())
        .extracting(file -> file.path().toString())
        .containsExactly("f");
    for (int index = 0; index < 3; index++) {
      assertThat(cluster.getStore(index).getDrafts().readStatuses(List.of(lower, upper)))
          .extracting(DraftStatus::findLandedAs)
          .containsExactly(landed.changeset(), landed.changeset());
    }
  }

  @Test
  void pathThatTheStackRestoresStillConflicts() {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("a", "1")));
    ChangesetId upper =
        store.createDraft(ADMIN, createChange(lower, deleteFile("a"), writeText("f", "1")));
    landOnTip(store, writeText("a", "main"));

    assertThat(store.land(ADMIN, createSquash(upper)))
        .isEqualTo(new LandResult.Conflict(List.of(RepositoryPath.of("a"))));
  }

  @Test
  void stackWithoutANetChangeIsRejected() {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("a", "1")));
    ChangesetId upper = store.createDraft(ADMIN, createChange(lower, deleteFile("a")));

    assertThatThrownBy(() -> store.land(ADMIN, createSquash(upper)))
        .hasMessageContaining("changes nothing");
  }

  @Test
  void abandonOfALowerDraftThatIsInFlightFailsTheSquash() {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("a", "1")));
    ChangesetId upper = store.createDraft(ADMIN, createChange(lower, writeText("b", "1")));
    cluster.holdProposals();
    CompletableFuture<Void> abandon =
        CompletableFuture.runAsync(
            () -> store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(lower)),
            Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() == 1);
    CompletableFuture<LandResult> land = Lands.startLand(store, createSquash(upper));
    waitUntil(() -> cluster.getPendingCount() == 2);

    cluster.releaseProposals();

    abandon.join();
    assertThatThrownBy(land::join).hasMessageContaining("abandoned");
    assertThat(store.readMain().changeset()).isEqualTo(GENESIS);
  }

  @Test
  void revertedSquashLandsAgainOnlyAsASquash() {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("secret", "1")));
    ChangesetId upper =
        store.createDraft(ADMIN, createChange(lower, deleteFile("secret"), writeText("f", "1")));
    ChangesetId squash = ((LandResult.Landed) store.land(ADMIN, createSquash(upper))).changeset();
    DraftRewriter rewriter = new DraftRewriter(store);
    Lands.landDraft(store, rewriter.revertChangeset(ADMIN, squash, Revision.main(), null));
    ChangesetId rebased = rewriter.rebaseDraft(ADMIN, upper, Revision.main(), List.of());

    assertThatThrownBy(() -> store.land(ADMIN, new LandRequest.OfDraft("plain", rebased)))
        .hasMessageContaining("squash the stack again");
    assertThat(
            store.land(ADMIN, new LandRequest.OfDraft("again", rebased, List.of(), List.of(), "m")))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void amendmentThatIsInFlightFailsALandOfItsPredecessor() {
    ChangesetId draft = store.createDraft(ADMIN, createChange(GENESIS, writeText("secret", "1")));
    Change change =
        createChange(GENESIS, writeText("f", "1"))
            .withLineage(Lineage.ofRewrite(store, Lineage.Kind.AMENDMENT, draft));
    DraftUpdate publish =
        DraftUpdate.Publish.ofReplacement(
            store.getDrafts().readStatuses(List.of(draft)).getFirst(),
            store.getDrafts().stageDraft(ADMIN, change));
    cluster.holdProposals();
    CompletableFuture<Void> amendment =
        CompletableFuture.runAsync(
            () -> store.getDrafts().updateDrafts(ADMIN, publish), Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() == 1);
    FutureTask<LandResult> land = startLandBehindEntry(new LandRequest.OfDraft("key", draft));
    cluster.releaseProposals();

    amendment.join();
    assertThatThrownBy(land::get).hasMessageContaining("was amended");
    assertThat(store.readMain().changeset()).isEqualTo(GENESIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void squashThatIsInFlightFailsALandOfItsLowerDraft(boolean isSquash) {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("secret", "1")));
    ChangesetId upper =
        store.createDraft(ADMIN, createChange(lower, deleteFile("secret"), writeText("f", "1")));
    CompletableFuture<LandResult> squash = startHeldLand(createSquash(upper));
    FutureTask<LandResult> land =
        startLandBehindEntry(
            new LandRequest.OfDraft(
                "lower", lower, List.of(), List.of(), isSquash ? "Lower" : null));
    cluster.releaseProposals();
    assertThat(squash.join()).isInstanceOf(LandResult.Landed.class);
    assertThatThrownBy(land::get).hasMessageContaining("squashed into");
    assertThat(store.readMain().sequence()).isEqualTo(1);
  }

  @Test
  void draftsOfOneChangeWithDisjointPathsLandOnce() {
    ChangesetId draft = store.createDraft(ADMIN, createChange(GENESIS, writeText("old/f", "1")));
    ChangesetId resolved =
        replaceDraft(ADMIN, draft, Lineage.Kind.RESOLUTION, writeText("new/f", "1"));
    CompletableFuture<LandResult> first = startHeldLand(new LandRequest.OfDraft("first", resolved));
    FutureTask<LandResult> land = startLandBehindEntry(new LandRequest.OfDraft("second", draft));
    cluster.releaseProposals();
    assertThat(first.join()).isInstanceOf(LandResult.Landed.class);
    assertThatThrownBy(land::get).hasMessageContaining("has already landed");
  }

  @Test
  void rebaseOfAnAbandonedAmendmentKeepsItsPredecessorOffMain() {
    Caller alice = new Caller("alice", Scope.ADMIN, "");
    ChangesetId draft = store.createDraft(alice, createChange(GENESIS, writeText("secret", "1")));
    ChangesetId amended = replaceDraft(ADMIN, draft, Lineage.Kind.AMENDMENT, writeText("f", "1"));
    landOnTip(store, writeText("other", "1"));
    new DraftRewriter(store)
        .rebaseDraft(new Caller("queue", Scope.ADMIN, ""), amended, Revision.main());
    store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(amended));
    assertThatThrownBy(() -> Lands.landDraft(store, draft)).hasMessageContaining("was amended");
  }

  @Test
  void draftOfASquashCannotBeRevertedAlone() {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("secret", "1")));
    ChangesetId upper =
        store.createDraft(ADMIN, createChange(lower, deleteFile("secret"), writeText("f", "1")));
    ChangesetId squash = ((LandResult.Landed) store.land(ADMIN, createSquash(upper))).changeset();
    for (Revision onto : List.of(Revision.main(), new Revision.Id(upper))) {
      assertThatThrownBy(() -> new DraftRewriter(store).revertChangeset(ADMIN, upper, onto, null))
          .hasMessageContaining("squash changeset=" + squash);
    }
  }

  @Test
  void siblingOfARevertedSquashNeedsTheDraftThatRemovedAFile() {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("secret", "1")));
    ChangesetId upper =
        store.createDraft(ADMIN, createChange(lower, deleteFile("secret"), writeText("f", "1")));
    ChangesetId sibling = store.createDraft(ADMIN, createChange(lower, writeText("g", "1")));
    ChangesetId squash = ((LandResult.Landed) store.land(ADMIN, createSquash(upper))).changeset();
    DraftRewriter rewriter = new DraftRewriter(store);
    Lands.landDraft(store, rewriter.revertChangeset(ADMIN, squash, Revision.main(), null));
    ChangesetId rebased = rewriter.rebaseDraft(ADMIN, sibling, Revision.main());
    assertThatThrownBy(() ->
            store.land(ADMIN, new LandRequest.OfDraft("a", rebased, List.of(), List.of(), "m")))
        .hasMessageContaining("path=\"secret\"");
    ChangesetId top =
        rewriter.rebaseDraft(
            ADMIN, rebased, new Revision.Id(rewriter.rebaseDraft(ADMIN, upper, Revision.main())));
    assertThat(store.land(ADMIN, new LandRequest.OfDraft("b", top, List.of(), List.of(), "m")))
        .isInstanceOf(LandResult.Landed.class);
    assertThat(store.findValue(store.readMain().root(), RepositoryPath.of("secret"))).isNull();
  }

  @Test
  void amendmentWaitsForEveryStoreToRecordIt() {
    cluster.setLastVoterRelease(6);
    ChangesetId draft = store.createDraft(ADMIN, createChange(GENESIS, writeText("a", "1")));
    assertThatThrownBy(
            () -> replaceDraft(ADMIN, draft, Lineage.Kind.AMENDMENT, writeText("b", "1")))
        .hasMessageContaining("an amendment");
  }

  private ChangesetId replaceDraft(
      Caller caller, ChangesetId draft, Lineage.Kind kind, FileEdit file) {
    DraftService drafts = store.getDrafts();
    ChangesetId staged =
        drafts.stageDraft(
            caller, createChange(GENESIS, file).withLineage(Lineage.ofRewrite(store, kind, draft)));
    drafts.updateDrafts(
        caller,
        DraftUpdate.Publish.ofReplacement(drafts.readStatuses(List.of(draft)).getFirst(), staged));
    return staged;
  }

  /** Returns once the land has been proposed behind the one held entry, or waits for its lock. */
  private FutureTask<LandResult> startLandBehindEntry(LandRequest request) {
    FutureTask<LandResult> land = new FutureTask<>(() -> store.land(ADMIN, request));
    Thread thread = Thread.ofPlatform().start(land);
    waitUntil(() ->
        cluster.getPendingCount() == 2
            || (thread.getState() == Thread.State.TIMED_WAITING
                && Stream.of(thread.getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("acquireLock"))));
    return land;
  }

  @Test
  void squashWaitsForEveryStoreToBeUpgraded() {
    cluster.setLastVoterRelease(6);
    ChangesetId draft = store.createDraft(ADMIN, createChange(GENESIS, writeText("a", "1")));

    assertThatThrownBy(() -> store.land(ADMIN, createSquash(draft)))
        .hasMessageContaining("a squash");
  }

  private static LandRequest createSquash(ChangesetId draft) {
    return new LandRequest.OfDraft("key", draft, List.of(), List.of(), "Squashed");
  }
}
