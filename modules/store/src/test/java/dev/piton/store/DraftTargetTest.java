package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnTip;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.api.StoredDraftKeys;
import dev.piton.api.query.AuthorRights;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileListWriter;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change has one target, which only its proposer changes. */
class DraftTargetTest extends ClusterTestBase {
  private static final String BRANCH = "release";
  private static final Scope SCOPE = new Scope(List.of(RepositoryPath.ROOT), false);
  private static final Caller ALICE = new Caller("alice", SCOPE, "");
  private static final Caller QUEUE = new Caller("queue", SCOPE, "");

  private ChangesetId fork;
  private ChangesetId draft;
  private ChangesetId upper;

  @BeforeEach
  void createDrafts() {
    fork = landOnTip(store, writeText("a", "1"));
    createBranch(BRANCH, fork);
    draft = store.createDraft(ALICE, createChange(fork, writeText("a", "2")));
    upper = store.createDraft(QUEUE, createChange(draft, writeText("b", "1")));
  }

  @Test
  void movedChangeNeitherLandsOnMainNorReturnsByARebase() {
    ChangesetId moved = rebaseOnto(ALICE, draft, BRANCH);
    assertThatThrownBy(() -> landDraft(store, draft)).hasMessageContaining("was moved");
    assertThatThrownBy(() -> landDraft(store, upper)).hasMessageContaining("was moved");
    for (Caller caller : List.of(ALICE, QUEUE)) {
      assertFailsWith(ErrorCode.CONFLICT, () -> rebaseOnto(caller, draft, null));
      assertFailsWith(ErrorCode.CONFLICT, () -> rebaseOnto(caller, upper, null));
    }
    assertThat(readState(moved)).isEqualTo(DraftState.OPEN);
    ChangesetId restored =
        new DraftRewriter(store)
            .rebaseDraft(ALICE, draft, Revision.main(), List.of(), AuthorRights.RESTORE);
    assertThatThrownBy(() -> landOnBranch(moved, BRANCH)).hasMessageContaining("was moved");
    assertThat(landDraft(store, restored)).isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void onlyTheProposerMovesAChange() {
    assertFailsWith(ErrorCode.FORBIDDEN, () -> rebaseOnto(QUEUE, draft, BRANCH));
    for (ChangesetId top : List.of(draft, upper)) {
      assertFailsWith(
          ErrorCode.FORBIDDEN,
          () -> store.land(QUEUE, new LandRequest.OfDraft("key", top).withBranch(BRANCH)));
    }
    assertThat(readState(draft)).isEqualTo(DraftState.OPEN);
  }

  @Test
  void replacementWithoutLineageCannotLoseItsBranch() {
    ChangesetId moved = rebaseOnto(ALICE, draft, BRANCH);
    ChangesetId staged =
        store
            .getDrafts()
            .stageDraft(ALICE, createChange(fork, writeText("a", "2")).withLineage(null));
    DraftUpdate publish =
        new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(moved, staged)));
    assertFailsWith(
        ErrorCode.INVALID_REQUEST, () -> store.getDrafts().updateDrafts(ALICE, publish));
  }

  @Test
  void landOnABranchLeavesTheChangeToItsAuthorOnMain() {
    landOnBranch(rebaseOnto(ALICE, draft, BRANCH), BRANCH);
    assertFailsWith(ErrorCode.CONFLICT, () -> rebaseOnto(QUEUE, upper, null));
    ChangesetId rebased = rebaseOnto(ALICE, draft, null);
    assertThat(readState(rebased)).isEqualTo(DraftState.OPEN);
    store.getDrafts().updateDrafts(ALICE, new DraftUpdate.Abandon(rebased));
    assertThat(readState(draft)).isEqualTo(DraftState.ABANDONED);
  }

  @Test
  void draftThatLandedOnABranchIsNotItsOwnRebaseOntoMain() {
    landOnBranch(draft, BRANCH);
    assertThat(landDraft(store, rebaseOnto(ALICE, draft, null)))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void landOnMainLeavesABackportOpen() {
    landDraft(store, draft);
    ChangesetId backport = rebaseOnto(ALICE, draft, BRANCH);
    assertThat(readState(backport)).isEqualTo(DraftState.OPEN);
    store.getDrafts().updateDrafts(ALICE, new DraftUpdate.Abandon(backport));
    assertThat(readState(backport)).isEqualTo(DraftState.ABANDONED);
  }

  @Test
  void branchThatHasTheEditsDoesNotCloseTheDraftForMain() {
    store.land(ADMIN, createRequest(fork, writeText("a", "2")).withBranch(BRANCH));
    assertThatThrownBy(() -> rebaseOnto(ALICE, draft, BRANCH))
        .hasMessageContaining("changes nothing");
    assertThat(readState(draft)).isEqualTo(DraftState.OPEN);
  }

  @Test
  void rebaseDoesNotCrossBetweenMainAndAnImportedBranch() {
    ImportedCommit commit =
        new ImportedCommit(
            Changeset.GENESIS.description(), FileListWriter.writeFiles(List.of(), _ -> {}));
    ChangesetId imported =
        RefService.IMPORT
            .call(store, ADMIN, new RefService.Import(fork, List.of(commit), BRANCH))
            .getLast();
    ChangesetId backport = store.createDraft(ALICE, createChange(imported, writeText("c", "1")));
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> rebaseOnto(QUEUE, backport, null));
    assertFailsWith(
        ErrorCode.INVALID_REQUEST,
        () -> new DraftRewriter(store).rebaseDraft(QUEUE, draft, new Revision.Id(imported)));
    ChangesetId staged =
        store.getDrafts().stageDraft(QUEUE, createChange(fork, writeText("c", "1")));
    DraftUpdate publish =
        new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(backport, staged)));
    assertFailsWith(
        ErrorCode.INVALID_REQUEST, () -> store.getDrafts().updateDrafts(QUEUE, publish));
    assertThat(landOnBranch(backport, BRANCH)).isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void onlyAnInheritedBranchFitsOneThatWasCreatedFromIt() {
    ChangesetId tip =
        ((LandResult.Landed)
                store.land(ADMIN, createRequest(fork, writeText("c", "1")).withBranch(BRANCH)))
            .changeset();
    createBranch("derived", tip);
    Change change = createChange(tip, writeText("d", "1"));
    ChangesetId named = store.createDraft(ALICE, change.withBranch(BRANCH));
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landOnBranch(named, "derived"));
    assertThat(landOnBranch(store.createDraft(ALICE, change), "derived"))
        .isInstanceOf(LandResult.Landed.class);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = BRANCH)
  void landOnlyStackLandsForItsSubjectAndIsNeverListed(@Nullable String branch) {
    Caller keyed = ALICE.withDraftKey(StoredDraftKeys.LAND_ONLY_PREFIX + "key");
    ChangesetId top = fork;
    for (String path : List.of("c", "d")) {
      top =
          store
              .getDrafts()
              .stageDraft(keyed, createChange(top, writeText(path, "1")).withBranch(branch));
    }
    long eventId = store.getDrafts().readLastEventId();
    LandRequest request = new LandRequest.OfDraft("key", top).withBranch(branch);
    assertFailsWith(ErrorCode.NOT_FOUND, () -> store.land(QUEUE, request));
    Changeset landed =
        store.readChangeset(((LandResult.Landed) store.land(ALICE, request)).changeset());
    assertThat(landed.root()).isEqualTo(store.readChangeset(top).root());
    assertThat(Lineage.findProposer(landed)).isEqualTo("alice");
    assertThat(store.getDrafts().readLastEventId()).isEqualTo(eventId);
  }

  private void createBranch(String name, ChangesetId id) {
    RefService.CREATE.call(store, ADMIN, new RefService.Creation(RefName.ofBranch(name), id));
  }

  private ChangesetId rebaseOnto(Caller caller, ChangesetId source, @Nullable String branch) {
    return new DraftRewriter(store).rebaseDraft(caller, source, Revision.ofTip(branch));
  }

  private LandResult landOnBranch(ChangesetId id, String branch) {
    return store.land(ADMIN, new LandRequest.OfDraft(branch + id, id).withBranch(branch));
  }

  private DraftState readState(ChangesetId id) {
    return store.getDrafts().readStatuses(List.of(id)).getFirst().state();
  }
}
