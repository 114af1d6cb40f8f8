package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createConflict;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.diffWithParent;
import static dev.piton.store.Lands.landOnBase;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.startLand;
import static dev.piton.store.Lands.toPaths;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Tip;
import dev.piton.consensus.CommittedEntry;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderChangeTest extends ClusterTestBase {
  /** The history's id takes an entry of its own, before the first write. */
  @BeforeEach
  void beginHistory() {
    store.commitEmptyEntry();
  }

  @Test
  void checksAbortedBatchAgainFromOriginalBases() {
    CompletableFuture<LandResult> aborted =
        startHeldLand(createRequest(GENESIS, writeText("f", "old leader")));
    CompletableFuture<LandResult> disjoint =
        startHeldLand(createRequest(GENESIS, writeText("g", "old leader")));
    cluster.changeLeader(1, 0);
    LandResult competitor = landOnBase(cluster.getLeader(), GENESIS, writeText("f", "new leader"));

    assertThat(List.of(aborted.join(), competitor))
        .containsOnlyOnce(createConflict("f"))
        .hasAtLeastOneElementOfType(LandResult.Landed.class);
    assertThat(diffWithParent(store, ((LandResult.Landed) disjoint.join()).changeset()))
        .isEqualTo(toPaths("g"));
    assertThat(store.readMain().sequence()).isEqualTo(2);
  }

  @Test
  void doesNotReportConflictWhoseCauseNeverCommits() {
    CompletableFuture<LandResult> cause =
        startHeldLand(createRequest(GENESIS, writeText("f", "1"), writeText("g", "1")));
    CompletableFuture<LandResult> suspect =
        startLand(store, createRequest(GENESIS, writeText("f", "2")));
    waitUntil(() -> store.getStatus().queueDepth() == 2);
    assertThat(Deadline.after(Duration.ofMillis(200)).awaitCompletion(suspect)).isFalse();
    cluster.changeLeader(1, 0);

    assertThat(List.of(cause.join(), suspect.join()))
        .containsOnlyOnce(createConflict("f"))
        .hasAtLeastOneElementOfType(LandResult.Landed.class);
  }

  @Test
  void deposedLeaderForwardsLandsBeforeItsStateMachineIsInformed() {
    cluster.startTerm(1);

    assertThat(store.getStatus().isLeader()).isFalse();
    assertThat(landOnBase(store, GENESIS, writeText("f", "1")))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void servesRetryAfterLostReplyWithOriginalChangeset() {
    LandRequest request = createRequest(GENESIS, writeText("f", "1"));
    CompletableFuture<LandResult> original = startHeldLand(request);
    cluster.changeLeader(2, 1);
    Tip tip = cluster.getLeader().readMain();

    assertThat(cluster.getStore(1).land(ADMIN, request))
        .isEqualTo(new LandResult.Landed(tip.changeset(), 1, true));
    assertThat(original.join())
        .usingRecursiveComparison()
        .ignoringFields("isReplayed")
        .isEqualTo(new LandResult.Landed(tip.changeset(), 1));
    assertThat(store.readMain()).isEqualTo(tip);
  }

  @Test
  void dropsSpeculativeStateWhenLeadershipReturns() {
    CompletableFuture<LandResult> surviving =
        startHeldLand(createRequest(GENESIS, writeText("a", "1")));
    CompletableFuture<LandResult> aborted =
        startHeldLand(createRequest(GENESIS, writeText("b", "1")));
    cluster.changeLeader(1, 1);
    assertThat(List.of(surviving.join(), aborted.join()))
        .hasOnlyElementsOfType(LandResult.Landed.class);
    landOnTip(cluster.getLeader(), writeText("c", "1"));
    cluster.changeLeader(0, 0);

    assertThat(landOnBase(store, GENESIS, writeText("c", "2"))).isEqualTo(createConflict("c"));
    assertThat(diffWithParent(store, landOnTip(store, writeText("d", "1"))))
        .isEqualTo(toPaths("d"));
    assertThat(store.getStatus().compareAndSwapCount()).isEqualTo(4);
  }

  @Test
  void ignoresBatchWhoseExpectedTipIsStale() throws IOException {
    ChangesetId tip = landOnTip(store, writeText("f", "1"));

    cluster
        .getMachine(1)
        .applyEntries(
            List.of(new CommittedEntry(4, cluster.getCommittedEntries().getLast(), null)));

    assertThat(cluster.getStore(1).readRecentTip().changeset()).isEqualTo(tip);
    assertThat(cluster.getStore(1).getStatus().compareAndSwapCount()).isEqualTo(2);
    assertThat(cluster.getMachine(1).getAppliedIndex()).isEqualTo(4);
  }

  @Test
  void givesNoDefiniteResponseFromDeposedLeader() {
    ChangesetId old = landOnTip(store, writeText("f", "1"));
    cluster.isolateLeader(1);
    ChangesetId fresh = landOnTip(cluster.getLeader(), writeText("g", "1"), writeText("[id]", "1"));
    // The required path is valid only because it is on main.
    Change guarded =
        new Change(
            old,
            InMemoryRepository.AUTHOR,
            "guarded",
            List.of(writeText("h", "1")),
            toPaths("[id]"));

    List<Runnable> calls =
        List.of(
            store::readMain,
            () -> store.readChangeset(fresh),
            () -> store.resolveSequence(2),
            () -> store.createDraft(ADMIN, guarded),
            () -> landOnBase(store, fresh, writeText("h", "1")),
            () -> landOnBase(store, GENESIS, writeText("f", "2")),
            () -> landOnBase(store, old, deleteFile("g")));
    List<CompletableFuture<Void>> checks =
        calls.stream()
            .map(call ->
                CompletableFuture.runAsync(
                    () -> assertFailsWith(ErrorCode.UNAVAILABLE, call::run),
                    Thread::startVirtualThread))
            .toList();
    assertThat(landOnBase(store, old, writeText("h", "1"))).isInstanceOf(LandResult.Unknown.class);
    checks.forEach(CompletableFuture::join);
  }

  @Test
  void catchesUpBeforeReportingAbsence() {
    cluster.delayReplica(1);
    Store follower = cluster.getStore(1);

    ChangesetId first = landOnTip(store, writeText("f", "1"));
    assertThat(follower.readRecentTip()).isEqualTo(Tip.GENESIS);
    assertThat(follower.readChangeset(first).sequence()).isEqualTo(1);
    ChangesetId second = landOnTip(store, writeText("f", "2"));
    assertThat(follower.readHistory(HistoryQuery.ofLastChange(RepositoryPath.of("f"), 2)))
        .containsExactly(new HistoryEntry(second, 2));
    ChangesetId third = landOnTip(store, writeText("f", "3"));
    assertThat(follower.readMain().changeset()).isEqualTo(third);
    assertFailsWith(ErrorCode.NOT_FOUND, () -> follower.resolveSequence(4));
  }
}
