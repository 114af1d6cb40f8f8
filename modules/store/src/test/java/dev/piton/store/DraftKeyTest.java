package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Scope;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.replication.LeaderRouter;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreStateMachine;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DraftKeyTest extends ClusterTestBase {
  private final Caller keyed = ADMIN.withDraftKey("key");
  private final Change change = createChange(GENESIS, writeText("f", "1"));

  private CompletableFuture<ChangesetId> startHeldDraft(Store target, Caller caller) {
    cluster.holdProposals();
    int pendingCount = cluster.getPendingCount();
    CompletableFuture<ChangesetId> result =
        CompletableFuture.supplyAsync(
            () -> target.createDraft(caller, change), Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() > pendingCount);
    waitForNextMillisecond();
    return result;
  }

  private List<ChangesetId> listIds(DraftState state) {
    return cluster.getLeader().getDrafts().listDrafts(DraftQuery.of(state)).drafts().stream()
        .map(DraftEntry::changeset)
        .toList();
  }

  @Test
  void failoverAfterTheEntryIsReplicatedListsOneDraft() {
    CompletableFuture<ChangesetId> call = startHeldDraft(cluster.getStore(1), ADMIN);

    cluster.changeLeader(2, 1);

    ChangesetId draft = call.join();
    assertThat(listIds(DraftState.OPEN)).containsExactly(draft);
  }

  @Test
  void attemptsThatAreInFlightTogetherListOneDraft() {
    CompletableFuture<ChangesetId> first = startHeldDraft(store, keyed);
    CompletableFuture<ChangesetId> second = startHeldDraft(store, keyed);

    cluster.releaseProposals();

    assertThat(second.join()).isEqualTo(first.join());
    assertThat(listIds(DraftState.OPEN)).containsExactly(first.join());
  }

  @Test
  void retryAfterTheLandOpensNoDraft() {
    ChangesetId draft = store.createDraft(keyed, change);
    landDraft(store, draft);
    waitForNextMillisecond();

    assertThat(store.createDraft(keyed, change)).isEqualTo(draft);
    assertThat(listIds(DraftState.OPEN)).isEmpty();
    assertThat(store.readChangeset(store.readMain().changeset()).description().extensions())
        .containsOnlyKeys("proposer");
  }

  @Test
  void abandonedDraftKeepsItsKey() {
    ChangesetId abandoned = store.createDraft(keyed, change);
    store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(abandoned));
    waitForNextMillisecond();

    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> store.createDraft(keyed, change));
    assertThat(listIds(DraftState.OPEN)).isEmpty();

    Caller derived = keyed.deriveDraftKey(abandoned);
    ChangesetId draft = store.createDraft(derived, change);
    waitForNextMillisecond();
    assertThat(store.createDraft(derived, change)).isEqualTo(draft);
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> store.createDraft(keyed, change));
    assertThat(listIds(DraftState.OPEN)).containsExactly(draft);
  }

  @Test
  void anotherCallSubjectOrChangeIsAnotherDraft() {
    List<ChangesetId> drafts =
        List.of(
            store.createDraft(keyed, change),
            store.createDraft(ADMIN, change),
            store.createDraft(ADMIN, change),
            store.createDraft(new Caller("other", Scope.ADMIN, "", "key"), change),
            store.createDraft(keyed, createChange(GENESIS, writeText("f", "2"))));

    assertThat(listIds(DraftState.OPEN)).containsExactlyElementsOf(drafts.reversed());
  }

  @Test
  void abandonOfASourceAbandonsItsRebase() {
    ChangesetId source = store.createDraft(ADMIN, change);
    ChangesetId tip = landOnTip(store, writeText("g", "1"));
    ChangesetId rebased =
        store.getDrafts().stageDraft(ADMIN, createChange(tip, writeText("f", "1")));
    store
        .getDrafts()
        .updateDrafts(
            ADMIN, new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(source, rebased))));

    store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(source));

    assertThat(listIds(DraftState.ABANDONED)).containsExactly(rebased, source);
    assertThat(store.readChangeset(source).isDraft()).isTrue();
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landDraft(store, source));
    assertThat(listIds(DraftState.OPEN)).isEmpty();
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landDraft(store, rebased));
  }

  @Test
  void overloadAfterAnUnconfirmedAttemptDoesNotDenyIt() {
    LeaderRouter router =
        new LeaderRouter(
            "0",
            new LogClient("0", store.getLog(), (StoreStateMachine) cluster.getMachine(0)),
            _ -> store);
    Iterator<ErrorCode> codes =
        List.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED).iterator();
    for (ErrorCode expected : List.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE)) {
      assertFailsWith(
          expected,
          () ->
              router.routeRepeatable(
                  () -> {
                    throw new PitonException(codes.next(), "rejected");
                  },
                  _ -> true,
                  Deadline.after(LogClient.COMMIT_TIMEOUT)));
    }
  }
}
