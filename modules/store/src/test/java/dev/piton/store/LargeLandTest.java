package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createConflict;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.diffWithParent;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.readFiles;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.store.entry.AdvanceCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.replication.TipPublication;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lands that stage their trees, while others land during the staging. */
class LargeLandTest extends ClusterTestBase {
  private static FileEdit[] createFiles(String prefix, int fileCount) {
    return IntStream.range(0, fileCount)
        .mapToObj(index -> writeText(prefix + index, prefix + index))
        .toArray(FileEdit[]::new);
  }

  /** Lands {@code others} after the check of {@code request}, whose uploads wait behind them. */
  private LandResult landAfter(LandRequest request, List<LandRequest> others) {
    List<CompletableFuture<LandResult>> otherResults =
        others.stream().map(this::startHeldLand).toList();
    CompletableFuture<LandResult> result = startHeldLand(request);
    cluster.releaseProposals();
    assertThat(otherResults).allMatch(other -> other.join() instanceof LandResult.Landed);
    return result.join();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void includesFilesThatLandInSameDirectoryMeanwhile(int otherFileCount) {
    cluster.delayReplica(2);
    ChangesetId base = landOnTip(store, writeText("d/old", "old"), writeText("e", "old"));

    LandResult result =
        landAfter(
            createRequest(base, createFiles("d/large", 2000)),
            List.of(
                createRequest(base, createFiles("d/other", otherFileCount)),
                createRequest(base, FileEdit.deleteFile("d/old"), FileEdit.deleteFile("e"))));

    assertThat(result).isEqualTo(new LandResult.Landed(store.readMain().changeset(), 4));
    assertLastLandIsStaged(1);
    assertTreesMatchFiles();
  }

  @Test
  void conflictsWithTouchThatIsRevertedMeanwhile() {
    ChangesetId base = landOnTip(store, writeText("d/large999", "old"));
    CompletableFuture<LandResult> touch =
        startHeldLand(createRequest(base, writeText("d/large999", "new")));
    CompletableFuture<LandResult> large =
        startHeldLand(createRequest(base, createFiles("d/large", 1000)));
    cluster.releaseProposals();
    touch.join();
    landOnTip(store, writeText("d/large999", "old"));

    assertThat(large.join()).isEqualTo(createConflict("d/large999"));
    assertThat(store.readMain().sequence()).isEqualTo(3);
  }

  @Test
  void landsStackOfLargeDrafts() {
    cluster.delayReplica(2);
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, createFiles("d/a", 1000)));
    ChangesetId upper = store.createDraft(ADMIN, createChange(lower, createFiles("d/b", 1000)));
    assertThat(diffWithParent(cluster.getStore(1), upper)).hasSize(1000);

    landAfter(
        new LandRequest.OfDraft("key", upper),
        List.of(createRequest(GENESIS, createFiles("d/other", 100))));

    assertLastLandIsStaged(2);
    assertTreesMatchFiles();
  }

  @Test
  void stagesStackWithoutAnEntryForEachDraft() {
    ChangesetId top = GENESIS;
    for (int index = 0; index < 12; index++) {
      top = store.createDraft(ADMIN, createChange(top, createFiles("d/" + index + "/f", 300)));
    }
    int entryCount = cluster.getCommittedEntries().size();

    assertThat(store.land(ADMIN, new LandRequest.OfDraft("key", top)))
        .isInstanceOf(LandResult.Landed.class);

    assertThat(cluster.getCommittedEntries().size() - entryCount).isLessThan(6);
    assertLastLandIsStaged(12);
    assertTreesMatchFiles();
  }

  /** A client can learn the base from a follower that has applied it before the leader. */
  @Test
  void landsOnBaseThatLeaderAppliesDuringPreparation() throws Exception {
    var _ = startHeldLand(createRequest(GENESIS, writeText("old", "old")));
    var advance = (AdvanceCommand) StoreCommand.decode(cluster.getLastPendingEntry());
    ChangesetId base = (ChangesetId) advance.lands().getFirst().changesets().getFirst().id();
    List<FileEdit> files = new ArrayList<>(List.of(createFiles("large", 300)));
    files.add(FileEdit.deleteFile("old"));
    FutureTask<LandResult> land =
        new FutureTask<>(
            () -> store.land(ADMIN, createRequest(base, files.toArray(FileEdit[]::new))));

    // The land finds its base, and the tip before it.
    synchronized (TipPublication.getMonitor(cluster.getMachine(0))) {
      Thread.ofPlatform().start(cluster::releaseProposals);
      waitUntil(() ->
          Thread.getAllStackTraces().keySet().stream()
              .anyMatch(thread -> isRunningMethod(thread, "publishTip")));
      Thread lander = Thread.ofPlatform().start(land);
      waitUntil(() ->
          land.isDone()
              || (isRunningMethod(lander, "runAttempt")
                  && lander.getState() != Thread.State.RUNNABLE));
    }

    assertThat(land.get()).isEqualTo(new LandResult.Landed(store.readMain().changeset(), 2));
    assertTreesMatchFiles();
  }

  private static boolean isRunningMethod(Thread thread, String methodName) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals(methodName));
  }

  private void assertLastLandIsStaged(int changesetCount) {
    var advance = (AdvanceCommand) StoreCommand.decode(cluster.getCommittedEntries().getLast());
    assertThat(advance.lands().getLast().stagedEdits()).hasSize(changesetCount);
  }

  private void assertTreesMatchFiles() {
    for (Store replica : List.of(store, cluster.getStore(1), cluster.getStore(2))) {
      assertThat(replica.readMain()).isEqualTo(store.readMain());
      for (long sequence = 1; sequence <= store.readMain().sequence(); sequence++) {
        ChangesetId id = replica.resolveSequence(sequence);
        assertThat(diffWithParent(replica, id))
            .isEqualTo(readFiles(replica, id).stream().map(FileChange::path).toList());
      }
    }
  }
}
