package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.landOnBase;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FeedEvent;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.MainRequest;
import dev.piton.api.VisibilityPolicy;
import dev.piton.api.visibility.PolicyRecord;
import dev.piton.io.RawClock;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.store.replication.StoreCommand;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Every bound here is a least duration, which a slow machine cannot break. */
class ScheduledVisibilityTest extends ClusterTestBase {
  private static final Duration DELAY = Duration.ofMillis(600);
  private static final Duration CREDIT = Duration.ofMillis(100);
  private static final VisibilityPolicy POLICY =
      new VisibilityPolicy(DELAY.toNanos(), Map.of(1, 2 * CREDIT.toNanos()));

  @Test
  void noResponseRevealsABatchBeforeItsVisibilityTime() {
    ChangesetId draft =
        store.createDraft(
            ADMIN, createChange(GENESIS, writeText("f", "1"), writeText("[id]", "1")));
    LandRequest request = new LandRequest.OfDraft("key", draft);
    Store follower = cluster.getStore(1);
    long startNanos = RawClock.readNanos();
    Map<String, CompletableFuture<Long>> writes = new HashMap<>();
    proposePolicy();
    writes.put("land", startHeldLand(request).thenApply(_ -> RawClock.readNanos()));
    commitHeldProposals();
    assertThat(awaitFeedEvent(follower).isPending()).isTrue();
    cluster.releaseProposals();
    writes.put("replay", startTimed(() -> follower.land(ADMIN, request)));
    writes.put(
        "conflict",
        startTimed(() ->
            assertThat(landOnBase(follower, GENESIS, writeText("f", "2")))
                .isInstanceOf(LandResult.Conflict.class)));
    writes.put(
        "abandon",
        startTimed(() ->
            assertFailsWith(
                ErrorCode.INVALID_REQUEST,
                () -> follower.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(draft)))));
    Map<String, CompletableFuture<Long>> reads = new HashMap<>();
    Change guarded =
        new Change(
            GENESIS,
            InMemoryRepository.AUTHOR,
            "guarded",
            List.of(writeText("g", "1")),
            List.of(RepositoryPath.of("[id]")));
    reads.put("required path", startTimed(() -> follower.getDrafts().stageDraft(ADMIN, guarded)));
    for (Store replica : List.of(store, follower)) {
      DraftService drafts = replica.getDrafts();
      Map.<String, Runnable>of(
              "main", () -> assertThat(replica.readMain().sequence()).isOne(),
              "sequence", () -> replica.resolveSequence(1),
              "history",
                  () -> replica.readHistory(HistoryQuery.ofLastChange(RepositoryPath.ROOT, 1)),
              "watch", () -> replica.awaitTip(0, Duration.ofMinutes(1)),
              "recent tip", () -> waitUntil(() -> replica.readRecentTip().sequence() == 1),
              "status", () -> waitUntil(() -> replica.getStatus().sequence() == 1),
              "open drafts",
                  () ->
                      assertThat(drafts.listDrafts(DraftQuery.of(DraftState.OPEN)).drafts())
                          .isEmpty(),
              "draft events",
                  () ->
                      drafts.readEvents(new DraftEvents.Query(0, List.of(), DraftEvents.Mode.BULK)))
          .forEach((name, read) ->
              reads.put(name + " at leader=" + replica.equals(store), startTimed(read)));
    }

    reads.forEach((name, end) ->
        assertThat(end.join() - startNanos).as(name).isGreaterThanOrEqualTo(DELAY.toNanos()));
    writes.forEach((name, end) ->
        assertThat(end.join() - startNanos)
            .as(name)
            .isGreaterThanOrEqualTo(DELAY.plus(CREDIT).toNanos()));
  }

  @Test
  void leaderWithoutThePolicyWaitsForEarlierSchedulesToExpire() {
    proposePolicy();
    commitHeldProposals();
    waitUntil(() -> cluster.getPendingCount() > 0);
    long startNanos = RawClock.readNanos();
    cluster.changeLeader(1, 0);

    CompletableFuture<Long> read = startTimed(cluster.getLeader()::readMain);
    assertThat(landOnBase(cluster.getLeader(), GENESIS, writeText("f", "1")))
        .isInstanceOf(LandResult.Landed.class);

    assertThat(List.of(RawClock.readNanos(), read.join()))
        .allMatch(endNanos -> endNanos - startNanos >= DELAY.plus(CREDIT).toNanos());
    assertThat(store.readMain(MainRequest.TIP_ONLY).schedule()).isNull();
    assertThat(awaitFeedEvent(store).isPending()).isFalse();
  }

  @Test
  void restartedStoreKeepsThePolicy() throws IOException {
    proposePolicy();
    CompletableFuture<LandResult> land = startHeldLand(createRequest(GENESIS, writeText("f", "1")));
    commitHeldProposals();
    awaitFeedEvent(cluster.getStore(2));
    cluster.stopStore(2);
    cluster.startStore(2);

    assertThat(cluster.getStore(2).getStatus().localRegionCount()).isOne();
    cluster.releaseProposals();
    assertThat(cluster.getStore(2).readRecentTip().sequence()).isOne();
    assertThat(land.join()).isInstanceOf(LandResult.Landed.class);
  }

  /** Holds the entry with which a leader of release 0.2.0 turns local reads on. */
  private void proposePolicy() {
    store.commitEmptyEntry(); // Begins the history, so that a land is one held entry.
    cluster.holdProposals();
    byte[] entry = new StoreCommand.SetVisibility(new PolicyRecord(1, POLICY)).encode();
    var _ = cluster.proposeEntry(entry);
  }

  /** Keeps holding the entry that turns the policy off. */
  private void commitHeldProposals() {
    FakeCluster log = cluster;
    synchronized (log) {
      log.releaseProposals();
      log.holdProposals();
    }
  }

  private static FeedEvent awaitFeedEvent(Store replica) {
    CompletableFuture<FeedEvent> first = new CompletableFuture<>();
    assertFailsWith(
        ErrorCode.UNAVAILABLE,
        () ->
            replica.streamFeed(
                0,
                event -> {
                  if (!event.changesets().isEmpty() && first.complete(event)) {
                    throw PitonException.unavailable("the test has its event");
                  }
                }));
    return first.getNow(FeedEvent.HEARTBEAT);
  }

  /** Returns the time at which {@code call} ends. */
  private static CompletableFuture<Long> startTimed(Runnable call) {
    return CompletableFuture.runAsync(call, Thread::startVirtualThread)
        .thenApply(_ -> RawClock.readNanos());
  }
}
