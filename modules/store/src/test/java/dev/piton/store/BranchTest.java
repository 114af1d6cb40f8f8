package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.advanceClock;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.collectUploads;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.uploadBlob;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.KeyLookups;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.read.OffMainHistory;
import dev.piton.store.storage.StateComparison;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.StorageVerifier;
import dev.piton.testing.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules and races of refs, one at a time. {@link BranchModelTest} combines the lands. */
class BranchTest extends ClusterTestBase {
  private static final String BRANCH = "release";

  private ChangesetId fork;

  @BeforeEach
  void createBranch() {
    fork = landOnTip(store, writeText("a", "1"));
    createRef(RefName.ofBranch(BRANCH), fork);
  }

  private Ref createRef(RefName name, ChangesetId id) {
    return RefService.CREATE.call(store, ADMIN, new RefService.Creation(name, id));
  }

  private ChangesetId readTip() {
    return Revision.ofTip(BRANCH).resolveId(store);
  }

  private ChangesetId landOnBranch(FileEdit... files) {
    return ((LandResult.Landed)
            store.land(ADMIN, createRequest(readTip(), files).withBranch(BRANCH)))
        .changeset();
  }

  private static LandRequest createBranchRequest(ChangesetId draft) {
    return new LandRequest.OfDraft("branch " + draft, draft).withBranch(BRANCH);
  }

  @Test
  void landThatWaitsForItsBranchHoldsNoWritePermit() throws Exception {
    CompletableFuture<LandResult> first =
        startHeldLand(createRequest(fork, writeText("b", "1")).withBranch(BRANCH));
    FutureTask<LandResult> second =
        new FutureTask<>(
            () -> store.land(ADMIN, createRequest(fork, writeText("c", "1")).withBranch(BRANCH)));
    Thread thread = Thread.ofPlatform().start(second);
    Conditions.waitUntil(() ->
        Stream.of(thread.getStackTrace())
            .anyMatch(frame -> frame.getMethodName().equals("lockBranch")));

    assertThat(store.getStatus().queueDepth()).isOne();
    cluster.releaseProposals();
    assertThat(List.of(first.join(), second.get())).hasOnlyElementsOfType(LandResult.Landed.class);
  }

  @Test
  void draftForBranchNeverLandsOnMainEvenIfItsBaseIsThere() {
    ChangesetId draft =
        store.createDraft(ADMIN, createChange(fork, writeText("b", "1")).withBranch(BRANCH));
    ChangesetId upper = store.createDraft(ADMIN, createChange(draft, writeText("c", "1")));

    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landDraft(store, draft));
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landDraft(store, upper));
    assertThat(store.land(ADMIN, createBranchRequest(upper))).isInstanceOf(LandResult.Landed.class);
    assertThat(store.readMain().changeset()).isEqualTo(fork);
    assertThat(store.getDrafts().readStatuses(List.of(draft, upper)))
        .allMatch(status -> status.state() == DraftState.LANDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void draftLandsOnceIfMainAndBranchRace(boolean isMainFirst) {
    ChangesetId draft = store.createDraft(ADMIN, createChange(fork, writeText("b", "1")));
    LandRequest onMain = new LandRequest.OfDraft("main", draft);
    CompletableFuture<LandResult> first =
        startHeldLand(isMainFirst ? onMain : createBranchRequest(draft));
    CompletableFuture<LandResult> second =
        startHeldLand(isMainFirst ? createBranchRequest(draft) : onMain);
    cluster.releaseProposals();

    assertThat(first.join()).isInstanceOf(LandResult.Landed.class);
    assertThatThrownBy(second::join).hasMessageContaining("has already landed");
    assertThat(isMainFirst ? readTip() : store.readMain().changeset()).isEqualTo(fork);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void landHasOneEffectAcrossAFailover(int survivingCount) {
    CompletableFuture<LandResult> land =
        startHeldLand(createRequest(fork, writeText("b", "1")).withBranch(BRANCH));
    cluster.changeLeader(1, survivingCount);
    cluster.releaseProposals();

    assertThat(((LandResult.Landed) land.join()).changeset()).isEqualTo(readTip());
    assertThat(store.readChangeset(readTip()).parent()).isEqualTo(fork);
  }

  @Test
  void keyNamesOneLandOnMainAndBranchesTogether() {
    LandRequest request = createRequest(fork, writeText("b", "1"));
    store.land(ADMIN, request.withBranch(BRANCH));

    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> store.land(ADMIN, request));
    assertThat(
            KeyLookups.FIND_LAND
                .call(store, ADMIN, request.idempotencyKey())
                .orElseThrow()
                .changeset())
        .isEqualTo(readTip());
  }

  @Test
  void keyLandsOnceIfLeadershipLeavesAndReturns() {
    LandRequest request = createRequest(fork, writeText("b", "1"));
    cluster.clockListener =
        () -> {
          // The land on main takes its time after its check of the key.
          if (Stream.of(Thread.currentThread().getStackTrace())
              .anyMatch(frame -> frame.getMethodName().equals("prepareChange"))) {
            cluster.clockListener = () -> {};
            cluster.changeLeader(1, 0);
            cluster.getStore(1).land(ADMIN, request.withBranch(BRANCH));
            cluster.changeLeader(0, 0);
          }
        };
    assertThatThrownBy(() -> store.land(ADMIN, request))
        .hasMessageContaining("was used for another change");
    assertThat(store.readMain().changeset()).isEqualTo(fork);
  }

  @Test
  void deposedLeaderDoesNotRejectAKeyThatItsSuccessorLanded() throws Exception {
    ChangesetId draft = store.createDraft(ADMIN, createChange(fork, writeText("b", "1")));
    // A large land is evaluated only once.
    List<RepositoryPath> paths =
        IntStream.range(0, 30_000).mapToObj(index -> RepositoryPath.of("p" + index)).toList();
    LandRequest request = new LandRequest.OfDraft("key", draft, paths, List.of(draft));
    AtomicReference<LandResult> result = new AtomicReference<>();
    RequestContext context =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void holdMemory(long sizeBytes) {
            if (result.get() == null
                && Stream.of(Thread.currentThread().getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("prepareStack"))) {
              cluster.changeLeader(1, 0);
              result.set(Lands.startLand(cluster.getStore(1), request).join());
            }
          }
        };
    LandResult first =
        ScopedValue.where(RequestContext.CURRENT, context).call(() -> store.land(ADMIN, request));
    assertThat(first).isEqualTo(((LandResult.Landed) result.get()).toReplay());
  }

  @Test
  void deposedLeaderDoesNotServeAnOldTip() {
    cluster.isolateLeader(1);
    cluster.getStore(1).land(ADMIN, createRequest(fork, writeText("b", "1")).withBranch(BRANCH));

    assertFailsWith(ErrorCode.UNAVAILABLE, this::readTip);
  }

  @Test
  void collectorKeepsTheUploadsOfEveryChangesetOfAnEntry() {
    List<ImportedCommit> commits = new ArrayList<>();
    for (String name : List.of("x", "y", "z")) {
      BlobRef blob = store.findBlob(uploadBlob(store, name.getBytes(UTF_8)));
      FileChange file =
          new FileChange(RepositoryPath.of(name), new TreeValue.File(FileMode.FILE, blob), null);
      commits.add(
          new ImportedCommit(
              Changeset.GENESIS.description(), FileListWriter.writeFiles(List.of(file), _ -> {})));
    }
    RefService.Import request = new RefService.Import(fork, commits, BRANCH);
    List<ChangesetId> ids = RefService.IMPORT.call(store, ADMIN, request);

    assertThat(RefService.IMPORT.call(store, ADMIN, request)).isEqualTo(ids).endsWith(readTip());
    assertThat(collectUploads(store, advanceClock())).isZero();
  }

  @Test
  void landsLargeStackAndSquash() {
    ChangesetId top = fork;
    for (int index = 0; index < 3; index++) {
      String prefix = "d" + index + "/";
      FileEdit[] files =
          IntStream.range(0, 1500)
              .mapToObj(number -> writeText(prefix + number + "/f", prefix + number))
              .toArray(FileEdit[]::new);
      top = store.createDraft(ADMIN, createChange(top, files).withBranch(BRANCH));
    }
    store.land(ADMIN, createBranchRequest(top));
    assertThat(store.readChangeset(readTip()).root()).isEqualTo(store.readChangeset(top).root());

    ChangesetId lower = store.createDraft(ADMIN, createChange(readTip(), writeText("b", "1")));
    ChangesetId upper = store.createDraft(ADMIN, createChange(lower, writeText("c", "1")));
    store.land(
        ADMIN,
        new LandRequest.OfDraft("squash", upper, List.of(), List.of(), "Both").withBranch(BRANCH));
    assertThat(store.getDrafts().readStatuses(List.of(lower, upper)))
        .allMatch(status -> readTip().equals(status.findLandedAs()));
  }

  @Test
  void branchEndsAtItsLimit() {
    ImportedCommit empty =
        new ImportedCommit(
            Changeset.GENESIS.description(), FileListWriter.writeFiles(List.of(), _ -> {}));
    for (int remaining = Limits.MAX_BRANCH_LENGTH - 1; remaining > 0; remaining -= 100) {
      List<ImportedCommit> commits = nCopies(Math.min(remaining, 100), empty);
      RefService.IMPORT.call(store, ADMIN, new RefService.Import(readTip(), commits, BRANCH));
    }
    landOnBranch(writeText("b", "1"));
    assertFailsWith(ErrorCode.TOO_LARGE, () -> landOnBranch(writeText("c", "1")));
    assertThat(OffMainHistory.readHistory(store, readTip()).changesets())
        .extracting(header -> header.changeset().getPosition())
        .isEqualTo(LongStream.rangeClosed(2, Limits.MAX_BRANCH_LENGTH + 1).boxed().toList());
  }

  @Test
  void needsTheScope() {
    Caller limited = new Caller("team", new Scope(List.of(RepositoryPath.of("d")), false), "");
    assertFailsWith(
        ErrorCode.FORBIDDEN,
        () ->
            RefService.CREATE.call(
                store, limited, new RefService.Creation(RefName.ofTag("v1"), fork)));
    assertFailsWith(
        ErrorCode.FORBIDDEN,
        () -> store.land(limited, createRequest(fork, writeText("b", "1")).withBranch(BRANCH)));
    assertThat(store.land(limited, createRequest(fork, writeText("d/b", "1")).withBranch(BRANCH)))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void refusesNamesThatWouldShadowAnotherRef() {
    for (String name :
        List.of("HEAD/x", "origin", "origin/main", "refs/for/main", "heads/main", "tags/v1")) {
      assertFailsWith(ErrorCode.INVALID_REQUEST, () -> createRef(RefName.ofTag(name), fork));
      assertFailsWith(ErrorCode.INVALID_REQUEST, () -> createRef(RefName.ofBranch(name), fork));
    }
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> createRef(RefName.ofTag("main"), fork));

    for (String name : List.of("main/1.0", "mainline", "original", "v1/main")) {
      assertThat(createRef(RefName.ofTag(name), fork).changeset()).isEqualTo(fork);
    }
  }

  @Test
  void refusesNamesThatGitCouldNotHoldTogether() {
    createRef(RefName.ofTag("v/1"), fork);

    for (RefName name :
        List.of(
            RefName.ofTag(BRANCH),
            RefName.ofBranch("v/1"),
            RefName.ofTag("v"),
            RefName.ofTag("v/1/rc"),
            RefName.ofBranch(BRANCH + "/x"))) {
      assertFailsWith(ErrorCode.CONFLICT, () -> createRef(name, fork));
    }
    ChangesetId draft = store.createDraft(ADMIN, createChange(fork, writeText("b", "1")));
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> createRef(RefName.ofTag("draft"), draft));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "HEAD",
        "@",
        "-a",
        "a b",
        "a..b",
        "a/",
        "/a",
        "a//b",
        ".a",
        "a/.b",
        "a.lock",
        "a.lock/b",
        "a.",
        "a@{b",
        "a:b",
        "a\\b",
        "a*",
        "a[",
        "a~",
        "a^",
        "a?",
        "a\n",
        "main",
        "main/a"
      })
  void rejectsInvalidBranchName(String name) {
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> RefName.ofBranch(name));
  }

  @Test
  void snapshotMustHaveEveryRefAndMove() throws IOException {
    Path old = directory.resolve("old");
    store.saveCheckpoint(old);
    landOnBranch(writeText("b", "1"));
    Path current = Files.createDirectory(directory.resolve("current"));
    store.saveCheckpoint(StorageVerifier.getCheckpointDirectory(current));
    landOnBranch(writeText("b", "2"));
    Path later = directory.resolve("later");
    store.saveCheckpoint(later);

    try (Storage storage = Storage.open(current, _ -> {})) {
      StateComparison.compareWithSnapshot(storage, later);
      assertThatThrownBy(() -> StateComparison.compareWithSnapshot(storage, old))
          .hasMessageContaining("branch=\"release\"");
    }
  }
}
