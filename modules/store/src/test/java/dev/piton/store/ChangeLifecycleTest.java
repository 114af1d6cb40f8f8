package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.api.SettledLandException;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.store.entry.AdvanceCommand;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that concern all drafts of a change, through real rebases. */
class ChangeLifecycleTest extends ClusterTestBase {
  private static final Caller QUEUE = new Caller("queue", Scope.ADMIN, "");
  private int landCount;

  @Test
  void landOfSupersededDraftClosesItsChange() {
    ChangesetId first = createDraft("f");
    rebaseDraft(QUEUE, first, advanceMain());
    landDraft(store, first);
    assertThat(listOpenIds()).isEmpty();
  }

  @Test
  void onlyRebaseOntoTheLandReopensAChange() {
    ChangesetId first = createDraft("f");
    ChangesetId beforeLand = advanceMain();
    landDraft(store, first);
    rebaseDraft(QUEUE, first, beforeLand);
    assertThat(listOpenIds()).isEmpty();

    ChangesetId reapplied =
        rebaseDraft(ADMIN, first, landOnTip(store, new FileEdit.Delete(RepositoryPath.of("f"))));
    assertThat(listOpenIds()).containsExactly(reapplied);
    abandonDraft(reapplied);
    assertThat(listOpenIds()).isEmpty();
  }

  @Test
  void abandonOfNewestDraftWithdrawsEarlierDrafts() {
    ChangesetId first = createDraft("f");
    ChangesetId queued = rebaseDraft(QUEUE, first, advanceMain());
    abandonDraft(rebaseDraft(ADMIN, first, advanceMain()));
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landDraft(store, queued));
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> rebaseDraft(QUEUE, first, advanceMain()));
  }

  @Test
  void abandonFailsAfterEarlierDraftLanded() {
    ChangesetId first = createDraft("f");
    ChangesetId newest = rebaseDraft(ADMIN, first, advanceMain());
    landDraft(store, first);
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> abandonDraft(newest));
  }

  @Test
  void concurrentAttemptsOfRebaseListOneDraft() {
    ChangesetId draft = createDraft("f");
    ChangesetId onto = advanceMain();
    cluster.holdProposals();
    List<CompletableFuture<ChangesetId>> attempts = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      attempts.add(
          CompletableFuture.supplyAsync(
              () -> rebaseDraft(QUEUE.withDraftKey("key"), draft, onto),
              Thread::startVirtualThread));
      waitUntil(() -> cluster.getPendingCount() == attempts.size());
      waitForNextMillisecond();
    }
    cluster.releaseProposals();
    assertThat(attempts.getFirst().join()).isEqualTo(attempts.getLast().join());
    assertThat(listOpenIds()).containsExactly(attempts.getFirst().join());
  }

  @Test
  void rebaseRejectsAbandonedDraftBeforeAnyOtherResult() {
    ChangesetId lower = createDraft("f");
    ChangesetId upper = store.createDraft(ADMIN, createChange(lower, writeText("g", "1")));
    ChangesetId other = createDraft("h");
    abandonDraft(lower);
    for (ChangesetId onto :
        List.of(
            GENESIS,
            landOnTip(store, writeText("f", "1")),
            landOnTip(store, writeText("f", "2")))) {
      assertFailsWith(ErrorCode.INVALID_REQUEST, () -> rebaseDraft(ADMIN, upper, onto));
    }
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> rebaseDraft(ADMIN, other, upper));
    assertThat(listOpenIds()).containsExactly(other, upper);
  }

  @Test
  void stackWithTwoDraftsOfOneChangeLeavesOneOpen() {
    ChangesetId source = createDraft("f");
    ChangesetId lower =
        store.getDrafts().stageDraft(ADMIN, createChange(GENESIS, writeText("f", "2")));
    ChangesetId upper =
        store.getDrafts().stageDraft(ADMIN, createChange(lower, writeText("f", "3")));
    store
        .getDrafts()
        .updateDrafts(
            ADMIN,
            new DraftUpdate.Publish(
                List.of(
                    new DraftUpdate.Replacement(source, lower),
                    new DraftUpdate.Replacement(source, upper))));
    assertThat(listOpenIds()).containsExactly(upper);
  }

  @Test
  void rebaseSupersedesDroppedDrafts() {
    ChangesetId single = createDraft("f");
    rebaseDraft(QUEUE, single, advanceMain());
    ChangesetId upper =
        store.createDraft(ADMIN, createChange(createDraft("f"), writeText("g", "1")));
    ChangesetId onto = landOnTip(store, writeText("f", "1"));
    Caller scoped = new Caller("scoped", new Scope(List.of(RepositoryPath.of("g")), false), "");
    assertFailsWith(ErrorCode.FORBIDDEN, () -> rebaseDraft(scoped, upper, onto));
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> rebaseDraft(ADMIN, single, onto));
    ChangesetId rebased = rebaseDraft(ADMIN, upper, onto);
    assertThat(listOpenIds()).containsExactly(rebased);
  }

  @Test
  void voterThatIsDownBeforeTheFirstDraftKeepsTheRulesInForce() {
    advanceMain();
    cluster.setLastVoterRelease(0);

    ChangesetId first = createDraft("f");
    rebaseDraft(ADMIN, first, advanceMain());
    landDraft(store, first);

    assertThat(listOpenIds()).isEmpty();
  }

  @Test
  void upgradeSupersedesDraftsThatEarlierEntryTypesLeftOpen() throws IOException {
    ChangesetId first = createDraft("f");
    ChangesetId rebased = rebaseDraft(ADMIN, first, advanceMain());
    ChangesetId other = createDraft("g");
    landDraft(store, first);
    Map<Integer, Integer> earlierTypes = Map.of(0x09, 0x02, 0x0a, 0x05, 0x0b, 0x06, 0x0c, 0x07);
    List<byte[]> entries = cluster.getCommittedEntries();
    cluster.close();
    cluster = new FakeCluster(directory.resolve("earlier"), 3);
    store = cluster.getStore(1);
    cluster.stopStore(0); // It would repair the drafts at once.
    for (byte[] entry : entries) {
      entry[1] = earlierTypes.getOrDefault((int) entry[1], (int) entry[1]).byteValue();
      cluster.proposeEntry(entry).join();
    }
    assertThat(listOpenIds()).containsExactly(other, rebased);

    cluster.startTerm(1);
    waitUntil(() -> listOpenIds().equals(List.of(other)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolutionThatIsInFlightFailsTheRebaseOfItsStack(boolean dropsLowerDraft) {
    ChangesetId lower = createDraft("f");
    ChangesetId upper = store.createDraft(ADMIN, createChange(lower, writeText("g", "1")));
    ChangesetId onto = dropsLowerDraft ? landOnTip(store, writeText("f", "1")) : advanceMain();
    DraftUpdate.Publish resolution = stageReplacement(lower, onto, "resolved");
    DraftUpdate.Publish stale =
        new DraftUpdate.Publish(
            stageReplacement(lower, onto, "stale").replacements(),
            List.of(),
            List.of(new DraftUpdate.Expectation(lower, lower)));
    cluster.holdProposals();
    CompletableFuture<Void> first =
        CompletableFuture.runAsync(
            () -> store.getDrafts().updateDrafts(ADMIN, resolution), Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() == 1);
    CompletableFuture<ChangesetId> rebase =
        CompletableFuture.supplyAsync(
            () -> rebaseDraft(QUEUE, upper, onto), Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() == 2);
    FutureTask<Boolean> publication =
        new FutureTask<>(() -> store.getDrafts().updateDrafts(ADMIN, stale), true);
    Thread thread = Thread.startVirtualThread(publication);
    waitUntil(() -> thread.getState() == Thread.State.TIMED_WAITING);
    cluster.releaseProposals();

    first.join();
    assertThatThrownBy(rebase::join).hasMessageContaining("has other content");
    assertThatThrownBy(publication::get).hasMessageContaining("another open draft");
    assertThat(listOpenIds()).containsExactly(resolution.replacements().getFirst().draft(), upper);
  }

  @Test
  void historyInWhichADraftLandedAgainAfterItsSquashIsIntact() throws IOException {
    ChangesetId lower = store.createDraft(ADMIN, createChange(GENESIS, writeText("key", "1")));
    ChangesetId top =
        store.createDraft(
            ADMIN, createChange(lower, FileEdit.deleteFile("key"), writeText("code", "1")));
    store.land(ADMIN, new LandRequest.OfDraft("squash", top, List.of(), List.of(), "Squash"));
    ChangesetId squash = store.readMain().changeset();
    Changeset expected =
        store.readChangeset(store.createDraft(ADMIN, createChange(squash, writeText("key", "1"))));
    Description source = expected.description();
    Description description =
        new Description(
            source.author(),
            "queue",
            source.time(),
            source.message(),
            null,
            lower,
            Text.empty(),
            Map.of());
    StoredObject landed =
        new Changeset(squash, 2L, expected.root(), description, expected.files()).toObject();
    AdvanceCommand.Land land =
        new AdvanceCommand.Land(
            lower.digest(), lower.digest(), List.of(landed), List.of(), List.of());
    cluster.proposeEntry(new AdvanceCommand(squash, 0, List.of(land), true, true).encode()).join();
    assertThat(store.readMain().sequence()).isEqualTo(2);

    Path checkpoint = Files.createDirectory(directory.resolve("verified"));
    store.saveCheckpoint(StorageVerifier.getCheckpointDirectory(checkpoint));

    assertThat(RecordingListener.listProblems(checkpoint)).isEmpty();
  }

  @Test
  void blameNamesTheProposerOfALandByAnEarlierRelease() {
    ChangesetId id =
        store.createDraft(ADMIN, createChange(GENESIS, writeText("f", "1")).withLineage(null));
    Changeset draft = store.readChangeset(id);
    Description source = draft.description();
    Description description =
        new Description(
            source.author(),
            "queue",
            source.time(),
            source.message(),
            null,
            id,
            Text.empty(),
            Map.of());
    StoredObject landed =
        new Changeset(GENESIS, 1L, draft.root(), description, draft.files()).toObject();
    AdvanceCommand.Land land =
        new AdvanceCommand.Land(id.digest(), id.digest(), List.of(landed), List.of(), List.of());
    cluster.proposeEntry(new AdvanceCommand(GENESIS, 0, List.of(land), true, true).encode()).join();

    assertThat(store.readBlame(store.readMain().changeset(), RepositoryPath.of("f")).ranges())
        .extracting(range -> range.origin().proposer())
        .containsExactly(ADMIN.subject());
  }

  @Test
  void statusIsOneSnapshotDuringAnAbandon() {
    for (int index = 0; index < 100; index++) {
      ChangesetId draft = createDraft("f" + index);
      CompletableFuture<Void> abandon =
          CompletableFuture.runAsync(() -> abandonDraft(draft), Thread::startVirtualThread);
      while (!abandon.isDone()) {
        // Repeating the id makes the store read the row many times for one read index.
        assertThat(store.getDrafts().readStatuses(Collections.nCopies(100, draft)))
            .allMatch(
                status -> (status.state() == DraftState.OPEN) == (status.openDraft() != null));
      }
      abandon.join();
    }
  }

  @Test
  void concurrentRebasesOfSiblingsAllSucceed() {
    ChangesetId lower = createDraft("f");
    ChangesetId onto = advanceMain();
    List<ChangesetId> siblings =
        IntStream.range(0, 8)
            .mapToObj(
                index -> store.createDraft(ADMIN, createChange(lower, writeText("g" + index, "1"))))
            .toList();
    cluster.holdProposals();
    List<CompletableFuture<ChangesetId>> rebases =
        siblings.stream()
            .map(draft ->
                CompletableFuture.supplyAsync(
                    () -> rebaseDraft(QUEUE, draft, onto), Thread::startVirtualThread))
            .toList();
    waitUntil(() -> cluster.getPendingCount() == siblings.size());
    cluster.releaseProposals();

    List<ChangesetId> results = rebases.stream().map(CompletableFuture::join).toList();
    assertThat(listOpenIds()).containsAll(results).hasSize(results.size() + 1);
  }

  @Test
  void changeHasAnOpenDraftThroughoutItsRebases() {
    ChangesetId draft = createDraft("f");
    CompletableFuture<Void> rebases =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(0, 100)
                    .forEach(index ->
                        store
                            .getDrafts()
                            .updateDrafts(
                                ADMIN, stageReplacement(draft, GENESIS, "version " + index))),
            Thread::startVirtualThread);
    while (!rebases.isDone()) {
      assertThat(store.getDrafts().readStatuses(List.of(draft)).getFirst().openDraft()).isNotNull();
    }
    rebases.join();
  }

  @Test
  void publicationRejectsAParentThatWasAbandonedSinceItsStaging() {
    ChangesetId source = createDraft("f");
    ChangesetId onto = createDraft("g");
    DraftUpdate.Publish publish = stageReplacement(source, onto, "1");
    abandonDraft(onto);

    assertFailsWith(
        ErrorCode.INVALID_REQUEST, () -> store.getDrafts().updateDrafts(ADMIN, publish));
    assertThat(listOpenIds()).containsExactly(source);
  }

  @Test
  void lateEmptyRebaseKeepsANewerRebaseOpen() {
    ChangesetId draft = createDraft("f");
    ChangesetId withEdit = landOnTip(store, writeText("f", "1"));
    ChangesetId rebased = rebaseDraft(ADMIN, draft, landOnTip(store, FileEdit.deleteFile("f")));

    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> rebaseDraft(QUEUE, draft, withEdit));
    assertThat(listOpenIds()).containsExactly(rebased);
  }

  @Test
  void leaderMarksOnlyARejectionThatHoldsForEveryAttempt() {
    ChangesetId draft = createDraft("f");
    abandonDraft(draft);

    assertThatThrownBy(() -> landDraft(cluster.getStore(1), draft))
        .isInstanceOf(SettledLandException.class);
    assertThatThrownBy(() -> landDraft(store, ChangesetId.parse("1".repeat(64))))
        .isExactlyInstanceOf(PitonException.class);
  }

  private DraftUpdate.Publish stageReplacement(
      ChangesetId source, ChangesetId onto, String content) {
    return new DraftUpdate.Publish(
        List.of(
            new DraftUpdate.Replacement(
                source,
                store.getDrafts().stageDraft(ADMIN, createChange(onto, writeText("f", content))))));
  }

  /** A repetition of any request that has succeeded has no effect, however late it is. */
  @Test
  void lateAttemptsChangeNothing() {
    long seed = Long.getLong("piton.seed", 1);
    Random random = new Random(seed);
    List<ChangesetId> drafts = new ArrayList<>(List.of(createDraft("f")));
    List<Supplier<ChangesetId>> requests = new ArrayList<>();
    Set<ChangesetId> closedChanges = new HashSet<>();
    for (int step = 0; step < 300; step++) {
      String key = "step" + step;
      Caller caller = (random.nextBoolean() ? ADMIN : QUEUE).withDraftKey(key);
      ChangesetId draft = drafts.get(random.nextInt(Math.max(0, drafts.size() - 5), drafts.size()));
      DraftStatus status = store.getDrafts().readStatuses(List.of(draft)).getFirst();
      ChangesetId onto = advanceMain();
      int action = random.nextInt(7);
      Supplier<ChangesetId> request =
          () ->
              switch (action) {
                case 0 -> {
                  abandonDraft(draft);
                  yield draft;
                }
                case 1 -> {
                  store.land(caller, new LandRequest.OfDraft(key, draft));
                  yield draft;
                }
                case 2, 3 -> store.createDraft(caller, createChange(onto, writeText(key, "1")));
                default -> rebaseDraft(caller, draft, onto);
              };
      Optional<ChangesetId> result = sendRequest(request);
      if (result.isPresent()) {
        requests.add(request);
        drafts.add(result.get());
        if (action == 1
            || (action == 0
                && store.readChangeset(draft).description().subject().equals(status.owner()))) {
          closedChanges.add(status.change());
        }
        waitForNextMillisecond();
        long eventId = store.getDrafts().readLastEventId();
        requests
            .subList(Math.max(0, requests.size() - 6), requests.size())
            .forEach(ChangeLifecycleTest::sendRequest);
        assertThat(store.getDrafts().readLastEventId())
            .as("seed=%s %s", seed, key)
            .isEqualTo(eventId);
      }
      assertThat(listEntries(DraftState.OPEN))
          .as("seed=%s %s", seed, key)
          .extracting(DraftEntry::change)
          .doesNotHaveDuplicates()
          .noneMatch(closedChanges::contains);
    }
    assertThat(listEntries(DraftState.LANDED))
        .hasSizeGreaterThan(5)
        .extracting(DraftEntry::change)
        .doesNotHaveDuplicates();
    assertThat(listEntries(DraftState.ABANDONED)).hasSizeGreaterThan(5);
  }

  private static Optional<ChangesetId> sendRequest(Supplier<ChangesetId> request) {
    try {
      return Optional.of(request.get());
    } catch (PitonException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
      return Optional.empty();
    }
  }

  private ChangesetId createDraft(String path) {
    return store.createDraft(ADMIN, createChange(GENESIS, writeText(path, "1")));
  }

  private ChangesetId advanceMain() {
    return landOnTip(store, writeText("other", "version " + landCount++));
  }

  private ChangesetId rebaseDraft(Caller caller, ChangesetId draft, ChangesetId onto) {
    return new DraftRewriter(store).rebaseDraft(caller, draft, new Revision.Id(onto), List.of());
  }

  private void abandonDraft(ChangesetId draft) {
    store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(draft));
  }

  private List<DraftEntry> listEntries(DraftState state) {
    return store.getDrafts().listDrafts(DraftQuery.of(state)).drafts();
  }

  private List<ChangesetId> listOpenIds() {
    return listEntries(DraftState.OPEN).stream().map(DraftEntry::changeset).toList();
  }

  @Test
  void abandonOfReappliedDraftKeepsDraftThatLanded() {
    ChangesetId first = createDraft("f");
    ChangesetId upper = store.createDraft(ADMIN, createChange(first, writeText("g", "1")));
    landDraft(store, rebaseDraft(QUEUE, first, advanceMain()));
    abandonDraft(
        rebaseDraft(ADMIN, first, landOnTip(store, new FileEdit.Delete(RepositoryPath.of("f")))));

    ChangesetId rebased = rebaseDraft(ADMIN, upper, landOnTip(store, writeText("f", "1")));
    assertThat(listOpenIds()).containsExactly(rebased);
  }
}
