package dev.piton.store;

import static dev.piton.store.Lands.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import dev.piton.model.ChangesetId;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.store.entry.UploadCommand;
import dev.piton.store.storage.StateComparison;
import dev.piton.store.storage.UploadTable;
import dev.piton.store.storage.WriteRetention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other cluster starts from a checkpoint of this one, so it lacks this one's later writes. */
class StateComparisonTest extends ClusterTestBase {
  private static ChangesetId createDraft(Store target, String path) {
    return target.createDraft(ADMIN, Lands.createChange(GENESIS, FileEdit.writeText(path, "1")));
  }

  private FakeCluster forkCluster() throws IOException {
    store.saveCheckpoint(directory.resolve("fork"));
    FakeCluster other = new FakeCluster(directory.resolve("other"), 1);
    cluster.getCommittedEntries().forEach(_ -> other.getLeader().commitEmptyEntry());
    other.getMachine(0).loadSnapshot(directory.resolve("fork"));
    return other;
  }

  /** Offers this cluster a snapshot of {@code other} that is at a later log index. */
  private void verifySnapshot(FakeCluster other) throws IOException {
    verifySnapshot(other, 0);
  }

  private void verifySnapshot(FakeCluster other, int storeIndex) throws IOException {
    for (int index = 0; index < 3; index++) {
      Lands.landOnTip(other.getLeader(), FileEdit.writeText("later-" + index, "1"));
    }
    other.getLeader().saveCheckpoint(directory.resolve("snapshot"));
    cluster
        .getMachine(storeIndex)
        .prepareReplacement(
            directory.resolve("snapshot"),
            other.getMachine(0).getAppliedIndex(),
            cluster::streamEntriesAfter);
  }

  private List<byte[]> readRetainedFiles(int storeIndex) throws IOException {
    Path retained = WriteRetention.getDirectory(cluster.getDataDirectory(storeIndex));
    List<byte[]> contents = new ArrayList<>();
    for (Path file :
        Files.exists(retained) ? FileOperations.listDirectory(retained) : List.<Path>of()) {
      contents.add(Files.readAllBytes(file));
    }
    return contents;
  }

  private void commitWrite(String kind, ChangesetId draft) {
    switch (kind) {
      case "changeset" -> Lands.landOnTip(store, FileEdit.writeText("only", "1"));
      case "draft" -> createDraft(store, "only");
      case "abandonment" -> store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(draft));
      default -> Lands.uploadBlob(store, new byte[1]);
    }
  }

  private OptionalLong compareWithPeer(FakeCluster other) throws IOException {
    store.saveCheckpoint(directory.resolve("copy"));
    return StateComparison.compareWithPeer(directory.resolve("copy"), other.getLeader(), "other");
  }

  @ParameterizedTest
  @ValueSource(strings = {"changeset", "draft", "abandonment", "upload"})
  void rejectsCopyThatLacksAnAcknowledgedWrite(String kind) throws IOException {
    ChangesetId draft = createDraft(store, "shared");
    try (FakeCluster other = forkCluster()) {
      commitWrite(kind, draft);

      assertThatThrownBy(() -> verifySnapshot(other))
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(CorruptLogException.class)
          .hasMessageContaining("the snapshot lacks this store's " + kind);
      assertThatThrownBy(() -> compareWithPeer(other))
          .hasMessageContaining("store=other lacks this store's " + kind);
    }
  }

  /** The lookups would show as a refusal, since the second snapshot is of another cluster. */
  @Test
  void looksUpNoUploadOfAStateThatIsOnlyADownloadedSnapshot() throws IOException {
    cluster.delayReplica(1);
    try (FakeCluster other = forkCluster()) {
      Lands.uploadBlob(store, new byte[1]);
      store.saveCheckpoint(directory.resolve("first"));
      cluster
          .getMachine(1)
          .prepareReplacement(
              directory.resolve("first"),
              cluster.getMachine(0).getAppliedIndex(),
              _ -> Stream.of());
      cluster.getMachine(1).loadSnapshot(directory.resolve("first"));

      verifySnapshot(other, 1);

      assertThat(readRetainedFiles(1)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"changeset", "draft", "abandonment", "upload"})
  void retainsOnlyTheUnappliedEntryThatTheSnapshotLacks(String kind) throws IOException {
    cluster.delayReplica(1);
    ChangesetId draft = createDraft(store, "shared");
    Lands.landOnTip(store, FileEdit.writeText("shared-land", "1"));
    Lands.uploadBlob(store, new byte[2]);
    store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(createDraft(store, "c")));
    try (FakeCluster other = forkCluster()) {
      commitWrite(kind, draft);

      verifySnapshot(other, 1);

      assertThat(readRetainedFiles(1)).containsExactly(cluster.getCommittedEntries().getLast());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, Manifest.CHUNK_BYTES + 1})
  void retainsAnUploadThatASnapshotLacksAfterACollection(int sizeBytes) throws IOException {
    Lands.uploadBlob(store, new byte[3]);
    try (FakeCluster other = forkCluster()) {
      Lands.uploadBlob(store, new byte[sizeBytes]);
      assertThat(Lands.collectUploads(other.getLeader(), Lands.advanceClock())).isEqualTo(1);
      Lands.uploadBlob(other.getLeader(), new byte[3]);

      verifySnapshot(other);

      assertThat(readRetainedFiles(0)).containsExactly(new byte[sizeBytes]);
    }
  }

  @Test
  void retainsNoExpiredUpload() throws IOException {
    long timeMillis = System.currentTimeMillis() - UploadTable.RETENTION.plusHours(1).toMillis();
    List<StoredObject> objects = List.of(StoredObject.create(ObjectKind.BLOB, new byte[1]));
    cluster.proposeEntry(new UploadCommand(timeMillis, objects).encode()).join();
    try (FakeCluster other = forkCluster()) {
      assertThat(Lands.collectUploads(other.getLeader(), Lands.advanceClock())).isEqualTo(1);

      verifySnapshot(other);

      assertThat(readRetainedFiles(0)).isEmpty();
    }
  }

  @Test
  void acceptsCopyInWhichDraftsHaveLandedOrAreAbandoned() throws IOException {
    Lands.landOnTip(store, FileEdit.writeText("file", "1"));
    Lands.uploadBlob(store, new byte[Manifest.CHUNK_BYTES + 1]);
    ChangesetId landed = createDraft(store, "a");
    ChangesetId abandoned = createDraft(store, "b");
    store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(createDraft(store, "c")));
    try (FakeCluster other = forkCluster()) {
      Lands.landDraft(other.getLeader(), landed);
      other.getLeader().getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(abandoned));

      verifySnapshot(other);
      assertThat(compareWithPeer(other)).hasValue(cluster.getMachine(0).getAppliedIndex());
    }
  }

  @Test
  void acceptsSnapshotThatLacksACollectedUpload() throws IOException {
    Lands.uploadBlob(store, new byte[1]);
    try (FakeCluster other = forkCluster()) {
      assertThat(Lands.collectUploads(other.getLeader(), Lands.advanceClock())).isEqualTo(1);

      verifySnapshot(other);
    }
  }

  @Test
  void provesNothingOfAnUnreadableDatabase() throws IOException {
    store.saveCheckpoint(directory.resolve("copy"));
    Files.writeString(directory.resolve("copy/CURRENT"), "damaged");

    assertThat(StateComparison.compareWithPeer(directory.resolve("copy"), store, "0")).isEmpty();
    assertThat(StateComparison.compareWithPeer(directory.resolve("absent"), store, "0")).isEmpty();
  }
}
