package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
