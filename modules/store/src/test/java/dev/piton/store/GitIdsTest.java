package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.advanceClock;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.collectUploads;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.uploadBlob;
import static dev.piton.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.api.git.GitArchive;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import dev.piton.store.storage.GitDamage;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GitIdsTest extends ClusterTestBase {
  private static final GitId MIRROR_ID = GitId.parse("1".repeat(40));

  @Test
  void everyStoreResolvesTheIdsThatAnotherServed() {
    FileEdit[] files =
        IntStream.range(0, 600)
            .mapToObj(index -> writeText("wide/f" + index, "v" + index))
            .toArray(FileEdit[]::new);
    ChangesetId landed = landOnTip(store, files);
    ChangesetId draft = store.createDraft(ADMIN, createChange(landed, writeText("d", "draft")));

    for (ChangesetId changeset : List.of(landed, draft)) {
      GitId id = readId(1, changeset);

      assertThat(Revision.parse("git:" + id).resolveId(cluster.getStore(2))).isEqualTo(changeset);
      assertThat(readId(0, changeset)).isEqualTo(id);
    }
    GitId blob = GitId.compute(GitType.BLOB, "draft".getBytes(UTF_8));
    assertThat(findObject(2, blob)).isInstanceOf(GitObject.Stored.class);
    assertThat(findObject(2, MIRROR_ID)).isInstanceOf(GitObject.Missing.class);
    assertThat(cluster.getCommittedEntries()).filteredOn(entry -> entry[1] == 0x20).hasSize(1);
  }

  @Test
  void derivesTheDeepestPath() {
    String path = "d/".repeat(2047) + "f";
    ChangesetId landed = landOnTip(store, writeText(path, "1"));
    ChangesetId draft = store.createDraft(ADMIN, createChange(landed, writeText(path, "2")));

    assertThat(readId(1, draft)).isEqualTo(readId(2, draft)).isNotEqualTo(readId(0, landed));
  }

  @Test
  void idsSurviveASnapshotAndARestart() throws IOException {
    landOnTip(store, writeText("a", "1"));
    Path snapshot = directory.resolve("snapshot");
    cluster.delayReplica(1);
    ChangesetId second = landOnTip(store, writeText("a", "2"));
    GitId id = readId(0, second);
    store.saveCheckpoint(snapshot);

    cluster.getMachine(1).loadSnapshot(snapshot);
    cluster.stopStore(2);
    cluster.startStore(2);

    assertThat(readId(1, second)).isEqualTo(id).isEqualTo(readId(2, second));
  }

  @Test
  void idsWaitForTheLastUpgradeAndThenCoverEarlierLands() {
    cluster.setLastVoterRelease(6);
    ChangesetId landed = landOnTip(store, writeText("a", "1"));
    assertThatThrownBy(() -> readId(0, landed)).hasMessageContaining("needs cluster_version=7");

    cluster.setLastVoterRelease(8);

    waitUntil(() -> cluster.getStore(1).getStatus().gitSequence() == 1);
    assertThat(readId(1, landed)).isEqualTo(readId(0, landed));
  }

  @Test
  void anchorReplacesIdsThatWereDerivedButNotServed() {
    ChangesetId first = landOnTip(store, writeText("a", "1"));
    ChangesetId second = landOnTip(store, writeText("a", "2"));
    waitUntil(() -> cluster.getStore(1).getStatus().gitSequence() == 2);

    setAnchor(MIRROR_ID);
    setAnchor(GitId.parse("2".repeat(40)));
    collectUploads(store, advanceClock());

    for (int index = 0; index < 3; index++) {
      GitObject commit = cluster.getStore(index).getGitIndex().readCommit(second);
      assertThat(GitCommitHeader.parse(((GitObject.Commit) commit).content()).parents())
          .containsExactly(MIRROR_ID);
      assertThat(readId(index, first)).isEqualTo(MIRROR_ID);
    }
  }

  @Test
  void anchorHasNoEffectAfterAFollowerServedAnId() {
    ChangesetId landed = landOnTip(store, writeText("a", "1"));
    GitId id = readId(2, landed);

    setAnchor(MIRROR_ID);

    assertThat(readId(0, landed)).isEqualTo(id);
  }

  @Test
  void archivedContentIsNeverCollectedAndNeedsTheAdminScope() {
    byte[] content = "side branch".getBytes(UTF_8);
    GitId id = GitId.compute(GitType.BLOB, content);
    BlobRef blob = store.findBlob(uploadBlob(store, content));
    List<GitArchive.Entry> entries =
        List.of(new GitArchive.Entry(id, GitType.BLOB, blob, 0, false));
    Caller lander = new Caller("lander", new Scope(List.of(RepositoryPath.ROOT), false), "token");
    assertFailsWith(ErrorCode.FORBIDDEN, () -> GitArchive.ADD_OBJECTS.call(store, lander, entries));

    GitArchive.ADD_OBJECTS.call(cluster.getStore(1), ADMIN, entries);

    assertThat(collectUploads(store, advanceClock())).isZero();
    assertThat(findObject(2, id)).isEqualTo(new GitObject.Stored(id, GitType.BLOB, blob));
  }

  @Test
  void storeWhoseIdsDifferRefusesThemAndTheMajorityServes() throws IOException {
    landOnTip(store, writeText("a", "1"));
    waitUntil(() -> cluster.getStore(2).getStatus().gitSequence() == 1);
    cluster.stopStore(2);
    try (Storage storage = Storage.open(cluster.getDataDirectory(2), _ -> {})) {
      GitDamage.alterCommitIds(storage);
    }
    cluster.startStore(2);
    ChangesetId landed = landOnTip(store, writeText("a", "2"));
    GitId id = readId(0, landed);
    assertThat(readId(1, landed)).isEqualTo(id);
    assertThat(readId(2, landed)).isNotEqualTo(id);

    cluster.reportVoters();

    waitUntil(() ->
        IntStream.range(0, 3)
            .allMatch(
                index -> cluster.getStore(index).getStatus().hasDivergedGitIds() == (index == 2)));
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> readId(2, landed));
    assertThat(Lands.readFileAtMain(cluster.getStore(2), "a")).isNotNull();
  }

  @Test
  void treeOfABacklogIsFoundByItsIdOnAnotherStore() {
    cluster.setLastVoterRelease(6);
    List<ChangesetId> lands =
        IntStream.range(0, 100)
            .mapToObj(index -> landOnTip(store, writeText("d/a", "v" + index)))
            .toList();
    cluster.setLastVoterRelease(8);

    readId(0, lands.get(50));
    TreeId root = store.readChangeset(lands.get(50)).root();
    GitId tree = store.getGitIndex().readIdLists(List.of(root)).getFirst().getId(0);

    var child = (TreeValue.Directory) store.readTree(root).members().getFirst().value();
    assertThat(findObject(1, tree)).isEqualTo(new GitObject.Directory(tree, child.id()));
  }

  @Test
  void sealingDeletesIdListsThatAreThenRebuiltUnchanged() throws IOException {
    List<TreeId> trees = new ArrayList<>();
    ChangesetId first = landOnTip(store, writeText("d/a", "first"), writeText("d/b", "constant"));
    for (int index = 0; index < 10; index++) {
      ChangesetId landed = landOnTip(store, writeText("d/a", "v" + index));
      TreeId root = store.readChangeset(landed).root();
      trees.add(root);
      trees.add(((TreeValue.Directory) store.readTree(root).members().getFirst().value()).id());
    }
    readId(2, store.readMain().changeset());
    cluster.stopStore(2);
    try (Storage storage = Storage.open(cluster.getDataDirectory(2), _ -> {})) {
      assertThat(GitDamage.countIdLists(storage)).isEqualTo(22);
      SealingTest.sealAll(storage);
      storage.getGit().reclaimSpace(Long.MAX_VALUE);
      assertThat(GitDamage.countIdLists(storage)).as("lists of the tip").isEqualTo(2);
    }
    cluster.startStore(2);

    assertThat(cluster.getStore(2).getGitIndex().readIdLists(trees))
        .usingRecursiveComparison()
        .isEqualTo(store.getGitIndex().readIdLists(trees));
    ChangesetId draft = store.createDraft(ADMIN, createChange(first, writeText("d/c", "draft")));
    ChangesetId reverted = landOnTip(store, writeText("d/a", "v0"));
    ChangesetId next = landOnTip(store, writeText("d/c", "next"));
    for (ChangesetId changeset : List.of(draft, reverted, next)) {
      assertThat(readId(2, changeset)).isEqualTo(readId(0, changeset));
    }
  }

  @Test
  void evictingStoreKeepsTheIdListsThatDependOnContent() throws IOException {
    for (int index = 0; index < 3; index++) {
      landOnTip(store, writeText(".gitattributes", "v" + index), writeText("d/a", "v" + index));
    }
    readId(2, store.readMain().changeset());
    cluster.stopStore(2);
    try (Storage storage = Storage.open(cluster.getDataDirectory(2), _ -> {})) {
      storage.getSealed().expectEvictions();

      SealingTest.sealAll(storage);

      assertThat(GitDamage.countIdLists(storage)).as("three roots, and d of the tip").isEqualTo(4);
    }
  }

  private void setAnchor(GitId id) {
    BlobRef ids = store.findBlob(uploadBlob(store, id.toBytes()));
    GitArchive.SET_ANCHOR.call(store, ADMIN, new GitArchive.Anchor(1, ids));
  }

  private GitId readId(int storeIndex, ChangesetId changeset) {
    return cluster.getStore(storeIndex).getGitIndex().readCommit(changeset).id();
  }

  private GitObject findObject(int storeIndex, GitId id) {
    return cluster
        .getStore(storeIndex)
        .getGitIndex()
        .findObjects(List.of(id), GitIndex.Absence.NO_OBJECT)
        .getFirst();
  }
}
