package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.Revision;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
    FutureTask<LandResult> land =
        new FutureTask<>(() -> store.land(ADMIN, new LandRequest.OfDraft("key", draft)));
    Thread thread = Thread.ofPlatform().start(land);
    waitUntil(() ->
        cluster.getPendingCount() == 2
            || (thread.getState() == Thread.State.TIMED_WAITING
                && Stream.of(thread.getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("acquireLock"))));

    cluster.releaseProposals();

    amendment.join();
    assertThatThrownBy(land::get).hasMessageContaining("was amended");
    assertThat(store.readMain().changeset()).isEqualTo(GENESIS);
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
