package dev.piton.store;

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
import static dev.piton.store.Lands.readFiles;
import static dev.piton.store.Lands.toPaths;
import static dev.piton.store.Lands.writeFile;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Scope;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.junit.jupiter.api.Test;

class DraftTest extends ClusterTestBase {
  private ChangesetId createDraft(ChangesetId base, FileEdit... files) {
    return cluster.getStore(1).createDraft(ADMIN, createChange(base, files));
  }

  @Test
  void landsStackAsOneChangesetPerDraft() {
    ChangesetId bottom = createDraft(GENESIS, writeText("a", "1"));
    ChangesetId top = createDraft(bottom, writeText("a", "2"), writeText("b", "1"));
    assertThat(diffWithParent(cluster.getStore(2), top)).isEqualTo(toPaths("a", "b"));
    landOnTip(store, writeText("c", "1"));

    assertThat(landDraft(store, top))
        .isEqualTo(new LandResult.Landed(store.readMain().changeset(), 3));
    assertThat(store.readChangeset(store.resolveSequence(2)).description().draft())
        .isEqualTo(bottom);
    assertThat(diffWithParent(cluster.getStore(2), store.resolveSequence(3)))
        .isEqualTo(toPaths("a", "b"));
  }

  @Test
  void landsNothingWhenOnlyBottomDraftConflicts() {
    ChangesetId top = createDraft(createDraft(GENESIS, writeText("a", "1")), writeText("b", "1"));
    ChangesetId tip = landOnTip(store, writeText("a", "2"));

    assertThat(landDraft(store, top)).isEqualTo(createConflict("a"));
    assertThat(store.readMain().changeset()).isEqualTo(tip);
  }

  @Test
  void checksRequiredPathsOfBottomDraft() {
    Change guarded =
        new Change(GENESIS, "author", "", List.of(writeText("a", "1")), toPaths("libs"));
    ChangesetId top = createDraft(store.createDraft(ADMIN, guarded), writeText("b", "1"));
    landOnTip(store, writeText("libs/api", "1"));

    assertThat(landDraft(store, top)).isEqualTo(createConflict("libs"));
  }

  @Test
  void reportsConflictWhenLowerDraftHasLanded() {
    ChangesetId bottom = createDraft(GENESIS, writeText("a", "1"));
    ChangesetId top = createDraft(bottom, writeText("b", "1"));
    landDraft(store, bottom);

    assertThat(landDraft(store, top)).isEqualTo(createConflict("a"));
  }

  @Test
  void checksScopeAgainstEveryDraftInStack() {
    Caller limited = new Caller("limited", new Scope(toPaths("own"), false), "");
    ChangesetId top =
        store.createDraft(
            limited,
            createChange(createDraft(GENESIS, writeText("other/a", "1")), writeText("own/b", "1")));

    assertFailsWith(
        ErrorCode.FORBIDDEN, () -> store.land(limited, new LandRequest.OfDraft("key", top)));
    assertFailsWith(
        ErrorCode.FORBIDDEN,
        () -> store.land(limited, createRequest(GENESIS, writeText("own2", "1"))));
  }

  @Test
  void rewritesCopySourcesSoThatMainRefersToNoDraft() {
    ChangesetId base = landOnTip(store, writeText("old", "1"));
    ChangesetId top =
        createDraft(
            createDraft(base, writeText("new", "2")),
            writeFile("x", "1", null, "old"),
            writeFile("y", "2", null, "new"));
    landOnTip(store, writeText("old", "changed"));

    LandResult.Landed landed = (LandResult.Landed) landDraft(store, top);

    assertThat(readFiles(store, landed.changeset()))
        .map(FileChange::copySource)
        .containsExactly(
            new FileChange.CopySource(RepositoryPath.of("old"), base),
            new FileChange.CopySource(RepositoryPath.of("new"), null));
  }

  @Test
  void rejectsLandedChangesetAsDraftAndDraftAsBase() {
    ChangesetId draft = createDraft(GENESIS, writeText("a", "1"));

    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landDraft(store, GENESIS));
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> landOnBase(store, draft, writeText("b", "1")));
  }
}
