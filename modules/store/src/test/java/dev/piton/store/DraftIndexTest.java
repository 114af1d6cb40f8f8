package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createConflict;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.toPaths;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Scope;
import dev.piton.consensus.CommittedEntry;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.store.entry.AdvanceCommand;
import dev.piton.store.entry.DraftCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.DraftRecords;
import dev.piton.store.storage.DraftSearch;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DraftIndexTest extends ClusterTestBase {
  private static final Caller AGENT =
      new Caller("agent", new Scope(List.of(), toPaths("own"), false), "");
  private static final Caller QUEUE = new Caller("queue", new Scope(toPaths(""), false), "");

  @Test
  void draftScopePermitsDraftsUnderItsPathsAndNoLand() {
    ChangesetId base = landOnTip(store, writeText("other", "1"));
    ChangesetId draft = store.createDraft(AGENT, createChange(base, writeText("own/f", "1")));
    Caller mixed = new Caller("mixed", new Scope(toPaths("docs"), toPaths("own"), false), "");

    for (FileEdit edit :
        List.of(writeText("owner", "1"), writeText("other", "1"), deleteFile("other"))) {
      Change change = createChange(base, writeText("own/f", "1"), edit);
      assertFailsWith(ErrorCode.FORBIDDEN, () -> store.createDraft(AGENT, change));
      assertFailsWith(ErrorCode.FORBIDDEN, () -> store.getDrafts().stageDraft(AGENT, change));
    }
    for (Caller caller : List.of(AGENT, mixed)) {
      assertFailsWith(
          ErrorCode.FORBIDDEN, () -> store.land(caller, new LandRequest.OfDraft("key", draft)));
      assertFailsWith(
          ErrorCode.FORBIDDEN,
          () -> store.land(caller, createRequest(base, writeText("own/f", "1"))));
    }
    assertFailsWith(ErrorCode.FORBIDDEN, () -> abandonDraft(QUEUE, draft));
    assertThat(listIds(DraftState.OPEN)).containsExactly(draft);
    assertThat(store.land(QUEUE, new LandRequest.OfDraft("key", draft)))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void stagedDraftIsInertUntilPublishedWithinScope() {
    ChangesetId own = createDraft(GENESIS, "own/f");
    ChangesetId foreign = createDraft(GENESIS, "other");
    ChangesetId lower =
        store.getDrafts().stageDraft(AGENT, createChange(GENESIS, writeText("own/f", "2")));
    ChangesetId upper =
        store.getDrafts().stageDraft(AGENT, createChange(lower, writeText("own/g", "2")));

    assertFailsWith(ErrorCode.NOT_FOUND, () -> landDraft(store, lower));
    assertFailsWith(ErrorCode.NOT_FOUND, () -> createDraft(lower, "f"));
    assertFailsWith(
        ErrorCode.NOT_FOUND,
        () -> store.getDrafts().updateDrafts(AGENT, createPublish(own, upper)));
    assertFailsWith(
        ErrorCode.FORBIDDEN,
        () -> store.getDrafts().updateDrafts(AGENT, createPublish(foreign, lower)));
    assertFailsWith(
        ErrorCode.FORBIDDEN,
        () -> store.getDrafts().updateDrafts(QUEUE, createPublish(own, lower)));
    assertThat(listIds(DraftState.OPEN)).containsExactly(foreign, own);

    store.getDrafts().updateDrafts(AGENT, createPublish(own, lower));
    store.getDrafts().updateDrafts(AGENT, createPublish(own, lower));
    assertThat(
            store
                .getDrafts()
                .readEvents(new DraftEvents.Query(0, toPaths("own"), DraftEvents.Mode.BULK))
                .events())
        .extracting(event ->
            List.of(event.draft().changeset(), event.draft().change(), event.draft().state()))
        .containsExactly(
            List.of(own, own, DraftState.OPEN),
            List.of(lower, own, DraftState.OPEN),
            List.of(own, own, DraftState.SUPERSEDED));
  }

  @Test
  void abandonThatCommitsFirstStopsLandAndRebaseInFlight() {
    ChangesetId lower = createDraft(GENESIS, "a");
    ChangesetId upper = createDraft(lower, "b");
    ChangesetId staged =
        store.getDrafts().stageDraft(ADMIN, createChange(GENESIS, writeText("a", "2")));
    CompletableFuture<Void> abandon = startHeldWrite(() -> abandonDraft(ADMIN, lower));
    List<CompletableFuture<Void>> losers =
        List.of(
            startHeldWrite(() -> landDraft(store, upper)),
            startHeldWrite(
                () -> store.getDrafts().updateDrafts(ADMIN, createPublish(lower, staged))));
    CompletableFuture<LandResult> unrelatedLand =
        startHeldLand(createRequest(GENESIS, writeText("c", "1")));
    cluster.releaseProposals();

    abandon.join();
    losers.forEach(
        loser -> assertThatThrownBy(loser::join).hasMessageContaining(lower + " is abandoned"));
    assertThat(((LandResult.Landed) unrelatedLand.join()).sequence()).isEqualTo(1);
    assertThat(listIds(DraftState.OPEN)).containsExactly(upper);
  }

  @Test
  void landThatCommitsFirstFailsAbandonInFlight() {
    ChangesetId draft = createDraft(GENESIS, "a");
    CompletableFuture<LandResult> land = startHeldLand(new LandRequest.OfDraft("key", draft));
    CompletableFuture<Void> abandon = startHeldWrite(() -> abandonDraft(ADMIN, draft));
    cluster.releaseProposals();

    assertThat(land.join()).isInstanceOf(LandResult.Landed.class);
    assertThatThrownBy(abandon::join).hasMessageContaining("has landed");
    assertThat(listIds(DraftState.LANDED)).containsExactly(draft);
  }

  @Test
  void authorsAbandonWithdrawsRebasesIncludingOneInFlight() {
    ChangesetId draft = store.createDraft(AGENT, createChange(GENESIS, writeText("own/f", "1")));
    ChangesetId first = rebaseDraft(QUEUE, draft, "2");
    ChangesetId second =
        store.getDrafts().stageDraft(QUEUE, createChange(GENESIS, writeText("own/f", "3")));
    CompletableFuture<Void> rebase =
        startHeldWrite(() -> store.getDrafts().updateDrafts(QUEUE, createPublish(first, second)));
    CompletableFuture<Void> abandon = startHeldWrite(() -> abandonDraft(AGENT, draft));
    cluster.releaseProposals();

    rebase.join();
    abandon.join();
    assertThat(listIds(DraftState.ABANDONED)).containsExactly(second, first, draft);
    assertThatThrownBy(() -> landDraft(store, second)).hasMessageContaining("is abandoned");
  }

  @Test
  void abandonFailsAndChangesNothingOnceARebaseHasLanded() {
    ChangesetId draft = store.createDraft(AGENT, createChange(GENESIS, writeText("own/f", "1")));
    ChangesetId rebased = rebaseDraft(QUEUE, draft, "2");
    CompletableFuture<LandResult> land = startHeldLand(new LandRequest.OfDraft("key", rebased));
    CompletableFuture<Void> abandon = startHeldWrite(() -> abandonDraft(AGENT, draft));
    cluster.releaseProposals();

    String expected = "has landed as changeset=" + ((LandResult.Landed) land.join()).changeset();
    assertThatThrownBy(abandon::join).hasMessageContaining(expected);
    assertThatThrownBy(() -> abandonDraft(AGENT, draft)).hasMessageContaining(expected);
    assertThat(listIds(DraftState.SUPERSEDED)).containsExactly(draft);
  }

  @Test
  void rebaseOfAnotherSubjectIsAbandonedAlone() {
    ChangesetId draft = store.createDraft(AGENT, createChange(GENESIS, writeText("own/f", "1")));
    ChangesetId foreign = rebaseDraft(QUEUE, draft, "2");
    ChangesetId own = rebaseDraft(AGENT, draft, "3");

    abandonDraft(QUEUE, foreign);

    assertThat(listIds(DraftState.ABANDONED)).containsExactly(foreign);
    assertThat(listIds(DraftState.OPEN)).containsExactly(own);
  }

  @Test
  void checksLanderPathsSinceBaseOfStack() {
    ChangesetId lower = createDraft(GENESIS, "a");
    landOnTip(store, writeText("lib/f", "1"));
    ChangesetId upper = createDraft(lower, "b");

    assertThat(store.land(QUEUE, new LandRequest.OfDraft("key", upper, toPaths("lib", "docs"))))
        .isEqualTo(createConflict("lib"));
    assertFailsWith(
        ErrorCode.INVALID_REQUEST,
        () -> store.land(QUEUE, new LandRequest.OfDraft("key", upper, toPaths("lib/*"))));
    assertThat(store.land(QUEUE, new LandRequest.OfDraft("key", upper, toPaths("docs"))))
        .isInstanceOf(LandResult.Landed.class);
    assertFailsWith(
        ErrorCode.INVALID_REQUEST, () -> store.land(QUEUE, new LandRequest.OfDraft("key", upper)));
  }

  @Test
  void watchReadsLongMessageOnlyInBulk() {
    String message = "m".repeat(Limits.MAX_MESSAGE_BYTES);
    store.createDraft(ADMIN, Change.of(GENESIS, "author", message, List.of(writeText("a", "1"))));
    createDraft(GENESIS, "b");
    List<List<String>> queryResults = new ArrayList<>();

    assertThatThrownBy(() ->
            store
                .getDrafts()
                .watchDrafts(
                    0,
                    List.of(),
                    events -> {
                      queryResults.add(
                          events.events().stream().map(event -> event.draft().message()).toList());
                      if (!events.hasMore()) {
                        throw new CancellationException();
                      }
                    }))
        .isInstanceOf(CancellationException.class);
    assertThat(queryResults).containsExactly(List.of(), List.of(message), List.of("message"));
    assertThat(
            store
                .getDrafts()
                .readEvents(new DraftEvents.Query(0, List.of(), DraftEvents.Mode.WAIT)))
        .isEqualTo(new DraftEvents(List.of(), 0, true));
  }

  @Test
  void laggingReplicaListsAcknowledgedDraftAndIsolatedLeaderRejects() {
    cluster.delayReplica(2);
    ChangesetId draft = createDraft(GENESIS, "a");
    assertThat(cluster.getStore(2).getDrafts().listDrafts(DraftQuery.of(DraftState.OPEN)).drafts())
        .extracting(DraftEntry::changeset)
        .containsExactly(draft);

    cluster.isolateLeader(1);
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> listIds(DraftState.OPEN));
  }

  @Test
  void migratesToSameRecordsAtEveryLogPosition() throws IOException {
    ChangesetId first = createDraft(GENESIS, "a");
    ChangesetId open = createDraft(GENESIS, "b");
    ChangesetId stack = createDraft(createDraft(GENESIS, "c"), "d");
    landDraft(store, stack);
    createDraft(open, "e");
    landDraft(store, first);
    List<CommittedEntry> entries = new ArrayList<>();
    for (byte[] data : cluster.getCommittedEntries()) {
      StoreCommand entry = StoreCommand.decode(data);
      entries.add(
          new CommittedEntry(
              entries.size() + 1,
              switch (entry) {
                case AdvanceCommand advance ->
                    new AdvanceCommand(
                            advance.expectedTip(),
                            advance.collectionCount(),
                            advance.lands(),
                            false,
                            false)
                        .encode();
                case DraftCommand draft ->
                    new DraftCommand(
                            draft.collectionCount(),
                            draft.changeset(),
                            draft.objects(),
                            draft.hasStagedTrees(),
                            true,
                            false)
                        .encode();
                default -> data;
              },
              null));
    }

    Set<List<String>> results = new HashSet<>();
    for (int position = 0; position <= entries.size(); position++) {
      Path replica = directory.resolve("replica-" + position);
      try (Storage storage = applyEntries(replica, entries.subList(0, position))) {
        DraftRecords.downgradeDatabase(storage, position == 5);
      }
      try (Storage storage = applyEntries(replica, entries.subList(position, entries.size()))) {
        results.add(DraftRecords.listRecords(storage));
        for (DraftState state : DraftState.values()) {
          assertThat(new DraftSearch(storage).listDrafts(DraftQuery.of(state)).drafts())
              .isEqualTo(store.getDrafts().listDrafts(DraftQuery.of(state)).drafts());
        }
      }
    }
    assertThat(results).hasSize(1);
    assertThat(RecordingListener.listProblems(directory.resolve("replica-" + entries.size())))
        .isEmpty();
  }

  private Storage applyEntries(Path replica, List<CommittedEntry> entries) throws IOException {
    Storage storage = Storage.open(replica, cluster.getFatalError()::complete);
    new StoreStateMachine(storage, new StoreCounters(), cluster.getFatalError()::complete)
        .applyEntries(entries);
    return storage;
  }

  private CompletableFuture<Void> startHeldWrite(Runnable write) {
    cluster.holdProposals();
    int pendingCount = cluster.getPendingCount();
    CompletableFuture<Void> result = CompletableFuture.runAsync(write, Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() > pendingCount);
    return result;
  }

  private static DraftUpdate createPublish(ChangesetId source, ChangesetId draft) {
    return new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(source, draft)));
  }

  private ChangesetId createDraft(ChangesetId base, String path) {
    return store.createDraft(ADMIN, createChange(base, writeText(path, "1")));
  }

  private ChangesetId rebaseDraft(Caller caller, ChangesetId source, String content) {
    ChangesetId draft =
        store.getDrafts().stageDraft(caller, createChange(GENESIS, writeText("own/f", content)));
    store.getDrafts().updateDrafts(caller, createPublish(source, draft));
    return draft;
  }

  private void abandonDraft(Caller caller, ChangesetId draft) {
    store.getDrafts().updateDrafts(caller, new DraftUpdate.Abandon(draft));
  }

  private List<ChangesetId> listIds(DraftState state) {
    return store.getDrafts().listDrafts(DraftQuery.of(state)).drafts().stream()
        .map(DraftEntry::changeset)
        .toList();
  }
}
