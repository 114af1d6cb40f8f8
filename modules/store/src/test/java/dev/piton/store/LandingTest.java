package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createConflict;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.diffWithParent;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnBase;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.readFileAtMain;
import static dev.piton.store.Lands.readFiles;
import static dev.piton.store.Lands.startLand;
import static dev.piton.store.Lands.toPaths;
import static dev.piton.store.Lands.writeFile;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Scope;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LandingTest extends ClusterTestBase {
  @Test
  void landsDisjointChangesOnOneBaseWithOneSwapPerBatch() {
    List<LandResult> results =
        landTogether(
            IntStream.range(0, 200)
                .mapToObj(index -> createRequest(GENESIS, writeText("d/f" + index, "x")))
                .toList());

    assertThat(results).hasOnlyElementsOfType(LandResult.Landed.class).doesNotHaveDuplicates();
    StoreStatus status = store.getStatus();
    assertThat(status.sequence()).isEqualTo(200);
    assertThat(status.compareAndSwapCount()).isEqualTo(status.batchCount()).isLessThan(200);
    assertThat(cluster.getStore(2).readMain()).isEqualTo(store.readMain());
  }

  @Test
  void landsExactlyOneOfManyEditsToOneFile() {
    List<LandResult> results =
        landTogether(
            IntStream.range(0, 200)
                .mapToObj(index -> createRequest(GENESIS, writeText("f", "v" + index)))
                .toList());

    assertThat(results).filteredOn(createConflict("f")::equals).hasSize(199);
    assertThat(store.readMain().sequence()).isEqualTo(1);
    assertThat(store.getStatus().conflictCount()).isEqualTo(199);
  }

  @Test
  void rejectsOneOfFileAndDirectoryThatArriveTogether() {
    List<LandResult> results =
        landTogether(
            Stream.of("a", "a/b", "c")
                .map(path -> createRequest(GENESIS, writeText(path, "x")))
                .toList());

    assertThat(results.subList(0, 2)).filteredOn(LandResult.Conflict.class::isInstance).hasSize(1);
    assertThat(results.get(2)).isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void detectsConflictBetweenPathAndDescendantInEitherOrder() {
    landOnTip(
        store,
        writeText("x/e", "x"),
        writeText("x/e-x", "x"),
        writeText("y/e/c", "x"),
        writeText("y/e-x", "x"));

    assertThat(
            landOnBase(
                store,
                GENESIS,
                writeText("x/e/c", "y"),
                writeText("x/e/d/f", "y"),
                writeText("x/e.y", "y")))
        .isEqualTo(createConflict("x/e/c", "x/e/d/f"));
    assertThat(landOnBase(store, GENESIS, writeText("y/e", "y"))).isEqualTo(createConflict("y/e"));
    assertThat(landOnBase(store, GENESIS, writeText("x/e-y", "y"), writeText("y/e/d", "y")))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void rejectsReplacingDirectoryThatMainAddedTo() {
    ChangesetId base = landOnTip(store, writeText("d/a", "x"));
    landOnTip(store, writeText("d/b", "x"));

    assertThat(landOnBase(store, base, deleteFile("d/a"), writeText("d", "x")))
        .isEqualTo(createConflict("d"));
  }

  @Test
  void countsRevertedEditsAndModeChangesAsTouches() {
    ChangesetId base = landOnTip(store, writeText("f", "1"), writeText("g", "1"));
    landOnTip(store, writeText("f", "2"));
    landOnTip(store, writeText("f", "1"), writeFile("g", "1", FileMode.EXECUTABLE, null));

    assertThat(
            landOnBase(store, base, writeText("f", "3"), writeText("g", "3"), writeText("h", "3")))
        .isEqualTo(createConflict("f", "g"));
  }

  @Test
  void landsEachChangeOfMixedBasesWithExactlyItsOwnFiles() {
    ChangesetId first = landOnTip(store, writeText("d/a", "1"));
    ChangesetId second = landOnTip(store, writeText("d/b", "1"));

    List<LandResult> results =
        landTogether(
            List.of(
                createRequest(GENESIS, writeText("d/c", "2")),
                createRequest(first, deleteFile("d/a")),
                createRequest(second, writeText("d/b", "2")),
                createRequest(GENESIS, writeText("d/a", "2"), writeText("d/e", "2"))));

    assertThat(results.subList(0, 3))
        .map(
            result -> diffWithParent(cluster.getStore(1), ((LandResult.Landed) result).changeset()))
        .containsExactly(toPaths("d/c"), toPaths("d/a"), toPaths("d/b"));
    assertThat(results.get(3)).isEqualTo(createConflict("d/a"));
  }

  @Test
  void detectsConflictsOnDeepestPaths() {
    String deepDirectory = "d/".repeat(2000);
    ChangesetId first = landOnTip(store, writeText(deepDirectory + "f", "1"));

    assertThat(landOnBase(store, GENESIS, writeText(deepDirectory + "f/g", "1")))
        .isEqualTo(createConflict(deepDirectory + "f/g"));
    assertThat(landOnBase(store, GENESIS, writeText(deepDirectory + "g", "1")))
        .isInstanceOf(LandResult.Landed.class);
    assertThat(
            cluster
                .getStore(1)
                .readHistory(new HistoryQuery(toPaths(deepDirectory + "f"), 0, 2, true, 10)))
        .containsExactly(new HistoryEntry(first, 1));
  }

  @Test
  void keepsModeWhenNoneIsGiven() {
    landOnTip(store, writeFile("tool", "1", FileMode.EXECUTABLE, null));
    landOnTip(store, writeText("tool", "2"));

    assertThat(readFileAtMain(store, "tool").mode()).isEqualTo(FileMode.EXECUTABLE);
  }

  @Test
  void leavesOutIdenticalWritesAndDoesNotTouchCopySources() {
    ChangesetId base = landOnTip(store, writeText("same", "1"), writeText("source", "1"));
    ChangesetId copy =
        landOnTip(store, writeText("same", "1"), writeFile("copy", "1", null, "source"));

    assertThat(readFiles(store, copy)).map(FileChange::path).isEqualTo(toPaths("copy"));
    assertThat(landOnBase(store, base, writeText("same", "2"), writeText("source", "2")))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void treatsRequiredPathsAsOwnPaths() {
    landOnTip(store, writeText("libs/api/a", "1"));
    Change change =
        new Change(
            GENESIS,
            "author",
            "",
            List.of(writeText("f", "1")),
            toPaths("", "libs/api", "libs/other"));

    assertThat(store.land(ADMIN, createRequest(change))).isEqualTo(createConflict("", "libs/api"));
    assertThat(landDraft(store, store.createDraft(ADMIN, change)))
        .isEqualTo(createConflict("", "libs/api"));
  }

  @Test
  void rejectsInvalidChangesWithoutMovingMain() {
    ChangesetId base = landOnTip(store, writeText("d/f", "1"));
    Digest unknown = Digest.compute(new byte[] {1});

    for (FileEdit edit :
        List.of(
            writeText("d/f", "1"),
            deleteFile("absent"),
            deleteFile("d"),
            writeText("d", "x"),
            writeText("d/f/g", "x"),
            writeFile("g", "x", null, "absent"))) {
      assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landOnBase(store, base, edit));
    }
    assertFailsWith(
        ErrorCode.NOT_FOUND,
        () -> landOnBase(store, new ChangesetId(unknown), writeText("g", "x")));
    assertFailsWith(
        ErrorCode.NOT_FOUND,
        () ->
            landOnBase(
                store,
                base,
                new FileEdit.Write(
                    RepositoryPath.of("g"),
                    new FileEdit.Uploaded(new BlobId(unknown)),
                    null,
                    null)));
    assertThat(store.readMain().changeset()).isEqualTo(base);
  }

  @Test
  void servesRetryWithOriginalResultWhetherInFlightOrCommitted() {
    LandRequest request = createRequest(GENESIS, writeText("f", "1"));
    CompletableFuture<LandResult> original = startHeldLand(request);
    CompletableFuture<LandResult> retry = startLand(cluster.getStore(1), request);
    cluster.releaseProposals();

    LandResult.Landed landed = (LandResult.Landed) original.join();
    assertThat(landed.isReplayed()).isFalse();
    assertThat(landed.toReplay()).isEqualTo(retry.join()).isEqualTo(store.land(ADMIN, request));
    assertThat(store.readMain().sequence()).isEqualTo(1);
  }

  @Test
  void rejectsKeyReuseBySameSubjectOnly() {
    CompletableFuture<LandResult> original =
        startHeldLand(new LandRequest.OfChange("key", createChange(GENESIS, writeText("f", "1"))));
    LandRequest other = new LandRequest.OfChange("key", createChange(GENESIS, writeText("g", "1")));
    CompletableFuture<LandResult> reuse = startLand(store, other);
    cluster.releaseProposals();

    assertThat(original.join()).isInstanceOf(LandResult.Landed.class);
    assertThatThrownBy(reuse::join).hasMessageContaining("was used for another change");
    assertThat(store.land(new Caller("other", Scope.ADMIN, ""), other))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void rejectsWritesBelowDiskReserve() throws IOException {
    try (FakeCluster fullCluster = new FakeCluster(directory.resolve("full"), 1, Long.MAX_VALUE)) {
      Store full = fullCluster.getLeader();
      assertFailsWith(ErrorCode.OVERLOADED, () -> landOnTip(full, writeText("f", "1")));
      assertThat(full.getStatus().shedCount()).isEqualTo(1);
    }
  }

  @Test
  void shedsLandsPastQueueLimit() {
    int landCount = 4096;
    cluster.holdProposals();
    List<CompletableFuture<LandResult>> results =
        IntStream.range(0, landCount)
            .mapToObj(index ->
                startLand(
                    store, createRequest(GENESIS, writeText("d" + index % 64 + "/f" + index, ""))))
            .toList();
    waitUntil(() -> store.getStatus().queueDepth() == landCount);

    assertFailsWith(ErrorCode.OVERLOADED, () -> landOnBase(store, GENESIS, writeText("extra", "")));
    cluster.releaseProposals();
    results.forEach(CompletableFuture::join);
    waitUntil(
        () -> store.getStatus().sequence() == landCount && store.getStatus().queueDepth() == 0);
  }
}
